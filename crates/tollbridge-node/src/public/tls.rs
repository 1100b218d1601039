//! The public listener's certificate.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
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
            match load_acceptor(&files) {
                Ok(acceptor) => drop(sender.send_replace(acceptor)),
                Err(error) => tracing::warn!(%error, "cannot reload the TLS certificate"),
            }
        }
    });
    Ok(receiver)
}

fn load_acceptor(TlsFiles { certificate_path, key_path }: &TlsFiles) -> io::Result<TlsAcceptor> {
    let chain = CertificateDer::pem_file_iter(certificate_path)
        .and_then(Iterator::collect::<Result<Vec<_>, _>>)
        .map_err(|error| describe_error(certificate_path, error))?;
    if chain.is_empty() {
        return Err(describe_error(certificate_path, "holds no PEM certificate"));
    }
    let key = PrivateKeyDer::from_pem_file(key_path)
        .map_err(|error| describe_error(key_path, format!("no PEM private key: {error}")))?;
    let builder = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .map_err(io::Error::other)?
        .with_no_client_auth();
    let config = builder.with_single_cert(chain, key).map_err(|error| {
        describe_error(key_path, format!("unusable with {}: {error}", certificate_path.display()))
    })?;
    Ok(Arc::new(config).into())
}

fn describe_error(path: &Path, cause: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!("{}: {cause}", path.display()))
}
