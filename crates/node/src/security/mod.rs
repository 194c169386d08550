//! The security log, and the keys that this node's operator has blocked.

mod blocked_keys;
mod handshake;
mod key_holders;
mod log_file;
mod recorder;
mod writer;

pub use self::blocked_keys::{
    BlockedKeys, format_blocked_keys, get_blocked_key_file, read_blocked_keys,
};
pub use self::handshake::report_key_check;
pub use self::key_holders::KeyHolders;
pub use self::recorder::{Event, ReadRange, SecurityRecorder, Source};
pub use self::writer::SecurityLogWriter;
