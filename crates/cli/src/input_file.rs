//! An argument that names a file or stdin.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use anyhow::Context;

use crate::blocking_stream::BlockingStream;
use crate::exit::ClassifyError;

pub fn is_stdin(path: &Path) -> bool {
    path == Path::new("-")
}

/// Opens `path`, or stdin if `path` is `-`.
pub fn open_input(path: &Path) -> anyhow::Result<Box<dyn Read + Send>> {
    if is_stdin(path) {
        return Ok(Box::new(BlockingStream(io::stdin())));
    }
    let file =
        File::open(path).with_context(|| format!("cannot open {path:?}")).or_usage_error()?;
    Ok(Box::new(file))
}
