//! The secret that admits requests.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, ensure};
use nuvale_api::files::create_file;
use nuvale_types::{Digest, generate_random_bytes};

/// Holds a digest, so the duration of a comparison discloses nothing about the token.
#[derive(PartialEq, Eq)]
pub struct Token(Digest);

impl Token {
    pub fn load_or_create(path: &Path) -> anyhow::Result<Self> {
        let text = match fs::read_to_string(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                create_token_file(path).and_then(|()| fs::read_to_string(path))
            }
            result => result,
        };
        let text = text.with_context(|| format!("cannot open the token file {path:?}"))?;
        let token = text.trim_start_matches('\u{feff}').trim();
        ensure!(
            !token.is_empty() && token.bytes().all(|byte| byte.is_ascii_graphic()),
            "the token file {path:?} must hold one word of ASCII; delete it to get a random token"
        );
        if path.metadata()?.permissions().mode() & 0o004 != 0 {
            tracing::warn!(?path, "every user of this machine can read the token file");
        }
        Ok(Self(Digest::hash_parts(&[token.as_bytes()])))
    }

    /// `authorization` is the value of that header.
    pub fn matches_header(&self, authorization: &str) -> bool {
        authorization.split_once(' ').is_some_and(|(scheme, token)| {
            scheme.eq_ignore_ascii_case("bearer")
                && Digest::hash_parts(&[token.trim().as_bytes()]) == self.0
        })
    }
}

/// The file appears atomically, so gateways that start concurrently read the same token.
fn create_token_file(path: &Path) -> io::Result<()> {
    let temporary_path = path.with_added_extension(hex::encode(generate_random_bytes::<4>()));
    create_file(&temporary_path, 0o600, hex::encode(generate_random_bytes::<32>()).as_bytes())?;
    let result = fs::hard_link(&temporary_path, path);
    fs::remove_file(&temporary_path)?;
    match result {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => nuvale_api::files::sync_parent(path),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn concurrent_starts_create_one_token() {
        let (directory, barrier) = (tempfile::tempdir().unwrap(), Barrier::new(8));
        for index in 0..20 {
            let load_token = || {
                barrier.wait();
                Token::load_or_create(&directory.path().join(index.to_string())).unwrap().0
            };
            let digests = std::thread::scope(|scope| {
                [(); 8].map(|()| scope.spawn(load_token)).map(|thread| thread.join().unwrap())
            });
            assert_eq!(digests, [digests[0]; 8]);
        }
        assert_eq!(directory.path().read_dir().unwrap().count(), 20);
    }
}
