//! The statement thread: compares and stores signed statements, off the commit path (P5).

use std::ops::Range;
use std::sync::Arc;

use crossbeam_channel::Receiver;
use nuvale_consensus::{
    CommittedBlocks, Input, KeyValue, OrderedMap, StoreRequest, handle_store_request,
    load_statement_store,
};
use nuvale_storage::{Ledger, StatementFile, StatementTable};
use nuvale_types::{Block, Epoch, Header, Height};

use crate::events::EventSender;

pub struct StatementWriter {
    pub file: StatementFile,
    pub ledger: Arc<Ledger>,
    pub events: EventSender,
}

impl StatementWriter {
    /// Queues the replica's first input, so it must precede every peer connection.
    pub fn load_statement_store(&mut self) -> anyhow::Result<()> {
        let epochs = self.ledger.get_epochs();
        let response =
            self.file.run_transaction(|table| load_statement_store(&mut Store(table), &epochs))?;
        self.events.send_input(Input::StatementsStored(response));
        Ok(())
    }

    /// The replica has at most one request in flight.
    pub fn run(mut self, requests: &Receiver<StoreRequest>) -> anyhow::Result<()> {
        for request in requests {
            let response = self.ledger.space().retry_write(|| {
                self.file.run_transaction(|table| {
                    handle_store_request(&mut Store(table), &Blocks(&self.ledger), request.clone())
                })
            })?;
            self.events.send_input(Input::StatementsStored(response));
        }
        Ok(())
    }
}

struct Store<'table>(&'table mut StatementTable);

impl OrderedMap for Store<'_> {
    fn get_value(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get_value(key)
    }

    fn set_value(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.0.set_value(key, value)
    }

    fn find_first(&self, keys: Range<&[u8]>) -> Option<KeyValue> {
        self.0.find_first(keys)
    }

    fn find_last(&self, keys: Range<&[u8]>) -> Option<KeyValue> {
        self.0.find_last(keys)
    }
}

struct Blocks<'ledger>(&'ledger Ledger);

impl CommittedBlocks for Blocks<'_> {
    fn find_block(&self, epoch: Epoch, height: Height) -> Option<Arc<Block>> {
        let stored = self.0.read_limited_blocks(epoch, height, 1, 0).ok()?.blocks.pop()?;
        Some(stored.block).filter(|block| block.header.height == height)
    }

    /// A statement on a block whose header is unreadable or damaged is shared, so peers compare it.
    fn find_header(&self, epoch: Epoch, height: Height) -> Option<Header> {
        self.0.read_header(epoch, height).ok()?
    }
}
