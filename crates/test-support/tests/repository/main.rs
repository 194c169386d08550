//! Checks of the repository's structure.

mod links;
mod module_graph;

use std::path::{Path, PathBuf};

fn get_repository_root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap()
}
