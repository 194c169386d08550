//! The envelopes of a workload's entries, and the members that follow their inboxes.

use std::fmt::Write;
use std::time::Duration;

use nuvale_api::turn_pacer::record_request;
use nuvale_client::{Client, CommittedEntry, Envelope, Error, MemberId, Position, Receipt};
use rand::RngExt;

use super::recorder::SharedRecorder;
use super::worker::RunContext;
use crate::history::{Fingerprint, InboxPage, Lookup, Record};
use crate::workload::{Distribution, Envelopes};

const RETRY_DELAY: Duration = Duration::from_millis(100);
const LABEL_BYTES: usize = 36;

#[derive(Clone)]
pub struct EnvelopeGenerator {
    pub fields: Envelopes,
    member_ids: std::sync::Arc<[MemberId]>,
    distribution: Distribution,
}

impl EnvelopeGenerator {
    pub fn new(context: &RunContext<'_>) -> Self {
        let (workload, committee) = (context.workload, context.cluster.get_committee());
        let members = committee.configuration().members.iter().take(workload.member_count as usize);
        Self {
            fields: workload.envelopes,
            member_ids: members.map(|member| member.id).collect(),
            distribution: workload.member_skew.distribution,
        }
    }

    /// The key and the reference have the length of a UUID. The reference ends with `scheduled_ns`.
    pub fn build_envelope(&self, counter: u64, scheduled_ns: u64) -> Envelope {
        let draw_recipient = || {
            let (count, fraction) = (self.member_ids.len() as f64, rand::rng().random::<f64>());
            let index = match self.distribution {
                Distribution::Uniform => count * fraction,
                // Close to Zipf's law with exponent 1.
                Distribution::Zipf => (count + 1.0).powf(fraction) - 1.0,
            };
            self.member_ids[(index as usize).min(self.member_ids.len() - 1)]
        };
        let format_label = || {
            let mut label = String::with_capacity(LABEL_BYTES);
            write!(label, "{counter:016x}-{scheduled_ns:019}")
                .expect("a String accepts every write");
            label
        };
        Envelope {
            recipients: self.fields.recipient.then(draw_recipient).into_iter().collect(),
            idempotency_key: self.fields.idempotency_key.then(format_label),
            reference: self.fields.reference.then(format_label),
        }
    }
}

fn parse_scheduled_ns(receipt: &Receipt) -> Option<u64> {
    receipt.entry.get_envelope()?.reference?.split_once('-')?.1.parse().ok()
}

/// Searches for the reference of `entry`, which is acknowledged.
pub async fn look_up_entry(client: Client, entry: CommittedEntry, recorder: SharedRecorder) {
    let Some(reference) = entry.split_payload().0.and_then(|it| it.reference) else { return };
    let mut reader = client.find_by_reference(reference, Default::default());
    let mut lookup = Lookup { position: entry.position.0, found_positions: Vec::new() };
    loop {
        match reader.next_page(u64::MAX).await {
            Ok(page) if page.is_empty() => break,
            Ok(page) => lookup.found_positions.extend(page.iter().map(|it| it.position.0)),
            Err(error) => return recorder.lock().record_failed_read(&error),
        }
    }
    recorder.lock().push_record(Record::Lookup(lookup));
}

/// Follows the inbox from the client's checkpoint, until the client sees a fork or the task is dropped.
pub async fn follow_inbox(client: Client, member_id: MemberId, recorder: SharedRecorder) {
    let mut from_position = client.get_highest_checkpoint().size;
    let mut reader = client.follow_inbox(member_id, Position(from_position), Default::default());
    loop {
        let receipts = match reader.next_page(u64::MAX).await {
            Ok(receipts) => receipts,
            Err(error) => {
                recorder.lock().record_failed_read(&error);
                if matches!(error, Error::Fork(_)) {
                    return;
                }
                tokio::time::sleep(RETRY_DELAY).await;
                continue;
            }
        };
        record_request(member_id.0 as usize);
        let mut recorder = recorder.lock();
        let (now_ns, mut fingerprint) = (recorder.clock.get_time_ns(), Fingerprint::default());
        for receipt in &receipts {
            // The SDK has verified the content at this position, and the salt is as random as its hash.
            fingerprint.add_salt(receipt.position.0, &receipt.entry.salt);
            if let Some(scheduled_ns) = parse_scheduled_ns(receipt) {
                recorder
                    .observed
                    .inbox_deliveries
                    .record_ns(now_ns.saturating_sub(scheduled_ns), 1);
            }
        }
        let end_position = receipts.last().map_or(from_position, |it| it.position.0 + 1);
        recorder.push_record(Record::Inbox(InboxPage {
            member_id,
            from_position,
            end_position,
            fingerprint,
        }));
        from_position = end_position;
    }
}
