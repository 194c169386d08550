//! Where a key is kept, as `--key` names it.

use std::ffi::OsString;
use std::fmt;
use std::path::PathBuf;

use nuvale_api::files::{generate_key, read_key_file, write_key_file};
use nuvale_types::PublicKey;

use crate::pkcs11::{Pkcs11Key, create_token_key};
use crate::uri::{build_error, resembles_uri};
use crate::{Pkcs11Uri, Signer, SignerError, report_readable_secret};

/// Its `Debug` form has no PIN.
#[derive(Clone)]
pub enum KeySource {
    File(PathBuf),
    Pkcs11(Pkcs11Uri),
}

impl KeySource {
    /// Anything but a `pkcs11:` URI is a path. A mistyped URI is refused, so that it names no key file.
    pub fn parse(text: impl Into<OsString>) -> Result<Self, SignerError> {
        let text = text.into();
        match text.to_str().and_then(|text| text.split_once(':')) {
            Some((scheme, attributes)) if scheme.trim().eq_ignore_ascii_case("pkcs11") => {
                Pkcs11Uri::parse(attributes.trim()).map(Self::Pkcs11)
            }
            _ if resembles_uri(&text.to_string_lossy()) => Err(build_error(
                "the key has parts of a URI, so it must be UTF-8 and start with `pkcs11:`, without quotes",
            )),
            _ => Ok(Self::File(text.into())),
        }
    }

    /// Blocks on the disk or the HSM. Logs a warning for a secret file that other users can read.
    pub fn load_signer(&self) -> Result<Signer, SignerError> {
        match self {
            Self::File(path) => {
                let key = read_key_file(path).map_err(|error| SignerError::File(error.into()))?;
                report_readable_secret(path);
                Ok(key.into())
            }
            Self::Pkcs11(uri) => Pkcs11Key::open(uri).map(Signer::from_external_key),
        }
    }

    /// Never replaces a key. A token's existing key is used, and a new one cannot be extracted.
    pub fn create_key(&self) -> Result<PublicKey, SignerError> {
        match self {
            Self::File(path) => {
                let key = generate_key();
                write_key_file(path, &key).map_err(|error| SignerError::File(error.into()))?;
                Ok(key.public_key())
            }
            Self::Pkcs11(uri) => create_token_key(uri),
        }
    }
}

impl fmt::Debug for KeySource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::File(path) => path.fmt(formatter),
            Self::Pkcs11(_) => "pkcs11:...".fmt(formatter),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mistyped_uri_is_no_path() {
        let attributes = "token=bank;object=key?module-path=/lib/a.so&pin-value=s3cret";
        let prefixes = [
            "'pkcs11:",
            "\"pkcs11:",
            "\u{201c}pkcs11:",
            "\u{feff}pkcs11:",
            "<pkcs11:",
            "NUVALE_KEY=pkcs11:",
            "./pkcs11:",
            "pkcs11;",
            "pkcs11",
            "pkcs#11:",
            "pksc11:",
            "pkcs1:",
            "",
        ];
        let others =
            ["'pkcs11:id=%01", "pkcs1:token=bank", "pkcs11%3Aid%3D1", "id=1?module_path=a"];
        let texts = prefixes.map(|prefix| format!("{prefix}{attributes}"));
        for text in texts.into_iter().chain(others.map(String::from)) {
            let message = KeySource::parse(&text).expect_err(&text).to_string();
            assert!(message.contains("`pkcs11:`") && !message.contains("s3cret"), "{message}");
        }
        for path in ["/etc/pkcs11/bank.key", "site=a/id=7/token.key", "12:00.key", "it's.key"] {
            assert!(matches!(KeySource::parse(path), Ok(KeySource::File(_))), "{path}");
        }
    }
}
