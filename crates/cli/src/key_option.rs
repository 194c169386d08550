//! The value of `--key`: a key file or a `pkcs11:` URI.

use std::ffi::{OsStr, OsString};
use std::fmt;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use anyhow::Context;
use nuvale_api::files::create_directories;
use nuvale_client::{KeySource, Signer, SignerError};
use nuvale_types::PublicKey;

use crate::exit::{ClassifyError, UnavailableError, UsageError};

/// Those whose values an error or the help may repeat.
const ECHOED_VARIABLES: [&str; 4] =
    ["NUVALE_CHECKPOINT_FILE", "NUVALE_CLUSTER", "NUVALE_LOG_FORMAT", "NUVALE_NO_COMPRESSION"];

/// It is parsed at its first use, because clap would repeat an invalid value, which may have a PIN.
#[derive(Clone)]
pub struct KeyOption {
    text: OsString,
    signer: Arc<OnceLock<Signer>>,
}

impl From<OsString> for KeyOption {
    fn from(text: OsString) -> Self {
        Self { text, signer: Arc::default() }
    }
}

impl KeyOption {
    fn get_source(&self) -> Result<KeySource, SignerError> {
        KeySource::parse(&self.text)
    }

    pub fn load_signer(&self) -> anyhow::Result<Signer> {
        if let Some(signer) = self.signer.get() {
            return Ok(signer.clone());
        }
        let signer = self.get_source().and_then(|source| source.load_signer());
        let signer = signer.map_err(classify_error).context("cannot load the key")?;
        Ok(self.signer.get_or_init(|| signer).clone())
    }

    pub fn create_key(&self) -> anyhow::Result<PublicKey> {
        let key = self.get_source().and_then(|source| source.create_key());
        key.map_err(classify_error).context("cannot create the key")
    }

    /// A file that belongs to the key: beside a key file, or else in `$XDG_STATE_HOME/nuvale`.
    pub fn get_state_file(&self, extension: &str) -> anyhow::Result<PathBuf> {
        if let Ok(KeySource::File(path)) = self.get_source() {
            return Ok(path.with_added_extension(extension));
        }
        let public_key = self.load_signer()?.public_key();
        let state_home =
            std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
        let state_home = state_home.or_else(|| Some(std::env::home_dir()?.join(".local/state")));
        let directory = state_home
            .context("a pkcs11: key needs XDG_STATE_HOME or HOME")
            .or_usage_error()?
            .join("nuvale");
        create_directories(&directory)
            .with_context(|| format!("cannot create {directory:?}; set XDG_STATE_HOME"))
            .or_usage_error()?;
        Ok(directory.join(format!("{public_key}.{extension}")))
    }
}

/// Exits with code 2 if anything but the key has a PIN, because messages repeat other arguments.
pub fn reject_misplaced_pin() {
    let has_pin = |text: &OsStr| {
        let text = text.to_string_lossy().to_lowercase();
        let attributes = text.replace("%3d", "=").replace('_', "-");
        let has_attribute = ["pin=", "pin-value="].iter().any(|name| attributes.contains(name));
        text.contains("pin-value=") || (text.contains("pkcs11:") && has_attribute)
    };
    let arguments = Vec::from_iter(std::env::args_os());
    let option_count = arguments.iter().take_while(|it| *it != "--").count();
    let (options, operands) = arguments.split_at(option_count);
    let is_misplaced = |pair: &[OsString]| {
        has_pin(&pair[1])
            && pair[0] != "--key"
            && !pair[1].as_encoded_bytes().starts_with(b"--key=")
    };
    let variables = ECHOED_VARIABLES.into_iter().filter_map(std::env::var_os);
    if variables.chain(operands.to_vec()).any(|it| has_pin(&it))
        || options.windows(2).any(is_misplaced)
    {
        let message =
            "only --key and NUVALE_KEY may have `pin-value=`; quote the whole pkcs11: URI\n";
        clap::Error::raw(clap::error::ErrorKind::InvalidValue, message).exit();
    }
}

fn classify_error(error: SignerError) -> anyhow::Error {
    match error {
        SignerError::File(ref cause) if cause.is_resource_exhaustion() => {
            UnavailableError(error.into()).into()
        }
        SignerError::File(_) | SignerError::InvalidKey(_) => UsageError(error.into()).into(),
        _ => UnavailableError(error.into()).into(),
    }
}

impl fmt::Debug for KeyOption {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_source().map_or(Ok(()), |source| source.fmt(formatter))
    }
}
