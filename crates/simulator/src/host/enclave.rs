//! The enclave process: the production signer, with the write ordering of `nuvale_enclave::Enclave`.

use std::collections::VecDeque;

use nuvale_enclave::{
    ATTACHMENT_OVERHEAD_BYTES, Counter, RETAINED_ATTACHMENT_BYTES, Request, Response, Signer,
};
use nuvale_execution::{Attachment, Recovered};
use nuvale_types::LedgerId;

use crate::checker::ObservedPoll;
use crate::identity::Identity;

/// Numbers the writes of the counter, which complete in order.
pub(crate) type WriteIndex = u64;

fn get_stored_bytes(attachment: &Attachment) -> usize {
    borsh::object_length(attachment).expect("the blocks fit in memory") + ATTACHMENT_OVERHEAD_BYTES
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Attachments {
    retained: VecDeque<Attachment>,
    total_bytes: usize,
}

impl Attachments {
    fn push_attachment(&mut self, attachment: Attachment) {
        self.total_bytes += get_stored_bytes(&attachment);
        self.retained.push_back(attachment);
        while let Some(oldest) =
            self.retained.pop_front_if(|_| self.total_bytes > RETAINED_ATTACHMENT_BYTES)
        {
            self.total_bytes -= get_stored_bytes(&oldest);
        }
    }

    pub fn iter_retained(&self) -> impl DoubleEndedIterator<Item = &Attachment> {
        self.retained.iter()
    }

    pub fn restore_blocks(&self, recovered: &mut Recovered) {
        recovered.add_attached_blocks(&Vec::from(self.retained.clone()));
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Enclave {
    /// `None` while the process is down.
    signer: Option<Signer>,
    /// The durable counter. `None` if the file is missing.
    pub stored_counter: Option<Counter>,
    /// E8: the durable attachments that the enclave must retain, oldest first.
    pub attachments: Attachments,
    /// Counters that are written and not yet durable, oldest first.
    unsynced: Vec<(WriteIndex, Counter, Attachment)>,
    write_count: WriteIndex,
    pub poll: ObservedPoll,
}

impl Enclave {
    /// The enclave of a new key, which has a fresh counter (R2).
    pub fn new() -> Self {
        let stored_counter = Some(Counter::default());
        Self {
            signer: None,
            stored_counter,
            attachments: Attachments::default(),
            unsynced: Vec::new(),
            write_count: 0,
            poll: ObservedPoll::default(),
        }
    }

    pub fn is_running(&self) -> bool {
        self.signer.is_some()
    }

    pub fn has_lost_state(&self) -> bool {
        self.stored_counter.is_none_or(|counter| counter.has_lost_state)
    }

    pub fn start_process(&mut self, identity: &Identity, ledger_id: LedgerId) -> Counter {
        let signer =
            Signer::new(identity.enclave_key.clone(), ledger_id, true, self.stored_counter);
        *self.signer.insert(signer).counter()
    }

    /// `keeps_write` tells whether the oldest write in flight reaches the disk.
    pub fn stop_process(&mut self, keeps_write: bool) {
        if let Some(&(write_index, ..)) = self.unsynced.first().filter(|_| keeps_write) {
            self.sync_counter(write_index);
        }
        self.unsynced.clear();
        (self.signer, self.poll) = (None, ObservedPoll::default());
    }

    /// Returns the response, and the write that must be durable before the response leaves.
    pub fn handle_request(
        &mut self,
        request: &Request,
        mut attachment: Attachment,
    ) -> (Response, Option<WriteIndex>) {
        let signer = self.signer.as_mut().expect("only a running enclave receives requests");
        let response = signer.handle_request(request);
        let counter = *signer.counter();
        attachment.blocks.retain(|_| matches!(response, Response::Signed { .. }));
        let is_covered = self.stored_counter.is_some_and(|stored| match request {
            // E4: a proposal needs only its view on disk.
            Request::Propose(header) => (stored.epoch, stored.view) >= (header.epoch, header.view),
            _ => stored == counter && attachment.blocks.is_empty(),
        });
        if is_covered {
            return (response, None);
        }
        self.write_count += 1;
        self.unsynced.push((self.write_count, counter, attachment));
        (response, Some(self.write_count))
    }

    pub fn get_write_bytes(&self, write_index: WriteIndex) -> usize {
        let write = self.unsynced.iter().find(|(index, ..)| *index == write_index);
        write.map_or(0, |(.., attachment)| get_stored_bytes(attachment))
    }

    pub fn sync_counter(&mut self, write_index: WriteIndex) {
        for (_, counter, attachment) in
            self.unsynced.extract_if(.., |(index, ..)| *index <= write_index)
        {
            self.stored_counter = Some(counter);
            if !attachment.blocks.is_empty() {
                self.attachments.push_attachment(attachment);
            }
        }
    }
}
