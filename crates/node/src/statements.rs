//! The statement thread: compares and stores signed statements, off the commit path (P5).

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver;
use nuvale_consensus::{
    CommittedBlocks, Input, KeyValue, OrderedMap, StoreRequest, handle_store_request,
    load_statement_store,
};
use nuvale_storage::{Ledger, StatementFile, StatementTable, install_statement_panic_hook};
use nuvale_types::{Block, Epoch, Header, Height};

use crate::events::EventSender;
use crate::health::CallTimer;

/// A faulty peer chooses the blocks that a request reads, and an unreachable archive makes each read
/// wait for a timeout.
const MAX_FAILED_READ_TIME: Duration = Duration::from_secs(1);

pub struct StatementWriter {
    pub file: StatementFile,
    pub ledger: Arc<Ledger>,
    pub events: EventSender,
    /// Runs while the thread waits for the store's files. A faulty peer chooses how long the rest of a request takes.
    pub call_timer: CallTimer,
}

impl StatementWriter {
    /// Queues the replica's first input, so it must precede every peer connection.
    pub fn load_statement_store(&mut self) -> anyhow::Result<()> {
        install_statement_panic_hook();
        let epochs = self.ledger.get_epochs();
        let response = self.file.run_read_transaction(|table| {
            load_statement_store(&mut Store { table, call_timer: &self.call_timer }, &epochs)
        })?;
        self.events.send_input(Input::StatementsStored(response));
        Ok(())
    }

    /// The replica has at most one request in flight.
    pub fn run(mut self, requests: &Receiver<StoreRequest>) -> anyhow::Result<()> {
        for request in requests {
            let blocks = Blocks { ledger: &self.ledger, failed_read_time: Cell::default() };
            let call_timer = &self.call_timer;
            let response = self.ledger.space().retry_write(|| {
                call_timer.run_call(|| {
                    self.file.run_transaction(|table| {
                        let mut store = Store { table, call_timer };
                        call_timer.run_untimed(|| {
                            handle_store_request(&mut store, &blocks, request.clone())
                        })
                    })
                })
            })?;
            self.events.send_input(Input::StatementsStored(response));
        }
        Ok(())
    }
}

struct Store<'table> {
    table: &'table mut StatementTable,
    call_timer: &'table CallTimer,
}

impl OrderedMap for Store<'_> {
    fn get_value(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.call_timer.run_call(|| self.table.get_value(key))
    }

    fn set_value(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.call_timer.run_call(|| self.table.set_value(key, value))
    }

    fn find_first(&self, keys: Range<&[u8]>) -> Option<KeyValue> {
        self.call_timer.run_call(|| self.table.find_first(keys))
    }

    fn find_last(&self, keys: Range<&[u8]>) -> Option<KeyValue> {
        self.call_timer.run_call(|| self.table.find_last(keys))
    }
}

/// The ledger, for one request.
struct Blocks<'ledger> {
    ledger: &'ledger Ledger,
    failed_read_time: Cell<Duration>,
}

impl Blocks<'_> {
    /// Reads nothing more once failed reads have taken `MAX_FAILED_READ_TIME`.
    fn try_read<T, E>(&self, read: impl FnOnce(&Ledger) -> Result<T, E>) -> Option<T> {
        if self.failed_read_time.get() >= MAX_FAILED_READ_TIME {
            return None;
        }
        let started_at = Instant::now();
        let record_failure = |_| self.failed_read_time.update(|time| time + started_at.elapsed());
        read(self.ledger).map_err(record_failure).ok()
    }
}

impl CommittedBlocks for Blocks<'_> {
    fn find_block(&self, epoch: Epoch, height: Height) -> Option<Arc<Block>> {
        let stored = self
            .try_read(|ledger| ledger.read_limited_blocks(epoch, height, 1, 0))?
            .blocks
            .pop()?;
        Some(stored.block).filter(|block| block.header.height == height)
    }

    /// A statement on a block whose header is unreadable or damaged is shared, so peers compare it.
    fn find_header(&self, epoch: Epoch, height: Height) -> Option<Header> {
        self.try_read(|ledger| ledger.read_header(epoch, height))?
    }
}
