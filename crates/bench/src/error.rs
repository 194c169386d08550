use std::io;
use std::path::{Path, PathBuf};

use nuvale_api::files::FileError;

use crate::workload::WorkloadError;

/// Why a run, a merge or a check could not be carried out. A broken promise is a result instead.
#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    #[error("invalid workload {}", path.display())]
    Workload { path: PathBuf, source: WorkloadError },
    #[error("invalid fault schedule {}", path.display())]
    FaultSchedule { path: PathBuf, source: WorkloadError },
    #[error(transparent)]
    File(#[from] FileError),
    #[error("{0}")]
    Usage(String),
    #[error("cannot start a generator thread")]
    Thread(#[source] io::Error),
    #[error("{0}")]
    Unavailable(String),
}

impl BenchError {
    pub(crate) fn from_file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| FileError { path: path.into(), cause: error.into() }.into()
    }
}
