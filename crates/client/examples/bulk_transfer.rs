//! Appends, reads and verifies many entries in bounded memory.
//!
//! ```text
//! bulk_transfer append CLUSTER_FILE KEY_FILE < LINES > RECEIPTS
//! bulk_transfer read CLUSTER_FILE KEY_FILE FROM_POSITION COUNT > LINES
//! bulk_transfer verify CLUSTER_FILE < RECEIPTS
//! ```

use std::io::{self, BufWriter, Write};

use anyhow::bail;
use nuvale_client::{
    Bytes, Client, ClientOptions, Cluster, CommittedEntry, EpochChain, LineError, LineReader,
    MAX_DOCUMENT_BYTES, Position, StreamId, StreamOptions, format_receipts_in_parallel,
    read_key_file, verify_lines,
};

const BUFFER_BYTES: usize = 1 << 20;
const BATCH_BYTES: usize = 4 << 20;

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let mut output = BufWriter::with_capacity(BUFFER_BYTES, io::stdout().lock());
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["append", cluster_file, key_file] => {
            append_lines(&open_client(cluster_file, key_file)?, &mut output).await?;
        }
        ["read", cluster_file, key_file, from, count] => {
            let client = open_client(cluster_file, key_file)?;
            print_payloads(&client, from.parse()?, count.parse()?, &mut output).await?;
        }
        ["verify", cluster_file] => writeln!(output, "{}", verify_receipts(cluster_file)?)?,
        _ => bail!("usage: see the first lines of bulk_transfer.rs"),
    }
    Ok(output.flush()?)
}

fn open_client(cluster_file: &str, key_file: &str) -> anyhow::Result<Client> {
    Ok(Client::new(
        Cluster::open(cluster_file)?,
        read_key_file(key_file)?,
        ClientOptions::default(),
    ))
}

/// Splits the lines of stdin into batches of about [`BATCH_BYTES`].
fn read_batches() -> impl Iterator<Item = Result<Vec<Bytes>, LineError>> {
    let mut lines = LineReader::new(io::stdin(), MAX_DOCUMENT_BYTES);
    let mut read_batch = move || {
        let (mut batch, mut byte_count) = (Vec::new(), 0);
        while byte_count < BATCH_BYTES
            && let Some(line) = lines.next().transpose()?
        {
            byte_count += size_of::<Bytes>() + line.content.len();
            batch.push(line.content);
        }
        Ok((!batch.is_empty()).then_some(batch))
    };
    std::iter::from_fn(move || read_batch().transpose())
}

async fn append_lines(client: &Client, output: &mut impl Write) -> anyhow::Result<()> {
    let writer = client.open_stream(StreamId(0), StreamOptions::default()).await?;
    for batch in read_batches() {
        let (mut entries, mut result) = (Vec::new(), Ok(()));
        for pending in writer.append_many(batch?) {
            // Every committed entry gets its receipt, also after a failure.
            result = result.and(pending.await.map(|entry| entries.push(entry)));
        }
        for text in format_receipts_in_parallel(&entries, CommittedEntry::build_receipt)? {
            output.write_all(&text)?;
        }
        result?;
    }
    Ok(())
}

async fn print_payloads(
    client: &Client,
    from: Position,
    count: u64,
    output: &mut impl Write,
) -> anyhow::Result<()> {
    let mut reader = client.read_range(from, count, from.0.saturating_add(count));
    while let Some(page) = reader.next_page().await? {
        for entry in page.leaves.into_iter().filter_map(|leaf| leaf.entry) {
            output.write_all(&entry.payload)?;
            writeln!(output)?;
        }
    }
    Ok(())
}

/// Returns the number of receipts, or the error of the first invalid one.
fn verify_receipts(cluster_file: &str) -> anyhow::Result<usize> {
    let mut epochs = EpochChain::clone(&Cluster::open(cluster_file)?.get_epochs());
    let mut receipt_count = 0;
    for batch in read_batches() {
        for result in verify_lines(&mut epochs, &batch?) {
            result?;
            receipt_count += 1;
        }
    }
    Ok(receipt_count)
}
