//! Collects security events in bounded memory, and merges repeated ones.
//!
//! Each key has its own quota of subjects, and all who have proved no listed key share one. A flood therefore
//! displaces no other party's record. A use of a key keeps its address, and is never refused for the log's sake:
//! the key's read-only TLS files would suffice to cause that refusal.

use std::borrow::Cow;
use std::net::IpAddr;
use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};

use foldhash::HashMap;
use nuvale_types::{MemberId, PublicKey};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;
use serde::Serialize;

const MAX_SUBJECTS_PER_KEY: usize = 32;
/// A key with more subjects has them all written and forgotten, so their repeats are merged anew.
const MAX_RETAINED_SUBJECTS: usize = 16_384;
/// Only a writer that is stalled lets a key reach this. Its further records count as dropped.
const MAX_PENDING_SUBJECTS: usize = 2 * MAX_RETAINED_SUBJECTS;
const MAX_UNPROVED_SUBJECTS: usize = 16;
const MAX_REASON_CHARACTERS: usize = 200;
/// A subject is written at once. The interval between its further records doubles up to the maximum.
const MIN_RECORD_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RECORD_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub struct Source {
    pub key: PublicKey,
    pub address: Option<IpAddr>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    Connected {
        port: &'static str,
    },
    /// The other side may only have claimed its key.
    HandshakeRefused {
        port: &'static str,
        reason: &'static str,
    },
    Read {
        method: &'static str,
        #[serde(skip_serializing_if = "Option::is_none")]
        member_id: Option<MemberId>,
    },
    Refused {
        reason: Cow<'static, str>,
    },
    OperatorAction {
        action: &'static str,
        detail: String,
    },
}

impl Event {
    pub fn from_refusal(reason: &str) -> Self {
        Self::Refused { reason: truncate_text(reason).into() }
    }

    pub fn from_action(action: &'static str, detail: &str) -> Self {
        Self::OperatorAction { action, detail: truncate_text(detail) }
    }

    /// What remains of a subject above its quota. Only the program chooses these values.
    fn remove_details(self) -> Self {
        match self {
            Self::Read { method, .. } => Self::Read { method, member_id: None },
            Self::Refused { .. } => Self::Refused { reason: "several".into() },
            Self::OperatorAction { action, .. } => Self::from_action(action, "several"),
            event => event,
        }
    }
}

fn truncate_text(text: &str) -> String {
    text.chars().take(MAX_REASON_CHARACTERS).collect()
}

/// The positions that responses have covered, and how many entries they had with their payloads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ReadRange {
    from_position: u64,
    until_position: u64,
    entry_count: u64,
}

impl ReadRange {
    pub fn new(positions: Range<u64>, entry_count: u64) -> Self {
        Self { from_position: positions.start, until_position: positions.end, entry_count }
    }

    fn merge(self, other: Self) -> Self {
        let positions = self.from_position.min(other.from_position)
            ..self.until_position.max(other.until_position);
        Self::new(positions, self.entry_count + other.entry_count)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Subject {
    pub key: Option<[u8; 32]>,
    pub address: Option<IpAddr>,
    pub event: Event,
}

/// The occurrences of a subject since its last record.
#[derive(Clone, Copy, Debug)]
pub(super) struct Summary {
    pub first_time: SystemTime,
    pub last_time: SystemTime,
    pub count: u64,
    pub range: Option<ReadRange>,
}

#[derive(Default)]
struct Activity {
    summary: Option<Summary>,
    written_at: Option<Instant>,
    interval: Duration,
}

type SubjectsByProvedKey = HashMap<Option<[u8; 32]>, HashMap<Subject, Activity>>;

pub struct SecurityRecorder {
    subjects: Mutex<SubjectsByProvedKey>,
    refused_handshakes: Counter,
    refused_calls: Counter,
    pub(super) dropped_records: Counter,
}

impl SecurityRecorder {
    pub fn new(registry: &mut Registry) -> Self {
        let (refusals, dropped_records) =
            (Family::<[(&str, &str); 1], Counter>::default(), Counter::default());
        registry.register(
            "security_refusals",
            "Handshakes with a key that is not listed, and calls that their key may not make",
            refusals.clone(),
        );
        registry.register(
            "security_log_dropped_records",
            "Records that could not be written to the security log",
            dropped_records.clone(),
        );
        Self {
            subjects: Mutex::default(),
            refused_handshakes: refusals.get_or_create_owned(&[("kind", "handshake")]),
            refused_calls: refusals.get_or_create_owned(&[("kind", "call")]),
            dropped_records,
        }
    }

    pub fn record_event(&self, source: &Source, event: Event) {
        self.record_read(source, event, None);
    }

    pub fn record_read(&self, source: &Source, event: Event, range: Option<ReadRange>) {
        let key = Some(*source.key.as_bytes());
        let (proved_key, max_count) = match event {
            Event::HandshakeRefused { .. } => (None, MAX_UNPROVED_SUBJECTS),
            _ => (key, MAX_SUBJECTS_PER_KEY),
        };
        match event {
            Event::HandshakeRefused { .. } => _ = self.refused_handshakes.inc(),
            Event::Refused { .. } => _ = self.refused_calls.inc(),
            _ => {}
        }
        let mut subject =
            Subject { key, address: source.address.map(|it| it.to_canonical()), event };
        let (now, mut all_subjects) = (SystemTime::now(), self.subjects.lock());
        let subjects = all_subjects.entry(proved_key).or_default();
        let mut interval = Duration::ZERO;
        if subjects.len() >= max_count && !subjects.contains_key(&subject) {
            // A refusal is no use of the key.
            let is_use =
                !matches!(subject.event, Event::Refused { .. } | Event::HandshakeRefused { .. });
            let address = subject.address.filter(|_| is_use);
            subject = Subject { key: proved_key, address, event: subject.event.remove_details() };
            interval = if is_use { MAX_RECORD_INTERVAL } else { interval };
            if is_use && subjects.len() >= MAX_PENDING_SUBJECTS && !subjects.contains_key(&subject)
            {
                self.dropped_records.inc();
                subject.address = None;
            }
        }
        let empty = Summary { first_time: now, last_time: now, count: 0, range: None };
        let activity =
            subjects.entry(subject).or_insert(Activity { interval, ..Default::default() });
        let summary = activity.summary.get_or_insert(empty);
        (summary.last_time, summary.count) = (now, summary.count + 1);
        summary.range = summary.range.into_iter().chain(range).reduce(ReadRange::merge);
    }

    /// Takes the summaries that are due at `now`, or all if `is_final`, and forgets idle subjects.
    pub(super) fn take_records(&self, now: Instant, is_final: bool) -> Vec<(Subject, Summary)> {
        let mut records = Vec::new();
        self.subjects.lock().retain(|_, subjects| {
            let is_full = subjects.len() > MAX_RETAINED_SUBJECTS;
            subjects.retain(|subject, activity| {
                let elapsed = activity.written_at.map_or(Duration::MAX, |time| now - time);
                if (is_final || is_full || elapsed >= activity.interval)
                    && let Some(summary) = activity.summary.take()
                {
                    records.push((subject.clone(), summary));
                    activity.written_at = Some(now);
                    activity.interval =
                        (2 * activity.interval).clamp(MIN_RECORD_INTERVAL, MAX_RECORD_INTERVAL);
                    return true;
                }
                elapsed < MAX_RECORD_INTERVAL
            });
            !is_full && !subjects.is_empty()
        });
        records.sort_by_key(|(_, summary)| summary.first_time);
        records
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use nuvale_types::fixtures::derive_member_key;

    use super::*;

    fn build_source(member_id: u32, address: u32) -> Source {
        let key = derive_member_key(MemberId(member_id)).public_key();
        Source { key, address: Some(IpAddr::from(address.to_be_bytes())) }
    }

    #[test]
    fn a_flood_writes_few_records_and_hides_no_other_key() {
        let (recorder, start) = (SecurityRecorder::new(&mut Registry::default()), Instant::now());
        let (flooder, reader) = (build_source(0, 0), build_source(1, 7));
        let mut records = Vec::new();
        for second in 0..600 {
            for index in second * 100..(second + 1) * 100 {
                let source =
                    Source { address: Some(IpAddr::from(u32::to_be_bytes(index))), ..flooder };
                recorder.record_event(
                    &source,
                    Event::HandshakeRefused { port: "client", reason: "unknown" },
                );
                recorder.record_event(&source, Event::from_refusal(&format!("reason {index}")));
            }
            let range = ReadRange::new(u64::from(second)..u64::from(second) + 1, 1);
            recorder.record_read(
                &reader,
                Event::Read { method: "Read", member_id: None },
                Some(range),
            );
            records.extend(
                recorder.take_records(start + Duration::from_secs(second.into()), second == 599),
            );
        }
        assert!(records.len() < 600, "{} records", records.len());
        assert_eq!(records.iter().map(|(_, summary)| summary.count).sum::<u64>(), 2 * 60_000 + 600);
        let reads =
            records.iter().filter(|(subject, _)| subject.key == Some(*reader.key.as_bytes()));
        assert!(reads.clone().all(|(subject, _)| subject.address == reader.address));
        let range = reads.filter_map(|(_, summary)| summary.range).reduce(ReadRange::merge);
        assert_eq!(range, Some(ReadRange::new(0..600, 600)));
    }

    fn count_subjects(recorder: &SecurityRecorder) -> usize {
        recorder.subjects.lock().values().map(HashMap::len).sum()
    }

    #[test]
    fn every_address_of_a_busy_key_is_logged_in_bounded_memory() {
        let (recorder, start) = (SecurityRecorder::new(&mut Registry::default()), Instant::now());
        for second in 0..50 {
            let addresses = second * 1000..(second + 1) * 1000;
            let sources = Vec::from_iter(addresses.map(|address| build_source(0, address)));
            for source in &sources {
                recorder.record_event(source, Event::Connected { port: "client" });
                for member_id in (0..40).map(|id| Some(MemberId(id))) {
                    recorder.record_event(source, Event::Read { method: "Statement", member_id });
                }
            }
            let records = recorder.take_records(start + Duration::from_secs(second.into()), false);
            let is_read = |subject: &Subject| matches!(subject.event, Event::Read { .. });
            let logged =
                BTreeSet::from_iter(records.iter().map(|(it, _)| (it.address, is_read(it))));
            for source in &sources {
                assert!(logged.contains(&(source.address, false)));
                assert!(logged.contains(&(source.address, true)));
            }
            assert!(records.len() <= 2 * sources.len() + MAX_SUBJECTS_PER_KEY);
            assert!(count_subjects(&recorder) <= MAX_RETAINED_SUBJECTS);
        }
        assert_eq!(recorder.dropped_records.get(), 0);
    }

    #[test]
    fn a_stalled_writer_bounds_memory_and_counts_dropped_records() {
        let recorder = SecurityRecorder::new(&mut Registry::default());
        for address in 0..MAX_PENDING_SUBJECTS as u32 + 100 {
            recorder.record_event(&build_source(0, address), Event::Connected { port: "client" });
        }
        assert_eq!(count_subjects(&recorder), MAX_PENDING_SUBJECTS + 1);
        assert_eq!(recorder.dropped_records.get(), 100);
    }
}
