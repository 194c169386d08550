//! The thread that writes the security log, and the one that reloads the blocked keys.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant, SystemTime};

use nuvale_storage::Ledger;
use nuvale_types::{ClientRole, Digest, Epoch, EpochProof};
use serde_json::{Value, json};

use super::key_holders::KeyHolder;
use super::log_file::LogFiles;
use super::recorder::{Subject, Summary};
use super::{BlockedKeys, KeyHolders, SecurityRecorder, read_blocked_keys};

const DEFAULT_MAX_BYTES: u64 = 256 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long a node that stops waits for its last records.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

pub struct SecurityLogWriter {
    pub directory: PathBuf,
    pub max_bytes: Option<NonZeroU64>,
    pub blocked_key_file: PathBuf,
    pub ledger: Arc<Ledger>,
    pub recorder: Arc<SecurityRecorder>,
    pub key_holders: Arc<KeyHolders>,
    pub blocked_keys: Arc<BlockedKeys>,
}

/// Dropping it writes the remaining records and ends the threads.
pub struct WriterHandle {
    messages: mpsc::Sender<Message>,
    _watcher: mpsc::Sender<()>,
}

enum Message {
    KeyChange(Digest, bool),
    /// The writer drops the sender once it has ended.
    Stop(mpsc::Sender<()>),
}

impl Drop for WriterHandle {
    fn drop(&mut self) {
        let (sender, completion) = mpsc::channel();
        self.messages.send(Message::Stop(sender)).ok();
        completion.recv_timeout(FLUSH_TIMEOUT).ok();
    }
}

impl SecurityLogWriter {
    /// Fails if the file of blocked keys is invalid. A later mistake in it keeps the keys that were loaded.
    pub fn start(self) -> anyhow::Result<WriterHandle> {
        let ((messages, inbox), (watcher, stop)) = (mpsc::channel(), mpsc::channel());
        let (path, blocked_keys, changes) =
            (self.blocked_key_file.clone(), self.blocked_keys.clone(), messages.clone());
        let reload_keys = move || {
            for (key, is_blocked) in blocked_keys.replace_keys(read_blocked_keys(&path)?) {
                changes.send(Message::KeyChange(key, is_blocked)).ok();
            }
            anyhow::Ok(())
        };
        reload_keys()?;
        // Apart from the writer, so that a hung data disk delays no block.
        std::thread::Builder::new().name("blocked-keys".into()).spawn(move || {
            let mut has_failed = false;
            while stop.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let result = reload_keys();
                if !std::mem::replace(&mut has_failed, result.is_err())
                    && let Err(error) = result
                {
                    tracing::error!("{error:#}");
                }
            }
        })?;
        std::thread::Builder::new()
            .name("security-log".into())
            .spawn(move || self.write_records(&inbox))?;
        Ok(WriterHandle { messages, _watcher: watcher })
    }

    fn write_records(&self, inbox: &mpsc::Receiver<Message>) {
        let files = LogFiles::new(
            self.directory.clone(),
            self.max_bytes.map_or(DEFAULT_MAX_BYTES, u64::from),
        );
        let mut logged_epoch = self.ledger.get_epochs().current().epoch();
        let mut records = vec![
            json!({ "time": format_time(SystemTime::now()), "event": "started", "epoch": logged_epoch }),
        ];
        let mut has_failed = false;
        loop {
            let mut stop = None;
            for message in inbox.recv_timeout(POLL_INTERVAL).into_iter().chain(inbox.try_iter()) {
                match message {
                    Message::KeyChange(key, is_blocked) => {
                        let event = if is_blocked { "key_blocked" } else { "key_unblocked" };
                        let record =
                            json!({ "time": format_time(SystemTime::now()), "event": event });
                        records.push(self.add_key_fields(record, Some(key.0)));
                    }
                    Message::Stop(sender) => stop = Some(sender),
                }
            }
            records.extend(self.list_new_epochs(&mut logged_epoch));
            let summaries = self.recorder.take_records(Instant::now(), stop.is_some());
            records.extend(
                summaries
                    .into_iter()
                    .map(|(subject, summary)| self.format_summary(&subject, summary)),
            );
            if !records.is_empty() {
                let lines = String::from_iter(records.iter().map(|record| format!("{record}\n")));
                let result = files.append_lines(lines.as_bytes());
                self.recorder.dropped_records.inc_by(if result.is_err() {
                    records.len() as u64
                } else {
                    0
                });
                if !std::mem::replace(&mut has_failed, result.is_err())
                    && let Err(error) = result
                {
                    tracing::warn!(%error, directory = ?files.directory, "cannot write the security log");
                }
                records.clear();
            }
            if stop.is_some() {
                return;
            }
        }
    }

    fn list_new_epochs(&self, logged_epoch: &mut Epoch) -> Vec<Value> {
        let epochs = self.ledger.get_epochs();
        let previous_epoch = std::mem::replace(logged_epoch, epochs.current().epoch());
        let format_proof = |proof: &Arc<EpochProof>| {
            let (change, signatures) = (&proof.record.change, &proof.record.signatures);
            json!({
                "time": format_time(SystemTime::now()),
                "event": if proof.certificate.header.is_recovery() { "recovery_started_epoch" } else { "epoch_started" },
                "epoch": change.epoch,
                "configuration_digest": change.configuration.compute_digest(),
                "operator_ids": Vec::from_iter(signatures.iter().map(|it| it.operator_id)),
            })
        };
        epochs.get_proofs_after(previous_epoch).iter().map(format_proof).collect()
    }

    fn format_summary(&self, subject: &Subject, summary: Summary) -> Value {
        let mut record = json!({
            "time": format_time(summary.first_time),
            "last_time": format_time(summary.last_time),
            "count": summary.count,
            "address": subject.address,
        });
        for fields in [json!(subject.event), json!(summary.range)] {
            if let (Value::Object(record), Value::Object(fields)) = (&mut record, fields) {
                record.extend(fields);
            }
        }
        self.add_key_fields(record, subject.key)
    }

    fn add_key_fields(&self, mut record: Value, key: Option<[u8; 32]>) -> Value {
        let holder = key.and_then(|key| self.key_holders.find_holder(&key));
        record["key"] = json!(key.map(Digest));
        record["party"] = json!(holder.map(|holder| holder.to_string()));
        if let Some(KeyHolder::Client(ClientRole::Member(member_id))) = holder
            && let Some(name) = self.ledger.get_epochs().find_member_name(member_id)
        {
            record["name"] = json!(name);
        }
        record
    }
}

fn format_time(time: SystemTime) -> String {
    humantime::format_rfc3339_millis(time.max(SystemTime::UNIX_EPOCH)).to_string()
}
