//! Converts the SDK's errors to the exceptions of `nuvale.errors`.

use nuvale_client::{
    AppendError, Error, FileError, Fork, Rejection, SignerError, TrustedCheckpoint,
};
use pyo3::exceptions::PyOSError;
use pyo3::import_exception;
use pyo3::prelude::*;
use serde_json::json;

import_exception!(nuvale.errors, CheckpointMismatchError);
import_exception!(nuvale.errors, ConfigurationError);
import_exception!(nuvale.errors, ForkError);
import_exception!(nuvale.errors, IncompleteAppendError);
import_exception!(nuvale.errors, OutcomeUnknownError);
import_exception!(nuvale.errors, RefusedError);
import_exception!(nuvale.errors, RejectedError);
import_exception!(nuvale.errors, UnavailableError);
import_exception!(nuvale.errors, VerificationError);

/// A lack of descriptors or memory is no mistake in the configuration.
pub fn convert_file_error(error: impl std::borrow::Borrow<FileError>) -> PyErr {
    let error = error.borrow();
    match error.is_resource_exhaustion() {
        true => PyOSError::new_err(error.to_string()),
        false => ConfigurationError::new_err(error.to_string()),
    }
}

pub fn convert_signer_error(error: SignerError) -> PyErr {
    match error {
        SignerError::File(error) => convert_file_error(&*error),
        SignerError::InvalidKey(message) => ConfigurationError::new_err(message),
        error => UnavailableError::new_err(error.to_string()),
    }
}

pub fn convert_error(error: Error) -> PyErr {
    let message = error.to_string();
    match error {
        Error::Timeout { .. }
        | Error::KeyedTimeout(_)
        | Error::RefusedAfterSending(_)
        | Error::NoAgreement
        | Error::Signer(_)
        | Error::UnconfirmedRepeat(_)
        | Error::UnconfirmedFirstSequence
        | Error::Shutdown => UnavailableError::new_err(message),
        Error::ThreadStart(_) => PyOSError::new_err(message),
        Error::UnknownKey
        | Error::ReadOnlyKey
        | Error::NotMember
        | Error::UnknownNode(_)
        | Error::UnknownMember(_) => ConfigurationError::new_err(message),
        Error::FutureCutoff(_) | Error::InvalidEnvelope(_) => {
            pyo3::exceptions::PyValueError::new_err(message)
        }
        Error::Fork(fork) if fork.is_proved() => ForkError::new_err((message, format_fork(&fork))),
        Error::Fork(fork) => CheckpointMismatchError::new_err((message, format_fork(&fork))),
        _ => RefusedError::new_err(message),
    }
}

fn format_fork(fork: &Fork) -> String {
    let describe = |side: &TrustedCheckpoint| {
        let certificate = side.certificate.as_ref().map(|certificate| certificate.as_shared());
        json!({ "checkpoint": side.checkpoint, "certificate": certificate })
    };
    json!({ "lower": describe(&fork.lower), "higher": describe(&fork.higher) }).to_string()
}

pub fn convert_append_error(py: Python, error: AppendError) -> PyErr {
    let message = error.to_string();
    let (exception, cause) = match error {
        AppendError::Unknown(cause) => (OutcomeUnknownError::new_err(message), Some(cause)),
        AppendError::Rejected(rejection) => {
            let (reason, cause) = match rejection {
                Rejection::Empty => ("empty", None),
                Rejection::InvalidEnvelope(_) => ("invalid_envelope", None),
                Rejection::KeyConflict { .. } => ("key_conflict", None),
                Rejection::TooLarge { .. } => ("too_large", None),
                Rejection::QueueFull { .. } | Rejection::Overloaded => ("overloaded", None),
                Rejection::SequenceConflict { .. } => ("sequence_conflict", None),
                Rejection::EarlierEntryRejected => ("earlier_entry_rejected", None),
                Rejection::NotSent(cause) => ("not_sent", Some(cause)),
            };
            (RejectedError::new_err((message, reason)), cause)
        }
    };
    exception.set_cause(py, cause.map(convert_error));
    exception
}
