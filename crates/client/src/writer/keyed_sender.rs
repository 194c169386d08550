//! Signs and sends the entries of a keyed writer, once their keys have been looked up.

use std::sync::Arc;

use nuvale_flow::{QueuedEntry, Writer};
use nuvale_types::{MemberId, StreamKey};

use super::driver::Driver;
use super::inbox::Inbox;
use super::keyed_link::{KeyedCallback, KeyedLink};
use super::{StreamOptions, TaskHandle};
use crate::Client;
use crate::clock::read_time;

/// Dropping it ends its task once every entry has its outcome.
pub(crate) struct KeyedSender(Arc<Inbox>);

impl KeyedSender {
    /// The client's newest epoch must have keyed streams.
    pub fn start(
        client: &Client,
        member_id: MemberId,
        task: TaskHandle,
        callback: KeyedCallback,
    ) -> Self {
        let streams = client.cluster().get_committee().find_keyed_streams();
        let streams = streams.expect("the ledger has format version 3");
        let router = client.0.router.clone();
        let writer =
            Writer::for_keyed_streams(router, member_id, streams, rand::random(), read_time());
        let stream_id = writer.find_head_request().expect("a new writer has no head").stream_id;
        let options = StreamOptions::default();
        let inbox = Arc::new(Inbox::new(client, &options, task.clone()));
        let stream = StreamKey { member_id, stream_id };
        let mut driver =
            Driver::new(client.clone(), stream, writer, inbox.clone(), options, task.clone());
        driver.keyed_link = Some(KeyedLink::new(callback));
        task.start_task(driver);
        Self(inbox)
    }

    /// Returns false if the task has ended, so that they get no outcome.
    pub fn push_entries(&self, entries: Vec<QueuedEntry<u64>>) -> bool {
        self.0.push_keyed_entries(entries)
    }

    pub fn change_origin(&self) {
        self.0.request_origin_change();
    }
}

impl Drop for KeyedSender {
    fn drop(&mut self) {
        self.0.close();
    }
}
