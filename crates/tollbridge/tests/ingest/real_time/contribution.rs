//! The transports of a contribution feed, their limits, and the status that a feed results in.

use std::net::UdpSocket;
use std::thread;

use tollbridge_media::{FeedFault, IngestStatus};

use super::feed_changes::{build_part, encode_parts, run_cases};
use super::*;

type Datagrams = Vec<(Duration, Vec<u8>)>;

/// Sends `datagrams` from a loopback address, and returns all chunks and the status of each.
fn play_datagrams(source: &str, datagrams: Datagrams) -> (Vec<EncodedChunk>, Vec<IngestStatus>) {
    let mut encoder = start_encoder(source, None).unwrap();
    let Source::Udp(source) = *encoder.get_source() else { unreachable!() };
    let sender = thread::spawn(move || {
        let (socket, start_time) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Instant::now());
        socket.set_multicast_ttl_v4(0).unwrap();
        for (time, datagram) in datagrams {
            thread::sleep(time.saturating_sub(start_time.elapsed()));
            socket.send_to(&datagram, source.address).unwrap();
        }
    });
    let (mut chunks, mut statuses) = (Vec::new(), Vec::new());
    loop {
        if sender.is_finished() {
            encoder.end_feed();
        }
        match encoder.wait_for_output().unwrap() {
            Output::Chunk(encoded) => {
                chunks.push(encoded);
                statuses.push(encoder.get_status().ingest);
            }
            Output::NoFeed => {}
            Output::End => return (chunks, statuses),
        }
    }
}

fn list_faults(statuses: &[IngestStatus]) -> Vec<Option<FeedFault>> {
    let mut faults: Vec<_> = statuses.iter().map(|status| status.fault).collect();
    faults.dedup();
    faults
}

/// Asserts that the chunks are consecutive, and that their flashes are one second apart.
fn assert_constant_speed(chunks: &[EncodedChunk]) {
    assert!(chunks.windows(2).all(|pair| pair[1].chunk == pair[0].chunk + 1));
    assert_lip_sync(chunks);
    let flashes = find_pulses(chunks).0;
    let mut pairs = flashes.windows(2).filter(|pair| pair[0] > 100);
    assert!(pairs.all(|pair| (pair[1] - pair[0]).abs_diff(1000) <= 60), "flashes at {flashes:?}");
}

#[test]
fn reordered_and_repeated_rtp_plays_intact_in_unicast_and_multicast() {
    run_cases(["udp://:0", "rtp://239.255.0.1:0?sender=127.0.0.1"], |source| {
        let mut datagrams = encode_parts(&[build_part(4, "")], "mpegts");
        for (index, (_, datagram)) in datagrams.iter_mut().enumerate() {
            let number = (index as u16).wrapping_sub(50).to_be_bytes();
            *datagram = [&[0x80, 33][..], &number, &[0; 8], datagram].concat();
        }
        for index in (4..datagrams.len() - 3).step_by(5).rev() {
            datagrams.swap(index, index + 2);
            datagrams.insert(index + 3, datagrams[index - 1].clone());
        }
        let (chunks, statuses) = play_datagrams(source, datagrams);
        assert_constant_speed(&chunks);
        let status = &statuses[10];
        assert_eq!((status.container.as_deref(), status.program), (Some("mpegts"), Some(1)));
        assert!(status.video.as_ref().unwrap().starts_with("h264, 320x180"), "{status:?}");
        assert!((700..=800).contains(&status.rate_kbps), "{status:?}");
        assert!((-7.0..-4.0).contains(&status.audio_level_dbfs.unwrap()), "{status:?}");
        let last = statuses.last().unwrap();
        assert_eq!(
            (last.lost_packet_count, last.video_error_count, last.audio_error_count),
            (0, 0, 0)
        );
    });
}

#[test]
fn plain_datagrams_play_after_rtp_from_the_same_port() {
    let mut datagrams = encode_parts(&[build_part(6, "")], "mpegts");
    for (number, (_, datagram)) in (0u16..).zip(&mut datagrams).take(50) {
        *datagram = [&[0x80, 33][..], &number.to_be_bytes(), &[0; 8], datagram].concat();
    }
    // By default, ffmpeg's datagrams are not whole transport packets.
    for index in 51..datagrams.len() {
        let length = datagrams[index].1.len().min(100);
        let head: Vec<_> = datagrams[index].1.drain(..length).collect();
        datagrams[index - 1].1.extend(head);
    }
    let chunk_count = play_datagrams("udp://:0", datagrams).0.len();
    assert!(chunk_count >= 15, "{chunk_count} of 30 chunks");
}

#[test]
fn lost_packets_and_lost_sound_are_faults() {
    run_cases([FeedFault::Damaged, FeedFault::SoundLost], |fault| {
        let mut datagrams = encode_parts(&[build_part(7, "")], "mpegts");
        let packets = datagrams
            .iter_mut()
            .flat_map(|(time, datagram)| datagram.chunks_mut(188).map(|packet| (*time, packet)));
        let (pid, interval) = if fault == FeedFault::Damaged { (0x100, 10) } else { (0x101, 1) };
        let affected = packets.filter(|(time, packet)| {
            time.as_secs() >= 2 && u16::from_be_bytes([packet[1], packet[2]]) & 0x1fff == pid
        });
        // The null PID removes a packet from its stream.
        affected
            .step_by(interval)
            .for_each(|(_, packet)| packet[1..3].copy_from_slice(&[0x1f, 0xff]));
        let statuses = play_datagrams("udp://:0", datagrams).1;
        assert_eq!(list_faults(&statuses), [None, Some(fault)]);
        assert_eq!(statuses.last().unwrap().lost_packet_count > 0, fault == FeedFault::Damaged);
    });
}

#[test]
fn long_srt_latency_delays_the_start_without_disturbing_it() {
    run_cases(
        [("", "?latency=2000000"), ("?latency_ms=2000", "")],
        |(own_options, sender_options)| {
            let mut encoder = start_encoder(&format!("srt://:0{own_options}"), None).unwrap();
            let start_time = Instant::now();
            let _sender =
                Sender::start(&format!("-f mpegts {}{sender_options}", encoder.get_source()));
            let mut chunks = read_chunks(&mut encoder, 1);
            // The latency, one chunk, and the shortest lead time.
            assert!(start_time.elapsed() > Duration::from_millis(2000 + 200 + 80));
            chunks.extend(read_chunks(&mut encoder, 20));
            assert_constant_speed(&chunks);
        },
    );
}

#[test]
fn srt_caller_retries_until_the_sender_listens_and_after_it_has_left() {
    let address = UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let mut encoder =
        start_encoder(&format!("srt-caller://{address}?streamid=match"), Some(SECRET)).unwrap();
    assert_reconnection(
        &mut encoder,
        &format!("-f mpegts srt://{address}?mode=listener&passphrase={SECRET}"),
    );
}

#[test]
fn second_srt_caller_waits_through_a_pause_and_takes_over_without_its_old_pictures() {
    let mut encoder = start_encoder("srt://:0", None).unwrap();
    let output = format!("-f mpegts {}", encoder.get_source());
    let mut first = Sender::start(&output);
    let mut chunks = read_chunks(&mut encoder, 1);
    // The second feed is black while it waits, and then white.
    let _second = Sender::start(&format!("-vf geq=lum='255*gt(T,4)':cb=128:cr=128 {output}"));
    for (signal, chunk_count) in [("-CONT", 5), ("-STOP", 5), ("-CONT", 15)] {
        assert!(
            Command::new("kill")
                .args([signal, &first.0.id().to_string()])
                .status()
                .unwrap()
                .success()
        );
        chunks.extend(read_chunks(&mut encoder, chunk_count));
    }
    assert!(first.0.try_wait().unwrap().is_none(), "the first caller was disconnected");
    drop(first);
    chunks.extend(read_chunks(&mut encoder, 20));
    let levels =
        run_ffmpeg("-i - -vf scale=1:1,format=gray -f rawvideo -", &mux_chunks(&chunks, |_| 5));
    assert!(levels.iter().all(|&level| level > 40), "{levels:?}");
    assert!(levels[levels.len() - 30..].iter().all(|&level| level > 200), "{levels:?}");
}

#[test]
fn stream_key_with_slashes_is_accepted_in_one_url() {
    run_cases(["q1Zk/9xYw3Lm0Tt7B", "/q1/Zk//9xYw3+Lm0=", "q1Zk9xYw3Lm0/"], |key| {
        let mut encoder = start_encoder("rtmp://:0", Some(key)).unwrap();
        let _sender = Sender::start(&format!("-f flv {}/live/{key}", encoder.get_source()));
        assert_eq!(read_chunks(&mut encoder, 1).len(), 1);
    });
}

#[test]
fn unpaced_rtmp_sender_is_refused_with_the_cause() {
    // The first exceeds the limit on the lead, and the second that on the bytes.
    run_cases(["color=s=64x36", "color=s=1280x720,noise=alls=90:allf=t"], |picture| {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(
            &file,
            run_ffmpeg(&format!("-f lavfi -i {picture} -t 1 {H264_OPTIONS} -f flv -"), &[]),
        )
        .unwrap();
        let encoder = start_encoder("rtmp://:0", None).unwrap();
        let arguments = format!(
            "-stream_loop -1 -i {} -c copy -f flv {}/live/key",
            file.path().display(),
            encoder.get_source()
        );
        let mut sender = Sender(build_ffmpeg(&arguments).stderr(Stdio::piped()).spawn().unwrap());
        let message = std::io::read_to_string(sender.0.stderr.take().unwrap()).unwrap();
        assert!(message.contains("the sender must pace it"), "{message}");
    });
}

#[test]
fn unpaced_rtmp_sender_is_refused_although_each_decoder_is_restarted_within_the_allowed_lead() {
    let directory = tempfile::tempdir().unwrap();
    let [clip, script, ingest_program] =
        ["clip.flv", "script", "ingest"].map(|name| directory.path().join(name));
    let arguments = format!("-f lavfi -i color=s=64x36 -t 1 {H264_OPTIONS} -f flv -");
    fs::write(&clip, run_ffmpeg(&arguments, &[])).unwrap();
    // Each process reads about 30 s of the feed, and then falls behind as on a busy host.
    let input = "exec 2>&-; head -c 100000; read -rn 1 && sleep 5";
    fs::write(&script, format!("#!/bin/bash\nexec '{INGEST_PROGRAM}' \"$@\" < <({input})\n"))
        .unwrap();
    // Another process writes the executable, so that no child of this one inherits it open.
    assert!(Command::new("install").args([&script, &ingest_program]).status().unwrap().success());
    let config = EncoderConfig { ingest_program, ..build_config("rtmp://:0").unwrap() };
    let encoder = Encoder::start(config, 1000, Instant::now()).unwrap();

    // The rate keeps the backlog below its limit, and the sender ends after 60 s.
    let arguments = format!(
        "-readrate 50 -stream_loop 3000 -i {} -c copy -f flv {}/live/key",
        clip.display(),
        encoder.get_source()
    );
    let mut sender = Sender(build_ffmpeg(&arguments).stderr(Stdio::piped()).spawn().unwrap());
    let message = std::io::read_to_string(sender.0.stderr.take().unwrap()).unwrap();
    assert!(message.contains("ahead of real time; the sender must pace it"), "{message}");
}

#[test]
fn file_continues_in_sync_after_its_decoder_is_killed() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let arguments =
        format!("{} -t 6 {H264_OPTIONS} -f matroska -", build_pulse_input("320x180", "25"));
    fs::write(&file, run_ffmpeg(&arguments, &[])).unwrap();
    let mut encoder = start_encoder(file.path().to_str().unwrap(), None).unwrap();
    let mut chunks = read_chunks(&mut encoder, 5);
    kill_decoder();
    chunks.extend(read_chunks(&mut encoder, usize::MAX));
    assert_lip_sync(&chunks);
    assert_eq!(find_pulses(&chunks).0.len(), 5);
    assert_eq!(encoder.get_status().ingest.restart_count, 1);
}

#[test]
fn missing_ingest_executable_is_named_at_the_start() {
    let config = EncoderConfig {
        ingest_program: "absent/ingest".into(),
        ..build_config("udp://:0").unwrap()
    };
    let error = Encoder::start(config, 0, Instant::now()).err().unwrap();
    assert!(error.to_string().starts_with("cannot run absent/ingest"), "{error}");
}

#[test]
fn srt_latency_buffer_is_played_after_a_disconnect_and_after_the_end() {
    let cases = [false, true].map(|is_caller| [(is_caller, false), (is_caller, true)]);
    run_cases(cases.concat(), |(is_caller, is_disconnected)| {
        let address = UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let (scheme, mode) = if is_caller { ("srt-caller", "listener") } else { ("srt", "caller") };
        let mut encoder = start_encoder(&format!("{scheme}://{address}"), None).unwrap();
        let limit = if is_disconnected { "-t 6" } else { "" };
        let mut sender = Sender::start(&format!(
            "{limit} -f mpegts srt://{address}?latency=3000000&mode={mode}"
        ));
        read_chunks(&mut encoder, 1);
        let delay_ms = encoder.get_status().ingest.delay_ms;
        let chunk_count = if is_disconnected {
            while sender.0.try_wait().unwrap().is_none() {
                encoder.wait_for_output().unwrap();
            }
            let outputs = iter::repeat_with(|| encoder.wait_for_output().unwrap()).take(20);
            outputs.filter(|output| matches!(output, Output::Chunk(_))).count()
        } else {
            encoder.end_feed();
            read_chunks(&mut encoder, usize::MAX).len()
        };
        // libsrt holds 15 chunks, and the later stages at most 7.
        assert!(chunk_count >= 10, "{chunk_count} chunks");
        assert!(delay_ms >= 3000, "the delay of {delay_ms} ms omits the sender's latency");
    });
}

/// A membership ends with its interface, which only a privileged test could delete.
#[cfg(target_os = "linux")]
#[test]
fn idle_multicast_source_joins_again_with_a_new_socket() {
    let mut encoder = start_encoder("udp://239.255.0.2:0?sender=127.0.0.1", None).unwrap();
    let Source::Udp(source) = *encoder.get_source() else { unreachable!() };
    let find_inode = || {
        let address =
            format!("{:08X}:{:04X}", u32::from_ne_bytes([239, 255, 0, 2]), source.address.port());
        let table = fs::read_to_string("/proc/net/udp").unwrap();
        let row = table.lines().find(|row| row.contains(&address))?;
        row.split_whitespace().nth(9).map(str::to_owned)
    };
    let (mut inodes, deadline) = (std::collections::BTreeSet::new(), Instant::now() + TIMEOUT);
    while inodes.len() < 2 {
        assert!(Instant::now() < deadline, "the source keeps its first socket");
        inodes.extend(find_inode());
        encoder.wait_for_output().unwrap();
    }
}

#[cfg(target_os = "linux")]
#[test]
fn wildcard_srt_listener_accepts_a_call_to_a_second_address() {
    let mut encoder = start_encoder("srt://0.0.0.0:0", Some(SECRET)).unwrap();
    let Source::Srt { address, .. } = *encoder.get_source() else { unreachable!() };
    let can_connect = |host, passphrase| {
        let url = format!("srt://{host}:{}?passphrase={passphrase}", address.port());
        Sender::start(&format!("-t 0.5 -f mpegts {url}")).0.wait().unwrap().success()
    };
    assert!(can_connect("127.0.0.1", SECRET));
    // These are more addresses than the source keeps listeners.
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for host in 10..50 {
        socket.send_to(&[0], (format!("127.0.0.{host}"), address.port())).unwrap();
    }
    assert!(!can_connect("127.0.0.2", "a-wrong-passphrase"));
    assert!(can_connect("127.0.0.2", SECRET), "the call to the second address has failed");
    for host in ["0.0.0.0", "127.0.0.2", "127.0.0.3"] {
        let second = start_encoder(&format!("srt://{host}:{}", address.port()), Some(SECRET));
        assert!(second.is_err(), "a second listener shares the port on {host}");
    }
    let _sender =
        Sender::start(&format!("-f mpegts srt://127.0.0.3:{}?passphrase={SECRET}", address.port()));
    assert_eq!(read_chunks(&mut encoder, 10).len(), 10);
}
