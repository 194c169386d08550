//! Failures as HTTP responses. For an append, 4xx means rejected and 5xx means unknown.

use std::fmt::Display;

use axum::Extension;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::StatusCode;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::response::{AppendHeaders, IntoResponse, Response};
use nuvale_client::{AppendError, Error, InputError, Rejection};
use serde::Serialize;

use crate::responses::JsonLine;

/// A parser's message may quote a whole field.
const MAX_MESSAGE_CHARACTERS: usize = 1000;

#[derive(Clone, Copy, Debug, Serialize, strum::IntoStaticStr)]
#[serde(into = "&str")]
#[strum(serialize_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    InvalidToken,
    PermissionDenied,
    NotFound,
    MethodNotAllowed,
    RequestTimeout,
    SequenceConflict,
    KeyConflict,
    SequencePastHead,
    TooManyStreams,
    TooLarge,
    UnsupportedMediaType,
    Fork,
    Internal,
    Overloaded,
    Unavailable,
    CommitTimeout,
}

impl ErrorCode {
    pub fn with_message(self, message: impl Display) -> ApiError {
        let message = format!("{:.MAX_MESSAGE_CHARACTERS$}", format!("{message:#}"));
        ApiError { append: None, code: self, message }
    }

    fn get_status(self) -> StatusCode {
        match self {
            Self::InvalidRequest => StatusCode::BAD_REQUEST,
            Self::InvalidToken => StatusCode::UNAUTHORIZED,
            Self::PermissionDenied => StatusCode::FORBIDDEN,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::RequestTimeout => StatusCode::REQUEST_TIMEOUT,
            Self::SequenceConflict
            | Self::KeyConflict
            | Self::SequencePastHead
            | Self::TooManyStreams => StatusCode::CONFLICT,
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::UnsupportedMediaType => StatusCode::UNSUPPORTED_MEDIA_TYPE,
            Self::Fork | Self::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            Self::Overloaded | Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            Self::CommitTimeout => StatusCode::GATEWAY_TIMEOUT,
        }
    }
}

#[derive(Debug, Serialize, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    #[serde(flatten)]
    append: Option<AppendOutcome>,
    code: ErrorCode,
    message: String,
}

#[derive(Debug, Serialize)]
struct AppendOutcome {
    /// Of the entries after the first `committed_count`.
    outcome: &'static str,
    committed_count: usize,
}

impl ApiError {
    pub fn is_rejection(&self) -> bool {
        self.code.get_status().is_client_error()
    }

    /// For a request whose entries are independent, so that those after a rejected one may commit.
    pub fn with_unknown_outcome(mut self) -> Self {
        self.append.iter_mut().for_each(|append| append.outcome = "unknown");
        self
    }

    /// An entry that this request did not send is still unknown, since an earlier one may have.
    pub fn with_append_outcome(self, committed_count: usize) -> Self {
        let outcome = if self.is_rejection() { "rejected" } else { "unknown" };
        Self { append: Some(AppendOutcome { outcome, committed_count }), ..self }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = self.code.get_status();
        let header = match status {
            StatusCode::UNAUTHORIZED => Some((WWW_AUTHENTICATE, "Bearer")),
            StatusCode::SERVICE_UNAVAILABLE => Some((RETRY_AFTER, "1")),
            _ => None,
        };
        // Only the message of a 4xx status can quote the request.
        if status.is_server_error() {
            tracing::warn!(
                code = <&str>::from(self.code),
                cause = self.message,
                "a request failed"
            );
        }
        (status, AppendHeaders(header), Extension(self.code), JsonLine(self)).into_response()
    }
}

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        let code = match error {
            Error::Refused { .. }
            | Error::UnsafeChange(_)
            | Error::IncompleteCopy(_)
            | Error::UnknownKey
            | Error::ReadOnlyKey
            | Error::ForeignEntries
            | Error::NotMember => ErrorCode::PermissionDenied,
            Error::SequencePastHead { .. } => ErrorCode::SequencePastHead,
            Error::TooManyStreams { .. } => ErrorCode::TooManyStreams,
            Error::BeyondLedger { .. } | Error::UnknownMember(_) => ErrorCode::NotFound,
            Error::FutureCutoff(_) | Error::InvalidEnvelope(_) => ErrorCode::InvalidRequest,
            Error::Fork(_) => ErrorCode::Fork,
            Error::Timeout { .. }
            | Error::UnknownNode(_)
            | Error::TooFewStatuses { .. }
            | Error::UnconfirmedChange(_)
            | Error::KeyedTimeout(_)
            | Error::RefusedAfterSending(_)
            | Error::NoAgreement
            | Error::Signer(_)
            | Error::UnconfirmedRepeat(_)
            | Error::UnconfirmedFirstSequence
            | Error::ThreadStart(_)
            | Error::Shutdown => ErrorCode::Unavailable,
        };
        code.with_message(error)
    }
}

impl From<AppendError> for ApiError {
    fn from(error: AppendError) -> Self {
        match error {
            AppendError::Rejected(rejection) => rejection.into(),
            AppendError::Unknown(cause @ (Error::Fork(_) | Error::UnconfirmedRepeat(_))) => {
                cause.into()
            }
            AppendError::Unknown(cause) => ErrorCode::CommitTimeout.with_message(cause),
        }
    }
}

impl From<InputError> for ApiError {
    fn from(InputError { index, error }: InputError) -> Self {
        match error {
            AppendError::Rejected(Rejection::TooLarge { length, limit }) => ErrorCode::TooLarge
                .with_message(format_args!(
                    "the entry at index {index} has {length} bytes, above max_entry_bytes = {limit}"
                )),
            AppendError::Rejected(rejection) => rejection.into(),
            AppendError::Unknown(cause) => cause.into(),
        }
    }
}

impl From<Rejection> for ApiError {
    fn from(rejection: Rejection) -> Self {
        let code = match rejection {
            Rejection::Empty | Rejection::InvalidEnvelope(_) => ErrorCode::InvalidRequest,
            Rejection::KeyConflict { .. } => ErrorCode::KeyConflict,
            Rejection::TooLarge { .. } => ErrorCode::TooLarge,
            Rejection::SequenceConflict { .. } => ErrorCode::SequenceConflict,
            Rejection::QueueFull { .. } | Rejection::Overloaded => ErrorCode::Overloaded,
            Rejection::EarlierEntryRejected => {
                return ErrorCode::Unavailable
                    .with_message("a request for a lower sequence number has failed");
            }
            Rejection::NotSent(cause) => return cause.into(),
        };
        code.with_message(rejection)
    }
}

impl From<anyhow::Error> for ApiError {
    fn from(error: anyhow::Error) -> Self {
        error
            .downcast::<Error>()
            .map_or_else(|error| ErrorCode::Internal.with_message(error), Self::from)
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> Self {
        ErrorCode::InvalidRequest.with_message(rejection.body_text())
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        ErrorCode::InvalidRequest.with_message(rejection.body_text())
    }
}
