//! Errors that must not quote a secret.

use crate::harness::Stream;

#[test]
fn token_that_a_space_has_split_is_not_printed() {
    let stream = Stream::create(&["127.0.0.1"], "--require-token");
    let token = stream.issue_token().replace('-', "A");
    let (head, tail) = token.split_at(20);
    for arguments in ["view stream.toml --token", "view --token", "view"] {
        let output = stream.run_command(&format!("{arguments} {head} {tail}"));
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(message.contains("<redacted secret>") && !message.contains(tail), "{message}");
    }
}

#[cfg(feature = "public")]
#[test]
fn pem_file_without_line_breaks_is_not_printed() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let write_file = |name, label, separator| {
        let lines =
            [&format!("-----BEGIN {label}-----"), "QQQQ", &format!("-----END {label}-----")];
        std::fs::write(stream.get_path(name), lines.join(separator)).unwrap();
    };
    write_file("chain.pem", "CERTIFICATE", "\n");
    for (separator, chain) in [(" ", "chain.pem"), ("\\n", "chain.pem"), (" ", "key.pem")] {
        write_file("key.pem", "PRIVATE KEY", separator);
        let output = stream.run_command(&format!(
            "origin stream.toml --key origin-0.key --public 127.0.0.1:0 \
             --tls-certificate {chain} --tls-key key.pem"
        ));
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!message.contains("QQQQ") && !message.contains("81, 81"), "{message}");
        assert!(message.contains("key.pem") && message.contains("a line of its own"), "{message}");
    }
}

#[test]
fn pem_text_in_place_of_a_path_is_not_printed() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let text = "-----BEGIN PRIVATE KEY-----\nQQQQ\n-----END PRIVATE KEY-----";
    let output = stream.build_command("origin stream.toml").env("TOLLBRIDGE_KEY", text).output();
    let message = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(message.contains("<redacted secret>") && !message.contains("QQQQ"), "{message}");
}
