//! The kernel discards a signal for the first process of a container unless that process handles it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use signal_hook::consts::{SIGINT, SIGTERM};

/// As process 1, makes SIGINT and SIGTERM end the process while `is_enabled`, as they end any other.
pub fn exit_on_signals_as_init(is_enabled: &Arc<AtomicBool>) {
    if std::process::id() == 1 {
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register_conditional_shutdown(
                signal,
                128 + signal,
                is_enabled.clone(),
            )
            .expect("both signals can be handled");
        }
    }
}
