//! Prints the pages of a reader of receipts.

use std::pin::pin;

use nuvale_client::Error;
use nuvale_types::Receipt;

use crate::output::{start_progress_counter, wait_until_stdout_closes};
use crate::proof_printer::print_receipts;
use crate::session::Session;

/// Calls `read_page` with the most receipts to return, until its result is empty. Returns their number.
pub async fn print_receipt_pages(
    session: &mut Session,
    max_count: Option<u64>,
    read_page: impl AsyncFnMut(u64) -> Result<Vec<Receipt>, Error>,
) -> anyhow::Result<u64> {
    print_pages_with(session, max_count, read_page, |page| print_receipts(page, Receipt::clone))
        .await
}

/// Like [`print_receipt_pages`], and calls `print_page` with each page.
pub async fn print_pages_with(
    session: &mut Session,
    max_count: Option<u64>,
    mut read_page: impl AsyncFnMut(u64) -> Result<Vec<Receipt>, Error>,
    print_page: impl Fn(&[Receipt]) -> anyhow::Result<()>,
) -> anyhow::Result<u64> {
    let (progress, mut closed_stdout) =
        (start_progress_counter("receipts listed"), pin!(wait_until_stdout_closes()));
    let mut printed_count = 0;
    loop {
        let receipts = tokio::select! {
            biased;
            () = &mut closed_stdout => Vec::new(),
            page = read_page(max_count.unwrap_or(u64::MAX) - printed_count) => page?,
        };
        if receipts.is_empty() {
            return Ok(printed_count);
        }
        session.save_checkpoint().await?;
        print_page(&receipts)?;
        progress.inc(receipts.len() as u64);
        printed_count += receipts.len() as u64;
    }
}
