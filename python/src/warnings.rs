//! Prints the Rust SDK's warnings about the epoch file and the key, which no call returns as an error.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;

use pyo3::prelude::*;

pub fn enable_warnings(py: Python<'_>) -> PyResult<()> {
    // In a process that has started without stderr, descriptor 2 may be any of its files.
    if py.import("sys")?.getattr("__stderr__")?.is_none() {
        return Ok(());
    }
    let builder =
        tracing_subscriber::fmt().with_env_filter("nuvale_client::cluster=warn,nuvale_signer=warn");
    builder.with_ansi(false).log_internal_errors(false).with_writer(open_stderr).try_init().ok();
    Ok(())
}

/// Avoids the lock of [`io::Stderr`], which a thread that a fork has lost may hold.
fn open_stderr() -> Box<dyn Write> {
    match io::stderr().as_fd().try_clone_to_owned() {
        Ok(descriptor) => Box::new(File::from(descriptor)),
        Err(_) => Box::new(io::sink()),
    }
}
