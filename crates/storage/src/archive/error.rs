/// A request to the archive failed, or its response was not the archived data.
#[derive(Clone, Debug, thiserror::Error)]
#[error("archive {url}: {fault}: {detail}")]
pub struct ArchiveError {
    pub fault: ArchiveFault,
    /// Of the archive or of one object.
    pub url: String,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArchiveFault {
    #[error("invalid configuration")]
    Misconfigured,
    #[error("the request failed")]
    Unavailable,
    #[error("the archive is too slow")]
    Slow,
    #[error("the server throttles requests")]
    Throttled,
    #[error("access is denied")]
    Denied,
    #[error("the object is missing")]
    Missing,
    #[error("the object is truncated")]
    Truncated,
    #[error("the object was altered")]
    Altered,
    #[error("the URL names another archive")]
    Foreign,
}

impl ArchiveFault {
    pub const ALL: [Self; 9] = [
        Self::Misconfigured,
        Self::Unavailable,
        Self::Slow,
        Self::Throttled,
        Self::Denied,
        Self::Missing,
        Self::Truncated,
        Self::Altered,
        Self::Foreign,
    ];

    /// Whether the same request may succeed later without anyone's help.
    pub(crate) fn is_transient(self) -> bool {
        matches!(self, Self::Unavailable | Self::Slow | Self::Throttled)
    }

    /// Whether the object has to be restored. The other faults say nothing about its content.
    pub fn is_damage(self) -> bool {
        matches!(self, Self::Missing | Self::Truncated | Self::Altered)
    }
}
