//! The statement thread, which finds evidence in signed statements.

use std::rc::Rc;
use std::sync::Arc;

use nuvale_consensus::{CommittedBlocks, Input, StoreRequest, handle_store_request};
use nuvale_types::meter::measure_work;
use nuvale_types::{Block, Epoch, Height};

use super::ledger::Ledger;
use super::resources::Resources;
use crate::history::History;

/// One transaction writes about this much.
const TRANSACTION_BYTES: usize = 16 << 10;

/// The blocks up to one node's committed height.
struct Blocks<'history>(&'history History, Height);

impl CommittedBlocks for Blocks<'_> {
    fn find_block(&self, _epoch: Epoch, height: Height) -> Option<Arc<Block>> {
        self.0.find_block_without_batches(height).filter(|_| height <= self.1).cloned()
    }
}

/// The replica has at most one request in flight.
pub async fn answer_request(resources: Rc<Resources>, ledger: Rc<Ledger>, request: StoreRequest) {
    let (response, work) = measure_work(|| {
        let (history, mut disk) =
            (resources.cluster.history.borrow(), resources.host.disk.borrow_mut());
        handle_store_request(&mut disk.store, &Blocks(&history, ledger.get_height()), request)
    });
    let statement_thread = resources.create_thread("statements");
    let mut thread = statement_thread.acquire_thread().await;
    thread.defer_cost(resources.get_costs().get_work_ns(work));
    thread.access_disk(TRANSACTION_BYTES).await;
    resources.send_input(Input::StatementsStored(response));
}
