//! Derives a fault and a message from an error of `object_store`.

use std::error::Error;

use object_store::RetryError;

use super::ArchiveFault;

/// The error codes of S3 for a wrong bucket or region. Most have the status 400.
const CONFIGURATION_CODES: [&str; 6] = [
    "NoSuchBucket",
    "InvalidBucketName",
    "AuthorizationHeaderMalformed",
    "IllegalLocationConstraintException",
    "IncorrectEndpoint",
    "InvalidRegion",
];
/// The codes with which S3 refuses credentials with the status 400.
const CREDENTIAL_CODES: [&str; 4] =
    ["ExpiredToken", "InvalidToken", "InvalidTokenId", "TokenRefreshRequired"];

fn iter_causes<'error>(
    error: &'error (dyn Error + 'static),
) -> impl Iterator<Item = &'error (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&cause| cause.source())
}

/// Present if an HTTP request has failed, with or without a response.
fn find_http_failure(error: &object_store::Error) -> Option<&RetryError> {
    iter_causes(error).find_map(|cause| cause.downcast_ref())
}

fn find_status(error: &object_store::Error) -> Option<u16> {
    Some(find_http_failure(error)?.status()?.as_u16())
}

/// S3 answers 301 without a `Location` for a bucket of another region. The library's type for that is private.
fn is_wrong_endpoint(error: &object_store::Error) -> bool {
    let cause = find_http_failure(error).and_then(Error::source);
    cause.is_some_and(|it| it.to_string().starts_with("Received redirect without LOCATION"))
}

/// The `Code` element of an S3 error response.
fn find_error_code(body: &str) -> Option<&str> {
    body.split_once("<Code>")?.1.split('<').next()
}

pub(super) fn classify_error(error: &object_store::Error) -> ArchiveFault {
    use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
    let code = find_http_failure(error).and_then(RetryError::body).and_then(find_error_code);
    match (find_status(error), code, error) {
        (_, Some(code), _) if CONFIGURATION_CODES.contains(&code) => ArchiveFault::Misconfigured,
        (_, Some(code), _) if CREDENTIAL_CODES.contains(&code) => ArchiveFault::Denied,
        _ if is_wrong_endpoint(error) => ArchiveFault::Misconfigured,
        // A proxy without a backend answers 404 too. A store says what it lacks, as in `NoSuchKey`.
        (Some(404), Some(code), NotFound { .. }) if code.starts_with("NoSuch") => {
            ArchiveFault::Missing
        }
        (None, _, NotFound { .. }) => ArchiveFault::Missing,
        (Some(401 | 403), ..) | (.., PermissionDenied { .. } | Unauthenticated { .. }) => {
            ArchiveFault::Denied
        }
        (Some(429 | 503), ..) => ArchiveFault::Throttled,
        _ => ArchiveFault::Unavailable,
    }
}

/// Whether a range that starts beyond the object can have caused `error`. For a file, and for a server
/// that ignores such a range, the library's error type is private.
pub(super) fn may_be_range_error(error: &object_store::Error) -> bool {
    match find_http_failure(error) {
        Some(_) => find_status(error) == Some(416),
        None => {
            matches!(error, object_store::Error::Generic { store: "LocalFileSystem" | "S3", .. })
        }
    }
}

/// Keeps only the code of an XML response, whose other fields can repeat the request's credentials.
pub(super) fn describe_error(error: &(dyn Error + 'static)) -> String {
    let text = error.to_string();
    if let Some((summary, body)) = text.split_once('<') {
        return format!("{summary}{}", find_error_code(body).unwrap_or_default());
    }
    let cause = iter_causes(error).last().map(ToString::to_string);
    cause.filter(|cause| !text.contains(cause)).map_or(text.clone(), |it| format!("{text}: {it}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_response_is_reduced_to_its_code() {
        let text = "403: <Error><Code>InvalidToken</Code><Token-0>secret</Token-0></Error>";
        assert_eq!(describe_error(&std::io::Error::other(text)), "403: InvalidToken");
    }
}
