//! A bank appends a file of instructions, one per line, and resumes after a crash without a
//! duplicate.
//!
//! ```text
//! cargo run --example resume_file -- CLUSTER_FILE KEY_FILE STREAM FILE [CRASH_AFTER_LINES]
//! ```
//!
//! Line `i` gets sequence number `i` of a stream that holds only this file, so the bank keeps no
//! state of its own. Every run appends the whole file, and a line that is already committed gets
//! its original position. With `CRASH_AFTER_LINES`, the process exits with appends in flight.

use std::fs::File;

use anyhow::bail;
use nuvale_client::types::limits::MAX_ENTRY_BYTES;
use nuvale_client::{
    Client, ClientOptions, Cluster, LineReader, PendingAppend, StreamOptions, read_key_file,
};
use tokio::sync::mpsc;

/// How many lines may wait for their receipts.
const MAX_PENDING_LINES: usize = 1000;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [cluster_file, key_file, stream_id, file, optional @ ..] = &arguments[..] else {
        bail!("usage: resume_file CLUSTER_FILE KEY_FILE STREAM FILE [CRASH_AFTER_LINES]");
    };
    let crash_line_count: Option<u64> = optional.first().map(|text| text.parse()).transpose()?;

    let cluster = Cluster::open(cluster_file)?;
    let client = Client::new(cluster, read_key_file(key_file)?, ClientOptions::default());
    let options = StreamOptions { first_sequence: Some(0), ..StreamOptions::default() };
    let writer = client.open_stream(stream_id.parse()?, options).await?;

    let (sender, mut receiver) = mpsc::channel::<PendingAppend>(MAX_PENDING_LINES);
    let append_lines = async move {
        let mut chain = writer.start_chain();
        for line in LineReader::new(File::open(file)?, MAX_ENTRY_BYTES) {
            sender.send(chain.append_when_ready(line?.content).await).await?;
        }
        anyhow::Ok(())
    };
    let print_positions = async {
        while let Some(pending) = receiver.recv().await {
            let entry = pending.await?;
            println!("sequence {} is at position {}", entry.sequence, entry.position);
            if crash_line_count == Some(entry.sequence + 1) {
                eprintln!("crashing: run again without CRASH_AFTER_LINES to resume");
                std::process::exit(1);
            }
        }
        anyhow::Ok(())
    };
    tokio::try_join!(append_lines, print_positions).map(drop)
}
