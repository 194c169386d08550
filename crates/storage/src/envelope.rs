//! The frame of every small file and of a segment's header: the magic number of the file's kind, that
//! kind's version (`u32`), the content, and the checksum of those three.
//!
//! Borsh has no schema evolution. So a change of the content's type raises the version of that one kind,
//! and its reader calls [`FileKind::decode_any_version`] to convert the earlier content.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::encoding::{decode, decode_prefix, encode, encode_into};

use crate::StorageError;
use crate::file::compute_checksum;

#[derive(Clone, Copy, Debug)]
pub(crate) struct FileKind {
    magic: [u8; 8],
    /// The version that this release writes. Versions start at 1.
    version: u32,
}

impl FileKind {
    pub const fn new(magic: &[u8; 8], version: u32) -> Self {
        Self { magic: *magic, version }
    }

    pub fn encode(self, value: &impl BorshSerialize) -> Vec<u8> {
        Self::append_checksum(encode(&(self.magic, self.version, value)))
    }

    /// For content that is encoded already.
    pub fn encode_bytes(self, content: &[u8]) -> Vec<u8> {
        Self::append_checksum([&encode(&(self.magic, self.version))[..], content].concat())
    }

    fn append_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
        let checksum = compute_checksum(&bytes);
        encode_into(&mut bytes, &checksum);
        bytes
    }

    /// The inverse of [`Self::encode`]. Returns `None` if `bytes`, read from `path`, are damaged, and
    /// an error if they are an intact file of another version or schema.
    pub fn decode<T: BorshDeserialize>(
        self,
        bytes: &[u8],
        path: &Path,
    ) -> Result<Option<T>, StorageError> {
        match self.decode_any_version(bytes, path)? {
            Some((version, _)) if version != self.version => {
                Err(self.build_version_error(version, path))
            }
            file => file.map(|file| decode_content(file, path)).transpose(),
        }
    }

    /// Like [`Self::decode`], for a kind whose earlier versions have the same content.
    pub fn decode_unchanged_schema<T: BorshDeserialize>(
        self,
        bytes: &[u8],
        path: &Path,
    ) -> Result<Option<T>, StorageError> {
        self.decode_any_version(bytes, path)?.map(|file| decode_content(file, path)).transpose()
    }

    /// Like [`Self::decode`], but accepts earlier versions too. Returns the version and the content.
    pub fn decode_any_version<'a>(
        self,
        bytes: &'a [u8],
        path: &Path,
    ) -> Result<Option<(u32, &'a [u8])>, StorageError> {
        let Some((mut content, checksum)) = bytes.split_last_chunk() else { return Ok(None) };
        if compute_checksum(content) != u32::from_le_bytes(*checksum) {
            return Ok(None);
        }
        match decode_prefix::<([u8; 8], u32)>(&mut content) {
            Ok((magic, version)) if magic == self.magic => {
                match (1..=self.version).contains(&version) {
                    true => Ok(Some((version, content))),
                    false => Err(self.build_version_error(version, path)),
                }
            }
            _ => Ok(None),
        }
    }

    fn build_version_error(self, version: u32, path: &Path) -> StorageError {
        StorageError::UnsupportedVersion { path: path.into(), version, expected: self.version }
    }
}

fn decode_content<T: BorshDeserialize>(
    (version, content): (u32, &[u8]),
    path: &Path,
) -> Result<T, StorageError> {
    decode(content).map_err(|cause| StorageError::UnknownSchema {
        path: path.into(),
        version,
        cause,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: FileKind = FileKind::new(b"NUVALTST", 1);
    const SECOND: FileKind = FileKind::new(b"NUVALTST", 2);

    #[test]
    fn intact_file_of_another_version_is_not_damage() {
        let path = Path::new("file");
        for (writer, reader) in [(FIRST, SECOND), (SECOND, FIRST)] {
            let error = reader.decode::<u64>(&writer.encode(&7_u16), path).unwrap_err();
            assert!(
                matches!(error, StorageError::UnsupportedVersion { version, expected, .. }
                    if (version, expected) == (writer.version, reader.version)),
                "{error}"
            );
        }
        let bytes = FIRST.encode(&7_u16);
        let result = FIRST.decode::<u64>(&bytes, path);
        assert!(matches!(result, Err(StorageError::UnknownSchema { .. })), "{result:?}");
        assert_eq!(SECOND.decode_any_version(&bytes, path).unwrap(), Some((1, &[7, 0][..])));
        FIRST.decode_any_version(&SECOND.encode(&7_u16), path).unwrap_err();
    }

    #[test]
    fn every_altered_byte_is_damage() {
        let bytes = FIRST.encode(&7_u16);
        for index in 0..bytes.len() {
            let mut altered = bytes.clone();
            altered[index] ^= 2;
            assert_eq!(FIRST.decode::<u16>(&altered, Path::new("file")).unwrap(), None);
        }
    }
}
