//! `nuvale read`.

use std::pin::pin;

use nuvale_client::{CheckpointLine, Page, Reader, format_leaves};
use nuvale_types::{Digest, Position, VerifiedCertificate};

use crate::options::ClientOptions;
use crate::output::{
    enlarge_stdout_pipe, is_stdout_closed, print_in_parallel, print_json, start_progress_counter,
    wait_until_stdout_closes,
};
use crate::runtime::{exit_on_repeated_signal, listen_for_shutdown};
use crate::session::Session;
use crate::time_options::TimeOptions;

/// Read verified entries by position
#[derive(clap::Args)]
#[command(after_help = "\
Prints one entry per line of JSON, then the checkpoint that contains them with its certificate.
`nuvale verify` checks that output offline.
A member sees its own payloads and the leaf hashes of other entries. An auditor sees everything.

Examples:
  nuvale read --from 1000 --count 10
  nuvale read --key ledger/auditor.key --follow")]
pub struct Arguments {
    /// The first position
    #[arg(long, value_name = "P", default_value = "0")]
    from: Position,
    /// The most entries to print [default: all]
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    /// Accept only a ledger of at least N entries, and wait for it until the timeout
    #[arg(long, value_name = "N", default_value_t = 0)]
    min_size: u64,
    /// Print a checkpoint line after each page, so that the output verifies even if the process is killed
    #[arg(long)]
    page_checkpoints: bool,
    /// Wait for new entries, until --count is reached, the range of --until is complete, or SIGINT or SIGTERM arrives
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    times: TimeOptions,
    #[command(flatten)]
    client: ClientOptions,
}

/// The proof of all leaves that are printed so far.
struct PrintedRange {
    certificate: VerifiedCertificate,
    /// The hashes of the range proof before the first leaf, and after the last.
    left_hashes: Vec<Digest>,
    right_hashes: Vec<Digest>,
    end: u64,
}

impl PrintedRange {
    fn extend(earlier: Option<Self>, page: Page) -> Self {
        let start = page.leaves.first().map_or(0, |leaf| leaf.position.0);
        let mut left_hashes = page.range_proof.hashes;
        let right_hashes = left_hashes.split_off(start.count_ones() as usize);
        Self {
            certificate: page.certificate,
            left_hashes: earlier.map_or(left_hashes, |earlier| earlier.left_hashes),
            right_hashes,
            end: start + page.leaves.len() as u64,
        }
    }

    fn print_checkpoint(self) -> anyhow::Result<()> {
        print_json(&CheckpointLine::new(
            &self.certificate,
            &[self.left_hashes, self.right_hashes].concat(),
        ))
    }
}

/// Prints pages, and the checkpoint lines that prove them.
struct PagePrinter {
    has_page_checkpoints: bool,
    has_printed_page: bool,
    /// Of the leaves after the last checkpoint line.
    range: Option<PrintedRange>,
}

impl PagePrinter {
    fn print_page(&mut self, page: Page) -> anyhow::Result<()> {
        // Where block times have decreased, a time range has several runs of positions.
        let start = page.leaves.first().map(|leaf| leaf.position.0);
        if self.range.as_ref().is_some_and(|range| Some(range.end) != start) {
            self.print_checkpoint()?;
        }
        // After a failed write, no checkpoint line matches the output.
        let earlier = self.range.take();
        print_in_parallel(&page.leaves, format_leaves)?;
        self.range = Some(PrintedRange::extend(earlier, page));
        if self.has_page_checkpoints { self.print_checkpoint() } else { Ok(()) }
    }

    fn print_checkpoint(&mut self) -> anyhow::Result<()> {
        self.range.take().map_or(Ok(()), PrintedRange::print_checkpoint)
    }

    async fn print_pages(
        &mut self,
        session: &mut Session,
        reader: &mut Reader,
        shutdown: impl Future<Output = ()>,
    ) -> anyhow::Result<()> {
        let progress = start_progress_counter("entries read");
        let mut shutdown = pin!(shutdown);
        let mut closed_stdout = pin!(wait_until_stdout_closes());
        while !is_stdout_closed() {
            let page = tokio::select! {
                biased;
                () = &mut shutdown => None,
                () = &mut closed_stdout => None,
                page = reader.next_page() => page?,
            };
            let Some(page) = page else { break };
            session.save_checkpoint().await?;
            progress.inc(page.leaves.len() as u64);
            self.print_page(page)?;
            self.has_printed_page = true;
        }
        Ok(())
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { from, count, min_size, page_checkpoints, follow, times, client } = arguments;
    let (count, times) = (count.unwrap_or(u64::MAX), times.get_range_to_follow(follow)?);
    enlarge_stdout_pipe();
    let mut session = Session::open(&client).await?;
    let mut printer = PagePrinter {
        has_page_checkpoints: page_checkpoints,
        has_printed_page: false,
        range: None,
    };
    if !follow {
        let mut reader = session.client.read_range(from, count, min_size).restrict_to_times(times);
        // A failed read prints no last checkpoint, which would make it look complete.
        printer.print_pages(&mut session, &mut reader, std::future::pending()).await?;
        // A read to the end stops at the first page's checkpoint, although the ledger keeps growing.
        if let Some((range, first)) = printer.range.as_mut().zip(reader.first_certificate())
            && first.checkpoint().size == range.end
        {
            (range.certificate, range.right_hashes) = (first.clone(), Vec::new());
        }
        return printer.print_checkpoint();
    }
    let mut shutdown = pin!(listen_for_shutdown()?);
    exit_on_repeated_signal()?;
    // Its checkpoint is the output if no entry arrives.
    let empty_page = tokio::select! {
        biased;
        page = session.client.read(from, 0, min_size) => page?,
        () = &mut shutdown => return Ok(()),
    };
    session.save_checkpoint().await?;
    let mut reader = session.client.follow(from, count, min_size).restrict_to_times(times);
    let result = printer.print_pages(&mut session, &mut reader, shutdown).await;
    if result.is_ok() && !printer.has_printed_page {
        printer.print_page(empty_page)?;
    }
    // A follower claims no end, so its leaves get their proof after a failure too.
    result.and(printer.print_checkpoint())
}
