//! The secret that admits requests.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, ensure};
use nuvale_api::files::create_file;
use nuvale_types::{Digest, generate_random_bytes};

/// Holds a digest, so the duration of a comparison discloses nothing about the token.
pub struct Token(Digest);

impl Token {
    pub fn load_or_create(path: &Path) -> anyhow::Result<Self> {
        let text = match fs::read_to_string(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let text = hex::encode(generate_random_bytes::<32>());
                create_file(path, 0o600, text.as_bytes()).map(|()| text)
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
