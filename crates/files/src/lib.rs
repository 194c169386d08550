//! Key files, `cluster.toml`, the layout of a cluster directory, and durable file operations.

mod durable;
pub mod epoch_file;
mod errno;
pub mod json;
mod status;

use std::path::{Path, PathBuf};
use std::{fs, io};

use nuvale_types::{
    Committee, Configuration, ConfigurationError, MemberId, NodeId, OperatorId, SigningKey,
    VerifyError, generate_random_bytes,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use crate::durable::{
    create_directories, create_directories_with_mode, create_file, rename_durably, replace_file,
    replace_file_with_mode, replace_public_file, resolve_symbolic_links, sync_parent, sync_path,
};
pub use crate::errno::{is_media_error, is_out_of_space, is_resource_exhaustion};
use crate::json::parse_json;
pub use crate::status::FileStatus;

const KEY_FILE_VERSION: u8 = 1;
/// Holds the path of the state directory, if the cluster was created with one.
const STATE_DIRECTORY_FILE: &str = "state-directory.txt";

/// Why a file could not be read or written.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct FileError {
    pub path: PathBuf,
    pub cause: FileErrorCause,
}

#[derive(Debug, thiserror::Error)]
pub enum FileErrorCause {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Toml(#[from] Box<toml::de::Error>),
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    #[error("invalid epoch proof: {0}")]
    EpochProof(#[from] VerifyError),
    #[error(transparent)]
    Configuration(#[from] ConfigurationError),
    #[error("not a key file: {0}")]
    InvalidKey(String),
    #[error("the file is a secret key, expected a public file")]
    UnexpectedKey,
}

impl FileError {
    pub(crate) fn new(path: &Path, cause: impl Into<FileErrorCause>) -> Self {
        Self { path: path.to_owned(), cause: cause.into() }
    }

    /// Whether a restart may succeed without a change to the file.
    pub fn is_transient(&self) -> bool {
        let FileErrorCause::Io(error) = &self.cause else { return false };
        matches!(error.raw_os_error(), Some(libc::EIO | libc::ENFILE | libc::ENOMEM | libc::ESTALE))
    }

    /// See [`is_resource_exhaustion`].
    pub fn is_resource_exhaustion(&self) -> bool {
        matches!(&self.cause, FileErrorCause::Io(error) if is_resource_exhaustion(error))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    format_version: u8,
    #[serde(with = "const_hex::serde::no_prefix")]
    seed: [u8; 32],
}

pub fn generate_key() -> SigningKey {
    SigningKey::from_seed(generate_random_bytes())
}

pub fn read_key_file(path: impl AsRef<Path>) -> Result<SigningKey, FileError> {
    let path = path.as_ref();
    let description = match read_toml_file(path) {
        Ok(KeyFile { format_version: KEY_FILE_VERSION, seed }) => {
            return Ok(SigningKey::from_seed(seed));
        }
        Ok(KeyFile { format_version, .. }) => {
            format!("format_version is {format_version}, expected {KEY_FILE_VERSION}")
        }
        // The full error quotes the offending line, which may hold the secret.
        Err(FileError { cause: FileErrorCause::Toml(error), .. }) => error.message().to_owned(),
        Err(error) => return Err(error),
    };
    Err(FileError::new(path, FileErrorCause::InvalidKey(description)))
}

/// Creates the file, with mode 0600, and its parent directories. Fails if the file exists.
pub fn write_key_file(path: impl AsRef<Path>, key: &SigningKey) -> Result<(), FileError> {
    let comment = format!("Secret Ed25519 key. Its public key is {}.", key.public_key());
    let content = KeyFile { format_version: KEY_FILE_VERSION, seed: *key.seed() };
    write_toml_file(path.as_ref(), 0o600, &comment, &content)
}

/// Reads and validates a configuration.
pub fn read_cluster_file(path: impl AsRef<Path>) -> Result<Configuration, FileError> {
    let configuration: Configuration = read_public_toml_file(path.as_ref())?;
    configuration.validate().map_err(|error| FileError::new(path.as_ref(), error))?;
    Ok(configuration)
}

/// Creates the file and its parent directories. Fails if the file exists.
pub fn write_cluster_file(
    path: impl AsRef<Path>,
    configuration: &Configuration,
) -> Result<(), FileError> {
    let comment =
        "Public keys, addresses and limits. The ledger ID is the digest of the genesis values.";
    write_toml_file(path.as_ref(), 0o644, comment, configuration)
}

/// Reads a UTF-8 TOML file, with or without a byte order mark, with LF or CRLF line ends.
pub fn read_toml_file<T: DeserializeOwned>(path: impl AsRef<Path>) -> Result<T, FileError> {
    let path = path.as_ref();
    let text = fs::read_to_string(path).map_err(|error| FileError::new(path, error))?;
    toml::from_str(&text).map_err(|error| FileError::new(path, Box::new(error)))
}

/// Like [`read_toml_file`], but the error for a key file does not quote the secret.
pub fn read_public_toml_file<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    read_toml_file(path).map_err(|error| match read_key_file(path) {
        Ok(_) => FileError::new(path, FileErrorCause::UnexpectedKey),
        Err(_) => error,
    })
}

/// Reads a UTF-8 JSON file, with or without a byte order mark, under the rules of [`parse_json`].
pub fn read_json_file<T: DeserializeOwned + Serialize>(path: &Path) -> Result<T, FileError> {
    let text = fs::read_to_string(path).map_err(|error| FileError::new(path, error))?;
    parse_json(text.trim_start_matches('\u{feff}')).map_err(|error| FileError::new(path, error))
}

/// Like [`replace_file`], with `content` as JSON.
pub fn replace_json_file(path: &Path, content: &impl Serialize) -> Result<(), FileError> {
    let replace = || replace_file(path, &serde_json::to_vec(content)?);
    replace().map_err(|error| FileError::new(path, error))
}

/// Like [`replace_public_file`], with `content` as JSON.
pub fn replace_public_json_file(path: &Path, content: &impl Serialize) -> Result<(), FileError> {
    let replace = || replace_public_file(path, &serde_json::to_vec(content)?);
    replace().map_err(|error| FileError::new(path, error))
}

fn write_toml_file(
    path: &Path,
    mode: u32,
    comment: &str,
    content: &impl Serialize,
) -> Result<(), FileError> {
    let write = || {
        let text = format!("# {comment}\n{}", toml::to_string(content).map_err(io::Error::other)?);
        create_file(path, mode, text.as_bytes())
    };
    write().map_err(|error| FileError::new(path, error))
}

/// The paths that `nuvale init` creates.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterDirectory {
    path: PathBuf,
}

impl ClusterDirectory {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into() }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn get_cluster_file(&self) -> PathBuf {
        self.path.join("cluster.toml")
    }

    pub fn get_member_key_file(&self, member_id: MemberId) -> PathBuf {
        self.path.join(format!("members/{member_id}.key"))
    }

    pub fn get_auditor_key_file(&self) -> PathBuf {
        self.path.join("auditor.key")
    }

    pub fn get_operator_key_file(&self, operator_id: OperatorId) -> PathBuf {
        self.path.join(format!("operators/{operator_id}.key"))
    }

    /// The first key in `operators/` that `committee` lists, or else that of operator 0.
    pub fn read_operator_key(&self, committee: &Committee) -> Result<SigningKey, FileError> {
        let read_key = |operator_id| read_key_file(self.get_operator_key_file(operator_id));
        let listed = committee.configuration().operators.iter().find_map(|operator| {
            read_key(operator.id).ok().filter(|key| key.public_key() == operator.key)
        });
        listed.map_or_else(|| read_key(OperatorId(0)), Ok)
    }

    pub fn get_node_directory(&self, node_id: NodeId) -> PathBuf {
        self.path.join(format!("nodes/{node_id}"))
    }

    pub fn get_host_key_file(&self, node_id: NodeId) -> PathBuf {
        self.get_node_directory(node_id).join("host.key")
    }

    pub fn get_enclave_key_file(&self, node_id: NodeId) -> PathBuf {
        self.get_node_directory(node_id).join("enclave.key")
    }

    pub fn get_settings_file(&self, node_id: NodeId) -> PathBuf {
        self.get_node_directory(node_id).join("node.toml")
    }

    /// Holds the ledger and everything derived from it.
    pub fn get_data_directory(
        &self,
        node_id: NodeId,
        state_directory: Option<&Path>,
    ) -> Result<PathBuf, FileError> {
        Ok(self.get_state_parent(node_id, state_directory)?.join("data"))
    }

    /// Holds the enclave's counter.
    pub fn get_counter_directory(
        &self,
        node_id: NodeId,
        state_directory: Option<&Path>,
    ) -> Result<PathBuf, FileError> {
        Ok(self.get_state_parent(node_id, state_directory)?.join("enclave"))
    }

    /// Makes `state_directory` the default, so that a node that is started without it does not run
    /// on a second, empty counter. A path inside this directory is stored as a relative path.
    pub fn record_state_directory(&self, state_directory: &Path) -> Result<(), FileError> {
        let record_file = self.path.join(STATE_DIRECTORY_FILE);
        let write = || {
            let absolute_path = state_directory.canonicalize()?;
            let path = absolute_path.strip_prefix(self.path.canonicalize()?);
            replace_file(
                &record_file,
                path.unwrap_or(&absolute_path).as_os_str().as_encoded_bytes(),
            )
        };
        write().map_err(|error| FileError::new(&record_file, error))
    }

    /// Only a file that does not exist selects the default, which may hold a second, empty counter.
    pub fn read_recorded_state_directory(&self) -> Result<Option<PathBuf>, FileError> {
        let path = self.path.join(STATE_DIRECTORY_FILE);
        if !check_exists(&path)? {
            return Ok(None);
        }
        let text = fs::read_to_string(&path).map_err(|error| FileError::new(&path, error))?;
        Ok(Some(self.path.join(text.trim_end_matches(['\r', '\n']))))
    }

    fn get_state_parent(
        &self,
        node_id: NodeId,
        state_directory: Option<&Path>,
    ) -> Result<PathBuf, FileError> {
        let directory = match state_directory {
            Some(directory) => Some(directory.to_owned()),
            None => self.read_recorded_state_directory()?,
        };
        Ok(directory
            .map_or_else(|| self.get_node_directory(node_id), |it| it.join(node_id.to_string())))
    }
}

/// Unlike `Path::exists`, it takes no error for absence, and a dangling symbolic link exists.
pub fn check_exists(path: &Path) -> Result<bool, FileError> {
    match fs::symlink_metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        result => result.map(|_| true).map_err(|error| FileError::new(path, error)),
    }
}
