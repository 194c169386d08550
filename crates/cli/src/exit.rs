//! Maps errors to exit codes. An error without a class is a failed check or a rejection: code 1.

use nuvale_api::files::{FileError, is_resource_exhaustion};
use nuvale_client::{Error as ClientError, NodeError};
use nuvale_enclave::ProcessError;
use nuvale_types::VerifyError;

use crate::output::print_progress;

/// Exit code 2: an argument, or a file that an argument names, is unusable.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct UsageError(pub anyhow::Error);

/// Exit code 3: the outcome is unknown or the cluster is unavailable.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct UnavailableError(pub anyhow::Error);

/// Exit code 4, only of `nuvale enclave`: it cannot start a thread or a process, and its node retries.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct ThreadLimitError(pub anyhow::Error);

/// Assigns an exit code to the error of a `Result`. Context that is added later preserves it.
pub trait ClassifyError<T> {
    fn or_usage_error(self) -> anyhow::Result<T>;
}

impl<T, E: Into<anyhow::Error>> ClassifyError<T> for Result<T, E> {
    fn or_usage_error(self) -> anyhow::Result<T> {
        self.map_err(|error| UsageError(error.into()).into())
    }
}

/// A lack of threads, descriptors or memory says nothing about the ledger, so it gives code 3.
pub fn classify_resource_limit(error: anyhow::Error) -> anyhow::Error {
    match has_exhausted_resource(&error) {
        true => UnavailableError(error.context("the process lacks threads, descriptors or memory"))
            .into(),
        false => error,
    }
}

/// For a command whose exit code 1 is an answer, which no failure may imitate.
pub fn classify_as_unknown(error: anyhow::Error) -> anyhow::Error {
    if get_exit_code(&error) == 1 { UnavailableError(error).into() } else { error }
}

/// Prints the error of `outcome` with its causes, and returns the exit code.
pub fn report_outcome(outcome: anyhow::Result<()>) -> u8 {
    let Err(error) = outcome else { return 0 };
    print_progress(format_args!("error: {error:#}"));
    get_exit_code(&error)
}

/// Background threads still run. One that starts a TLS handshake after the TLS library's exit handler
/// would abort the process, and replace `exit_code` with SIGABRT. [`crate::output`] leaves nothing to flush.
#[expect(unsafe_code)]
pub fn exit_without_handlers(exit_code: u8) -> ! {
    // SAFETY: `_exit` has no precondition.
    unsafe { libc::_exit(exit_code.into()) }
}

fn get_exit_code(error: &anyhow::Error) -> u8 {
    if error.is::<UsageError>() {
        2
    } else if error.is::<UnavailableError>() {
        3
    } else if error.is::<ThreadLimitError>() {
        ProcessError::THREAD_LIMIT_EXIT_CODE
    } else {
        error.downcast_ref().map_or(1, get_client_exit_code)
    }
}

/// A lack of descriptors, threads or memory is no verdict on the input.
fn has_exhausted_resource(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| {
        cause.downcast_ref().is_some_and(is_resource_exhaustion)
            || cause.downcast_ref().is_some_and(FileError::is_resource_exhaustion)
            || cause.downcast_ref().is_some_and(|UsageError(inner)| has_exhausted_resource(inner))
    })
}

fn get_client_exit_code(error: &ClientError) -> u8 {
    match error {
        ClientError::UnknownNode(_)
        | ClientError::FutureCutoff(_)
        | ClientError::InvalidEnvelope(_) => 2,
        ClientError::Timeout { cause, .. } => match **cause {
            NodeError::Invalid(VerifyError::WrongLedger { .. }) => 1,
            _ => 3,
        },
        ClientError::NoAgreement
        | ClientError::Signer(_)
        | ClientError::KeyedTimeout(_)
        | ClientError::RefusedAfterSending(_)
        | ClientError::UnconfirmedRepeat(_)
        | ClientError::UnconfirmedFirstSequence
        | ClientError::TooFewStatuses { .. }
        | ClientError::UnconfirmedChange(_)
        | ClientError::ThreadStart(_)
        | ClientError::Shutdown => 3,
        _ => 1,
    }
}

#[cfg(test)]
mod tests {
    use anyhow::{Context, anyhow};

    use super::*;

    #[test]
    fn context_preserves_the_exit_code() {
        let usage = Err::<(), _>(anyhow!("cause")).or_usage_error().context("outer").unwrap_err();
        assert_eq!((get_exit_code(&usage), format!("{usage:#}")), (2, "outer: cause".to_owned()));
        let unavailable = anyhow!(UnavailableError(anyhow!("cause"))).context("outer");
        assert_eq!(get_exit_code(&unavailable), 3);
        assert_eq!(get_exit_code(&anyhow!("cause")), 1);
    }
}
