//! HLS from real origins, decoded by ffmpeg.

use std::io::{BufRead, Read};
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use tollbridge_proto::Phase;

use crate::harness::{NodeProcess, Stream, send_request, wait_until};

/// An origin with a public listener.
struct HlsOrigin {
    node: NodeProcess,
    /// It ends with `/hls/`.
    url: String,
}

impl HlsOrigin {
    fn start(stream: &Stream, index: usize, flags: &str) -> Self {
        let mut node = stream.start_origin(index, &format!("--public 127.0.0.1:0 {flags}"));
        let mut line = String::new();
        node.stdout.read_line(&mut line).unwrap();
        Self { node, url: line.trim().replace("watch", "hls/") }
    }

    /// Returns the status code, `Cache-Control` and the body.
    fn fetch_file(&self, path: &str) -> (u16, String, Vec<u8>) {
        let (mut response, mut body) =
            (send_request("GET", &(self.url.clone() + path), &[], ""), Vec::new());
        response.body_mut().as_reader().read_to_end(&mut body).unwrap();
        (
            response.status().as_u16(),
            response.headers()["cache-control"].to_str().unwrap().into(),
            body,
        )
    }

    /// Waits until `path` is available, checks its `Cache-Control`, and returns its body.
    fn wait_for_file(&self, path: &str, expected_caching: &str) -> Vec<u8> {
        let mut response = Default::default();
        wait_until(path, || {
            response = self.fetch_file(path);
            response.0 != 503
        });
        assert!(
            response.0 == 200 && response.1.contains(expected_caching),
            "{path}: {} {}",
            response.0,
            response.1
        );
        response.2
    }

    /// Waits until the playlist at `path` has `min_count` URIs, and returns all of them.
    fn wait_for_uris(&self, path: &str, expected_caching: &str, min_count: usize) -> Vec<String> {
        let mut uris = Vec::new();
        wait_until(path, || {
            uris = self.wait_for_file(path, expected_caching).lines().map(Result::unwrap).collect();
            uris.retain(|line| !line.starts_with('#') && !line.ends_with("gap.ts"));
            uris.len() >= min_count
        });
        uris
    }
}

fn run_ffmpeg(stream: &Stream, arguments: &str) -> Vec<u8> {
    let mut command = Command::new("ffmpeg");
    command.args(["-nostdin", "-v", "error", "-xerror"]).args(arguments.split_whitespace());
    let output =
        command.current_dir(stream.get_path("")).env_remove("http_proxy").output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

fn start_publisher(stream: &Stream) -> NodeProcess {
    let inputs = "-f lavfi -i testsrc2=size=320x180 -f lavfi -i sine=200:sample_rate=48000";
    run_ffmpeg(stream, &format!("{inputs} -t 60 -c:v mpeg4 -c:a pcm_s16le clip.mkv"));
    stream.start_node("publish stream.toml --source clip.mkv --max-height 360 --max-cores 2")
}

#[test]
fn segments_of_two_origins_join_seamlessly_and_ffmpeg_plays_to_the_end() {
    let stream = Stream::create(&["127.0.0.1"; 3], "");
    let origins = [0, 1].map(|index| HlsOrigin::start(&stream, index, ""));
    let full_origin = HlsOrigin::start(&stream, 2, "--max-upload 5Mbit");
    let publisher = start_publisher(&stream);
    let renditions = origins[0].wait_for_uris("live.m3u8", "public", 2);
    origins[0].wait_for_uris(&renditions[0], "public, max-age=1", 3);
    wait_until("the origin without spare uplink refuses", || {
        let (status, _, body) = full_origin.fetch_file(&renditions[0]);
        assert_eq!(status, 503);
        String::from_utf8(body).unwrap().contains("no uplink")
    });
    assert_eq!(publisher.send_request("POST", "/end", &[], "").status(), 202);
    wait_until("both playlists end", || {
        origins.iter().all(|origin| origin.fetch_file(&renditions[0]).2.ends_with(b"ENDLIST\n"))
    });

    for rendition in ["720p", "360p"] {
        let names = origins[1].wait_for_uris(&format!("{rendition}/index.m3u8"), "public", 3);
        let fetch_segment = |index: usize| {
            let path = format!("{rendition}/{}", names[index]);
            let copies = origins.each_ref().map(|origin| origin.wait_for_file(&path, "immutable"));
            assert!(copies[0] == copies[1], "the origins' copies of {path} differ");
            copies[index % 2].clone()
        };
        assert!(!fetch_segment(names.len() - 1).is_empty());
        std::fs::write(stream.get_path("joined.ts"), [1, 2].map(fetch_segment).concat()).unwrap();
        let pictures =
            run_ffmpeg(&stream, "-i joined.ts -vsync 0 -s 2x2 -pix_fmt gray -f rawvideo -");
        assert_eq!(pictures.len() / 4, 4 * 25);

        // The second difference of the tone is below 0.0001, and a click raises it.
        let sound = run_ffmpeg(&stream, "-i joined.ts -ac 1 -f f32le -");
        let samples: Vec<_> =
            sound.as_chunks().0.iter().map(|bytes| f32::from_le_bytes(*bytes)).collect();
        assert!(samples.len().abs_diff(4 * 48_000) < 1_024, "{} samples", samples.len());
        let boundary = &samples[90_000..102_000];
        assert!(boundary.chunks(240).all(|period| period.iter().any(|&sample| sample > 0.05)));
        assert!(boundary.windows(3).all(|run| (run[0] - 2.0 * run[1] + run[2]).abs() < 0.005));
    }
    let arguments = format!("-i {}live.m3u8 -map 0 -c copy -f framecrc -", origins[1].url);
    let packets = String::from_utf8(run_ffmpeg(&stream, &arguments)).unwrap();
    assert!(["h264", "aac", "1280x720", "640x360"].iter().all(|name| packets.contains(name)));
}

#[test]
fn token_admits_one_player_and_segments_stay_cacheable() {
    let stream = Stream::create(&["127.0.0.1"; 2], "--require-token");
    let expired_token = stream.run_command("token stream.toml --valid-for 1s").stdout;
    let foreign_token = Stream::create(&["127.0.0.1"], "--require-token").issue_token();
    let [token, other_token] = [(); 2].map(|()| stream.issue_token());
    let origins = [0, 1].map(|index| HlsOrigin::start(&stream, index, ""));
    let publisher = start_publisher(&stream);
    let open_player = |origin: &HlsOrigin, token: &str| {
        origin.wait_for_uris(&format!("live.m3u8?token={token}"), "no-store", 2).remove(1)
    };
    let wait_for_refusal = |playlist: &str, expected| {
        wait_until("both refuse", || {
            origins.iter().all(|origin| origin.fetch_file(playlist).0 == expected)
        })
    };

    let [first, other] = [&token, &other_token].map(|token| open_player(&origins[0], token));
    let name = origins[0].wait_for_uris(&first, "no-store", 1).remove(0);
    assert_eq!(origins[0].wait_for_uris(&other, "no-store", 1)[0], name);
    origins[0].wait_for_file(&format!("360p/{name}"), "public");
    let number = name.split('-').next().unwrap();
    let device = first.rsplit('-').next().unwrap();
    for (path, expected) in [
        ("live.m3u8".into(), 401),
        ("360p/index.m3u8".into(), 401),
        (format!("live.m3u8?token={foreign_token}"), 401),
        (format!("live.m3u8?token={}", String::from_utf8_lossy(&expired_token).trim()), 401),
        (format!("360p/index.m3u8?token={token}"), 400),
        (format!("live.m3u8?token={token}&claim=%0A"), 400),
        (format!("360p/index.m3u8?token={token}&claim={}-{device}", u64::MAX), 400),
        (format!("360p/{number}-{:032}.ts", 0), 404),
    ] {
        assert_eq!(origins[0].fetch_file(&path).0, expected, "{path}");
    }

    let second = open_player(&origins[1], &token);
    assert_eq!(open_player(&origins[0], second.split_once('=').unwrap().1), second);
    origins[1].wait_for_uris(&first, "no-store", 1);
    origins[1].wait_for_uris(&second, "no-store", 1);
    wait_for_refusal(&first, 409);
    let mut command = stream.build_command("view stream.toml");
    command.env("TOLLBRIDGE_TOKEN", &token);
    let viewer = NodeProcess::start(command);
    wait_for_refusal(&second, 409);
    let third = open_player(&origins[0], &token);
    origins[0].wait_for_uris(&third, "no-store", 1);
    viewer.wait_for_status("the player takes over", |status| status.phase == Phase::Displaced);
    assert_eq!(publisher.send_request("POST", "/tokens/revoke", &[], &token).status(), 200);
    wait_for_refusal(&third, 403);
    origins[1].wait_for_uris(&other, "no-store", 1);
}

#[test]
fn origin_without_the_feed_refuses_playlists_unless_all_origins_lack_it() {
    let stream = Stream::create(&["127.0.0.1"; 2], "");
    let origins = [0, 1].map(|index| HlsOrigin::start(&stream, index, "--max-upload 100Mbit"));
    let publisher = start_publisher(&stream);
    let path = "360p/index.m3u8";
    origins[0].wait_for_uris(path, "public", 3);
    drop(publisher);
    wait_until("the playlist has three gaps", || {
        let playlist = origins[0].fetch_file(path).2;
        String::from_utf8(playlist).unwrap().matches("#EXT-X-GAP").count() >= 3
    });

    assert_origin_without_the_next_feed_refuses(&stream, &origins);
}

#[test]
fn origin_without_the_next_broadcast_refuses_the_playlist_of_the_previous_one() {
    let stream = Stream::create(&["127.0.0.1"; 2], "");
    let origins = [0, 1].map(|index| HlsOrigin::start(&stream, index, "--max-upload 100Mbit"));
    let mut publisher = start_publisher(&stream);
    origins[0].wait_for_uris("360p/index.m3u8", "public", 3);
    assert_eq!(publisher.send_request("POST", "/end", &[], "").status(), 202);
    publisher.wait_for_exit();
    assert_origin_without_the_next_feed_refuses(&stream, &origins);
}

/// Starts a publisher whose descriptor has a silent socket in place of origin 0.
fn assert_origin_without_the_next_feed_refuses(stream: &Stream, origins: &[HlsOrigin; 2]) {
    let path = "360p/index.m3u8";
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let descriptor = std::fs::read_to_string(stream.get_path("stream.toml")).unwrap();
    let address = descriptor.split('"').find(|text| text.starts_with("127.0.0.1:")).unwrap();
    let descriptor = descriptor.replacen(address, &socket.local_addr().unwrap().to_string(), 1);
    std::fs::write(stream.get_path("partitioned.toml"), descriptor).unwrap();
    let _publisher = stream
        .start_node("publish partitioned.toml --source clip.mkv --max-height 360 --max-cores 2");
    wait_until("origin 0 refuses", || {
        let (status, _, body) = origins[0].fetch_file(path);
        status == 503 && body.starts_with(b"this origin has no feed")
    });
    origins[1].wait_for_uris(path, "public", 6);
}

#[test]
fn last_running_origin_lists_gaps_during_a_feed_outage() {
    let stream = Stream::create(&["127.0.0.1"; 3], "");
    let origin = HlsOrigin::start(&stream, 0, "--max-upload 100Mbit");
    let publisher = start_publisher(&stream);
    let path = "360p/index.m3u8";
    origin.wait_for_uris(path, "public", 3);
    drop(publisher);
    wait_until("the playlist has three gaps", || {
        let body = String::from_utf8(origin.fetch_file(path).2).unwrap();
        assert!(!body.starts_with("this origin has no feed"), "{body}");
        body.matches("#EXT-X-GAP").count() >= 3
    });
}

#[test]
fn refused_playlist_request_displaces_no_device() {
    let stream = Stream::create(&["127.0.0.1"; 2], "--require-token");
    let origin = HlsOrigin::start(&stream, 0, "--max-upload 100Mbit");
    let full_origin = HlsOrigin::start(&stream, 1, "--max-upload 5Mbit");
    let _publisher = start_publisher(&stream);
    let path = format!("live.m3u8?token={}", stream.issue_token());
    let playlist = origin.wait_for_uris(&path, "no-store", 2).remove(1);
    let segment_count = origin.wait_for_uris(&playlist, "no-store", 1).len();
    let refused_playlist = full_origin.wait_for_uris(&path, "no-store", 2).remove(1);
    assert_eq!(full_origin.fetch_file(&refused_playlist).0, 503);
    origin.wait_for_uris(&playlist, "no-store", segment_count + 3);
}

#[test]
fn media_playlist_url_admits_one_client() {
    let stream = Stream::create(&["127.0.0.1"], "--require-token");
    let origin = HlsOrigin::start(&stream, 0, "--max-upload 100Mbit");
    let _publisher = start_publisher(&stream);
    let path = format!("live.m3u8?token={}", stream.issue_token());
    let url = origin.url.clone() + &origin.wait_for_uris(&path, "no-store", 2)[1];
    let is_admitted = |client: &u8| {
        let (address, mut status) = (format!("198.51.100.{client}"), 0);
        wait_until("the playlist is available", || {
            status =
                send_request("GET", &url, &[("x-forwarded-for", &address)], "").status().as_u16();
            status != 503
        });
        status == 200
    };
    let [_, client_count] = [(); 2].map(|()| (1..=5).filter(is_admitted).count());
    assert_eq!(client_count, 1, "{client_count} clients play with one token");
    let probe =
        send_request("GET", &(url + "&probe=1"), &[], "").body_mut().read_to_string().unwrap();
    assert!(probe.starts_with("#EXTM3U") && !probe.contains(".ts"), "{probe}");
}

#[test]
fn page_downloads_stay_within_the_upload_limit() {
    assert_downloads_stay_within_the_upload_limit("player/limits-form.js", "");
}

/// Known issue: only the files and HLS have a pacer.
#[test]
#[should_panic(expected = "downloads of stream.json exceed --max-upload")]
fn manifest_downloads_stay_within_the_upload_limit() {
    // With 40 kB in each answer, even one request a second exceeds the limit.
    let flags = format!("--public-url https://a.example/{}", "x".repeat(40_000));
    assert_downloads_stay_within_the_upload_limit("stream.json", &flags);
}

fn assert_downloads_stay_within_the_upload_limit(path: &str, flags: &str) {
    let stream = Stream::create(&["127.0.0.1"], "");
    let origin = HlsOrigin::start(&stream, 0, &format!("--max-upload 100kbit {flags}"));
    let url = origin.url.replace("hls/", path);
    let (started_at, mut byte_count) = (std::time::Instant::now(), 0);
    while started_at.elapsed().as_secs() < 20 {
        byte_count += send_request("GET", &url, &[], "").body_mut().read_to_vec().unwrap().len();
        let max_bytes = (started_at.elapsed().as_secs() + 5) * 100_000 / 8;
        assert!(byte_count as u64 <= max_bytes, "downloads of {path} exceed --max-upload");
    }
}

#[test]
fn hung_encoder_is_replaced() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let origin = HlsOrigin::start(&stream, 0, "--max-upload 100Mbit");
    let _publisher = start_publisher(&stream);
    let playlist = "720p/index.m3u8";
    let origin_id = origin.node.get_process_id().as_raw_nonzero().get();
    // Before its `exec`, a child has the origin's name, and stopping it would block the origin.
    let is_running_encoder = |stat: &procfs::process::Stat| {
        stat.ppid == origin_id && stat.comm == "tollbridge-inge" && stat.state != 'Z'
    };
    let mut segment_count = 0;
    wait_until("an encoder is stopped", || {
        segment_count = origin.wait_for_uris(playlist, "public", 3).len();
        let processes = procfs::process::all_processes().unwrap().flatten();
        let encoder = processes.flat_map(|process| process.stat()).find(is_running_encoder);
        encoder
            .is_some_and(|own| kill_process(Pid::from_raw(own.pid).unwrap(), Signal::STOP).is_ok())
    });
    let stopped_at = std::time::Instant::now();
    for name in origin.wait_for_uris(playlist, "public", segment_count + 2) {
        origin.wait_for_file(&format!("720p/{name}"), "immutable");
    }
    assert!(stopped_at.elapsed().as_secs() < 50);
}
