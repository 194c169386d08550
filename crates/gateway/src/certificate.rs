//! The certificate that the gateway serves. It follows its files, so a renewal needs no restart.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use parking_lot::RwLock;
use tokio_rustls::TlsAcceptor;

use crate::tls::load_tls_acceptor;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub struct ServedCertificate {
    /// The certificate chain and the key.
    files: [PathBuf; 2],
    loaded: RwLock<LoadedCertificate>,
}

struct LoadedCertificate {
    acceptor: TlsAcceptor,
    /// Of the leaf, in seconds since 1970.
    validity_s: std::ops::RangeInclusive<i64>,
}

impl LoadedCertificate {
    fn load([certificate_file, key_file]: &[PathBuf; 2]) -> anyhow::Result<Self> {
        let (acceptor, leaf) = load_tls_acceptor(certificate_file, key_file)?;
        let (_, leaf) = x509_parser::parse_x509_certificate(&leaf)
            .with_context(|| format!("cannot parse the certificate {certificate_file:?}"))?;
        let validity = leaf.validity();
        Ok(Self {
            acceptor,
            validity_s: validity.not_before.timestamp()..=validity.not_after.timestamp(),
        })
    }
}

impl ServedCertificate {
    /// Starts the thread that reloads the files.
    pub fn load(certificate_file: PathBuf, key_file: PathBuf) -> anyhow::Result<Arc<Self>> {
        let files = [certificate_file, key_file];
        let mut contents = read_files(&files);
        let certificate =
            Arc::new(Self { loaded: RwLock::new(LoadedCertificate::load(&files)?), files });
        if let Err(error) = certificate.check_validity() {
            tracing::warn!("{error}");
        }
        let weak = Arc::downgrade(&certificate);
        std::thread::Builder::new().name("certificate".into()).spawn(move || {
            let mut is_loaded = true;
            while let Some(certificate) = weak.upgrade() {
                let previous = std::mem::replace(&mut contents, read_files(&certificate.files));
                if previous != contents || !is_loaded {
                    is_loaded = certificate.reload_files(previous != contents);
                }
                drop(certificate);
                std::thread::sleep(POLL_INTERVAL);
            }
        })?;
        Ok(certificate)
    }

    /// A renewal replaces the two files one after the other, so a failure keeps the loaded certificate.
    fn reload_files(&self, logs_failure: bool) -> bool {
        match LoadedCertificate::load(&self.files) {
            Ok(loaded) => *self.loaded.write() = loaded,
            Err(error) => {
                if logs_failure {
                    tracing::warn!("keeping the previous TLS certificate: {error:#}");
                }
                return false;
            }
        }
        tracing::info!(expiry_s = self.get_expiry_s(), "reloaded the TLS certificate");
        true
    }

    pub(crate) fn get_acceptor(&self) -> TlsAcceptor {
        self.loaded.read().acceptor.clone()
    }

    pub(crate) fn get_expiry_s(&self) -> i64 {
        *self.loaded.read().validity_s.end()
    }

    pub(crate) fn check_validity(&self) -> anyhow::Result<()> {
        let now_s = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs() as i64;
        let (validity_s, path) = (self.loaded.read().validity_s.clone(), &self.files[0]);
        ensure!(now_s <= *validity_s.end(), "the TLS certificate from {path:?} has expired");
        ensure!(now_s >= *validity_s.start(), "the TLS certificate from {path:?} is not valid yet");
        Ok(())
    }
}

fn read_files(files: &[PathBuf; 2]) -> [Option<Vec<u8>>; 2] {
    files.each_ref().map(|path| std::fs::read(path).ok())
}
