//! Running nodes, whose executables a package manager replaces.

use std::fs;
use std::io::BufRead;
use std::net::UdpSocket;
use std::os::unix::process::CommandExt;
use std::process::Command;

use crate::harness::{NodeProcess, Stream, send_request, wait_until};
use crate::swarm::Runner;

const PREINST_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/debian/preinst");

#[test]
fn package_refuses_only_an_upgrade_from_a_running_0_1_0() {
    let root = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = root.path().join("usr/bin/tollbridge");
    fs::create_dir_all(program.parent().unwrap()).unwrap();
    // The script matches processes by inode, so a hard link would match those of other tests.
    assert!(Command::new("cp").arg("/bin/sleep").arg(&program).status().unwrap().success());
    let run_script = |arguments: &str| {
        let mut command = Command::new(PREINST_PATH);
        command.args(arguments.split(' ')).env("DPKG_ROOT", root.path());
        let output = command.env("PATH", "/usr/sbin:/usr/bin:/sbin:/bin").output().unwrap();
        (output.status.code(), String::from_utf8(output.stderr).unwrap())
    };
    let accepted = (Some(0), String::new());

    let server = Runner(Command::new(&program).arg0("sleep").arg("600").spawn().unwrap());
    wait_until("the upgrade is refused", || run_script("upgrade 0.1.0 0.2.0").0 == Some(1));
    assert!(run_script("upgrade 0.1.0 0.2.0").1.contains("tollbridge 0.1.0 is running"));
    for arguments in ["install", "upgrade 0.2.0 0.2.1", "abort-upgrade 0.1.0"] {
        assert_eq!(run_script(arguments), accepted, "{arguments}");
    }
    drop(server);
    assert_eq!(run_script("upgrade 0.1.0 0.2.0"), accepted);
}

#[test]
fn feed_and_hls_start_after_the_executables_have_been_replaced() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let programs = ["tollbridge", "tollbridge-ingest"].map(|name| directory.path().join(name));
    fs::hard_link(env!("CARGO_BIN_EXE_tollbridge"), &programs[0]).unwrap();
    fs::hard_link(env!("CARGO_BIN_EXE_tollbridge-ingest"), &programs[1]).unwrap();
    let start_node = |arguments: &str| {
        let (template, mut command) = (stream.build_command(arguments), Command::new(&programs[0]));
        command.args(template.get_args()).current_dir(stream.get_path(""));
        command.envs(template.get_envs().filter_map(|(name, value)| Some((name, value?))));
        NodeProcess::start(command)
    };
    let mut origin = start_node("origin stream.toml --key origin-0.key --public 127.0.0.1:0");
    let watch_url = (&mut origin.stdout).lines().next().unwrap().unwrap();
    let address = UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let _publisher =
        start_node(&format!("publish stream.toml --source udp://{address} --max-height 360"));

    for program in &programs {
        fs::remove_file(program).unwrap();
        // Like another version, it refuses every job.
        std::os::unix::fs::symlink("/bin/false", program).unwrap();
    }
    let arguments = format!(
        "-v error -nostdin -re -f lavfi -i testsrc2=320x180:25 -f lavfi -i sine \
         -f mpegts udp://{address}?pkt_size=1316"
    );
    let _feed = Runner(Command::new("ffmpeg").args(arguments.split_whitespace()).spawn().unwrap());

    let rendition_url = watch_url.replace("watch", "hls/360p/");
    let fetch_file = |name: &str| send_request("GET", &format!("{rendition_url}{name}"), &[], "");
    wait_until("the origin serves a segment of the feed", || {
        let playlist = fetch_file("index.m3u8").body_mut().read_to_string().unwrap();
        let name = playlist.lines().rfind(|line| line.ends_with(".ts") && !line.contains("gap"));
        name.is_some_and(|name| fetch_file(name).status() == 200)
    });
}
