//! The thread that writes the log.

use std::rc::Rc;

use nuvale_consensus::Input;
use nuvale_execution::{CommittedState, LogRecord};
use nuvale_flow::Timestamp;

use super::resources::Resources;
use crate::executor::{Queue, read_time, spawn_task};
use crate::protocol::get_encoded_length;
use crate::steps::Operation;

/// A write takes no more records once it has this length.
const TARGET_WRITE_BYTES: usize = 4 << 20;

enum Item {
    Record(LogRecord, Timestamp),
    /// Becomes durable after the records before it.
    Snapshot(Box<CommittedState>),
}

pub struct Log {
    resources: Rc<Resources>,
    items: Queue<Item>,
}

fn get_record_bytes(record: &LogRecord) -> usize {
    match record {
        LogRecord::Block(block) => get_encoded_length(&block.block) + block.get_batch_bytes(),
        LogRecord::Certificate(certificate) => get_encoded_length(certificate),
        LogRecord::LastVote(proof) => get_encoded_length(proof),
    }
}

impl Log {
    pub fn start(resources: Rc<Resources>) -> Rc<Self> {
        let log = Rc::new(Self { resources, items: Queue::default() });
        spawn_task(log.clone().write_records()).detach();
        log
    }

    pub fn append_record(&self, record: LogRecord) {
        self.items.push_item(Item::Record(record, read_time()));
    }

    /// Costs no time: it only bounds the simulation's memory and its replay.
    pub fn store_snapshot(&self, snapshot: CommittedState) {
        self.items.push_item(Item::Snapshot(Box::new(snapshot)));
    }

    /// S3: one synchronous write covers the records that were queued during the previous one.
    async fn write_records(self: Rc<Self>) {
        let Resources { host, cluster, .. } = &*self.resources;
        let (log_thread, mut record_count) = (self.resources.create_thread("log"), 0);
        loop {
            self.items.wait_until(None).await;
            let mut thread = log_thread.acquire_thread().await;
            let (items, bytes) = self.take_items();
            if bytes > 0 {
                thread.access_disk(bytes).await;
                thread.spend_time(0.0).await;
            }
            host.logged_bytes.update(|logged_bytes| logged_bytes + bytes as u64);
            for item in items {
                match item {
                    Item::Record(record, queued_at) => {
                        cluster.steps.record_operation(Operation::WriteLog, queued_at);
                        host.disk.borrow_mut().append_record(record);
                        record_count += 1;
                    }
                    Item::Snapshot(snapshot) => host.disk.borrow_mut().store_snapshot(*snapshot),
                }
            }
            self.resources.send_input(Input::LogDurable { record_count });
        }
    }

    fn take_items(&self) -> (Vec<Item>, usize) {
        let (mut items, mut bytes) = (Vec::new(), 0);
        while bytes < TARGET_WRITE_BYTES
            && let Some(item) = self.items.pop_item()
        {
            if let Item::Record(record, _) = &item {
                bytes += get_record_bytes(record);
            }
            items.push(item);
        }
        (items, bytes)
    }
}
