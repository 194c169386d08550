//! Tests of the public API, in one binary to keep link time low.

mod certificates;
mod compression;
mod decoders;
mod epochs;
mod evidence;
mod identities;
mod keyed;
mod members;
mod merkle;
mod merkle_vectors;
mod pinned_bytes;
mod samples;
mod signatures;
mod skipped_epochs;
mod submissions;
