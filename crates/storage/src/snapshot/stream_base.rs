//! The *base*: a file with the state of all streams, so that a snapshot has only those that have changed since.

use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_execution::StreamMap;
use nuvale_types::StreamKey;
use nuvale_types::encoding::decode_prefix;

use crate::envelope::FileKind;
use crate::index::{IndexFiles, IndexedStream};
use crate::{StorageError, file};

const FILE_KIND: FileKind = FileKind::new(b"NUVALSTR", 1);
/// A snapshot may always have this many streams, which take about 1 MB.
const FREE_CHANGE_COUNT: usize = 8192;
/// Only a start reads the file, and its damage then costs a replay of the log. So no file gets very old.
const MAX_SNAPSHOTS_PER_BASE: usize = 1024;

/// Two files alternate, so the base of the current snapshot is never overwritten.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct BaseId {
    is_second_file: bool,
    nonce: u64,
}

impl BaseId {
    fn get_path(self, files: &IndexFiles) -> PathBuf {
        files.directory.join(format!("streams-{}", u8::from(self.is_second_file)))
    }
}

#[derive(Clone, Default)]
pub(crate) struct StreamBase {
    /// `None` for the empty base, which has no file.
    pub(super) id: Option<BaseId>,
    pub(super) streams: StreamMap<IndexedStream>,
    /// The streams beyond `FREE_CHANGE_COUNT` that all snapshots of this base have had.
    excess_count: usize,
}

/// Serializes like a vector, without copying the entries.
struct Entries<'map>(&'map StreamMap<IndexedStream>);

impl BorshSerialize for Entries<'_> {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        (self.0.count_streams() as u32).serialize(writer)?;
        self.0.iter().try_for_each(|entry| entry.serialize(writer))
    }
}

impl StreamBase {
    /// Returns `None` if the file is missing, damaged or has another ID.
    pub(super) fn read(files: &IndexFiles, id: BaseId) -> Result<Option<Self>, StorageError> {
        let path = id.get_path(files);
        let bytes = file::find_envelope_file(&path)?.unwrap_or_default();
        let Some((_, mut content)) = FILE_KIND.decode_any_version(&bytes, &path)? else {
            return Ok(None);
        };
        let header = decode_prefix::<(BaseId, u32)>(&mut content).ok();
        let Some((_, count)) = header.filter(|(actual_id, _)| *actual_id == id) else {
            return Ok(None);
        };
        let decode_entry = |_| decode_prefix::<(StreamKey, IndexedStream)>(&mut content);
        let streams = (0..count).map(decode_entry).collect::<Result<_, _>>().ok();
        Ok(streams.map(|streams| Self { id: Some(id), streams, excess_count: 0 }))
    }

    /// The base for the next snapshot, which has `streams`. It writes a new one once the snapshots have repeated
    /// half as many streams as that has, which bounds the writes to a multiple of the least possible.
    pub(super) fn prepare_next(
        &self,
        files: &IndexFiles,
        streams: &StreamMap<IndexedStream>,
    ) -> Result<Self, StorageError> {
        let change_count = streams.iter_changes(&self.streams).count();
        let excess_count = self.excess_count + change_count.saturating_sub(FREE_CHANGE_COUNT);
        let excess_count =
            excess_count + self.streams.count_streams() / (2 * MAX_SNAPSHOTS_PER_BASE);
        // Without its file, no later snapshot would be usable.
        let has_file = self.id.map_or(Ok(true), |id| file::is_present(&id.get_path(files)))?;
        if has_file && excess_count <= streams.count_streams() / 2 {
            return Ok(Self { excess_count, ..self.clone() });
        }
        let is_second_file = self.id.is_some_and(|id| !id.is_second_file);
        let id = BaseId { is_second_file, nonce: rand::random() };
        file::write_atomically(&id.get_path(files), &FILE_KIND.encode(&(id, Entries(streams))))?;
        Ok(Self { id: Some(id), streams: streams.clone(), excess_count: 0 })
    }
}
