//! The public listener's certificate.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

const RELOAD_INTERVAL: Duration = Duration::from_secs(60);

/// PEM files. They are read again every minute, so a renewal needs no restart.
#[derive(Debug, Clone)]
pub struct TlsFiles {
    /// The certificate, followed by its intermediates.
    pub certificate_path: PathBuf,
    /// The certificate's private key.
    pub key_path: PathBuf,
}

/// Loads `files`, and spawns a task that reloads them. A failed reload keeps the last certificate.
pub(super) fn watch_files(files: TlsFiles) -> io::Result<watch::Receiver<TlsAcceptor>> {
    let (sender, receiver) = watch::channel(load_acceptor(&files)?);
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            // This thread carries the segments and HLS.
            let files = files.clone();
            let task = tokio::task::spawn_blocking(move || load_acceptor(&files));
            match task.await.unwrap_or_else(|error| Err(error.into())) {
                Ok(acceptor) => drop(sender.send_replace(acceptor)),
                Err(error) => tracing::warn!(%error, "cannot reload the TLS certificate"),
            }
        }
    });
    Ok(receiver)
}

fn load_acceptor(TlsFiles { certificate_path, key_path }: &TlsFiles) -> io::Result<TlsAcceptor> {
    let chain = CertificateDer::pem_slice_iter(&read_pem_file(certificate_path)?)
        .collect::<Result<Vec<_>, _>>()
        .map_err(|error| describe_error(certificate_path, describe_pem_error(&error)))?;
    if chain.is_empty() {
        return Err(describe_error(certificate_path, "holds no PEM certificate"));
    }
    let key = PrivateKeyDer::from_pem_slice(&read_pem_file(key_path)?).map_err(|error| {
        describe_error(key_path, format!("no PEM private key: {}", describe_pem_error(&error)))
    })?;
    let builder = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .map_err(io::Error::other)?
        .with_no_client_auth();
    let config = builder.with_single_cert(chain, key).map_err(|error| {
        describe_error(key_path, format!("unusable with {}: {error}", certificate_path.display()))
    })?;
    Ok(Arc::new(config).into())
}

/// Returns the contents of `path` without a byte order mark.
fn read_pem_file(path: &Path) -> io::Result<Vec<u8>> {
    let bytes = std::fs::read(path).map_err(|error| describe_error(path, error))?;
    Ok(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).to_vec())
}

/// The parser's own message quotes the input, which may be a private key.
fn describe_pem_error(error: &pem::Error) -> &'static str {
    match error {
        pem::Error::MissingSectionEnd { .. } | pem::Error::IllegalSectionStart { .. } => {
            "expected the BEGIN and END markers, each on a line of its own"
        }
        pem::Error::NoItemsFound => "the file has no unencrypted section of that type",
        _ => "a section is not valid base64",
    }
}

fn describe_error(path: &Path, cause: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!("{}: {cause}", path.display()))
}
