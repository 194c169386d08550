//! Tells a location that an operator has initialized for this node from whatever else a URL can name: a
//! typo, another node's archive, or the mount point of an unmounted directory.
//!
//! [`initialize_archive`] writes a random *instance ID*, and the node's *owner object*, which names the
//! ledger, the node and that ID. The archiver checks both after each transfer, before it records, deletes
//! or restores anything.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use nuvale_types::{ArchiveId, Digest, LedgerId, generate_random_bytes};
use object_store::PutMode;

use super::bucket::Bucket;
use super::{
    Archive, ArchiveError, ArchiveFault, ArchiveOptions, ArchiveWriter, COMMAND_TIMEOUT, Manifest,
    SavedStatus,
};
use crate::StorageError;
use crate::file_id::FileId;
use crate::layout::LogPart;

/// Releases up to 0.7.0 also wrote it below a log's prefix, as the *marker* of their own archive.
const LEDGER_ID_OBJECT: &str = "ledger-id";
const INSTANCE_ID_OBJECT: &str = "instance-id";
const OWNER_SUFFIX: &str = ".owner";
const MAX_TEXT_BYTES: u64 = 256;

#[derive(Clone)]
pub(super) struct Owner {
    pub ledger_id: LedgerId,
    pub node_name: String,
}

impl Owner {
    fn get_object_name(&self) -> String {
        format!("{}{OWNER_SUFFIX}", self.node_name)
    }

    fn format_object(&self, instance_id: &str) -> String {
        format!("{} {} {instance_id}", self.ledger_id, self.node_name)
    }
}

/// Whether `name`, directly below a URL, is an object of this module and so no prefix of a log.
pub(super) fn is_ownership_object(name: &str) -> bool {
    [LEDGER_ID_OBJECT, INSTANCE_ID_OBJECT].contains(&name) || name.ends_with(OWNER_SUFFIX)
}

/// Lets the node of `options` archive the ledger at their URL, and returns the instance ID there. It can be
/// repeated. A directory must exist, so that none is created below an unmounted mount point.
pub fn initialize_archive(
    ledger_id: LedgerId,
    options: &ArchiveOptions,
) -> Result<String, ArchiveError> {
    let bucket = Bucket::new(&options.url, options.timeout, options.store.clone())?;
    if bucket.find_directory().is_some_and(|directory| !directory.is_dir()) {
        let detail = "no such directory: mount its file system, or create it";
        return Err(bucket.build_error(ArchiveFault::Misconfigured, "", detail));
    }
    let (owned, owner) =
        (bucket.clone(), Owner { ledger_id, node_name: options.node_name.clone() });
    bucket.spawn_request(async move { owned.write_owner(&owner).await }).wait_for_result()
}

/// The ID of the archive of a data directory that no node may be able to open. `None` if it has none, or if
/// its node has not identified it and it is unreachable now.
pub fn read_archive_id(data_directory: &Path) -> Result<Option<ArchiveId>, StorageError> {
    let parts = [LogPart::First].into_iter().chain(LogPart::list_joined(data_directory)?);
    let mut saved_ids =
        parts.filter_map(|part| SavedStatus::read(data_directory, part).ok()?.archive_id);
    if let Some(archive_id) = saved_ids.find(|id| id.instance_id.is_some()) {
        return Ok(Some(archive_id));
    }
    let Some(manifest) = Manifest::read_all(data_directory).unwrap_or_default().pop() else {
        return Ok(None);
    };
    let bucket = Bucket::new(&manifest.url, COMMAND_TIMEOUT, None)?;
    let owned = bucket.clone();
    let request = bucket.spawn_request(async move { owned.find_text(INSTANCE_ID_OBJECT).await });
    match request.wait_for_result() {
        Err(error) if error.fault.is_transient() => Ok(None),
        instance_id => Ok(instance_id?.map(|id| bucket.build_archive_id(Some(&id)))),
    }
}

impl Bucket {
    async fn find_text(&self, name: &str) -> Result<Option<String>, ArchiveError> {
        let bytes = self.find_object(name, MAX_TEXT_BYTES).await?;
        let text = bytes.map(|bytes| String::from_utf8_lossy(&bytes).trim().to_owned());
        Ok(text.filter(|text| !text.is_empty()))
    }

    async fn put_text(&self, name: &str, text: &str, mode: PutMode) -> Result<(), ArchiveError> {
        let (store, path) = (self.get_store()?, self.get_path(name));
        let request = store.put_opts(&path, format!("{text}\n").into(), mode.into());
        self.run_request(name, request).await.map(drop)
    }

    /// Writes `text` unless the object exists, and returns the object's text.
    async fn create_text(&self, name: &str, text: String) -> Result<String, ArchiveError> {
        for mode in [PutMode::Create, PutMode::Overwrite] {
            if let Some(existing) = self.find_text(name).await? {
                return Ok(existing);
            }
            // Some stores refuse a conditional write. The loser of a race then finds its archive foreign.
            let is_conditional = mode == PutMode::Create;
            match self.put_text(name, &text, mode).await {
                Err(error) if is_conditional && error.fault != ArchiveFault::Slow => {}
                result => return result.map(|()| text),
            }
        }
        unreachable!("the last mode returns")
    }

    async fn write_owner(&self, owner: &Owner) -> Result<String, ArchiveError> {
        let expected = owner.ledger_id.to_string();
        let actual = self.create_text(LEDGER_ID_OBJECT, expected.clone()).await?;
        if actual != expected {
            let detail = format!("it holds ledger {actual:?}, expected {expected:?}");
            return Err(self.build_error(ArchiveFault::Foreign, "", detail));
        }
        let instance_id = match self.find_text(INSTANCE_ID_OBJECT).await? {
            Some(instance_id) => instance_id,
            None => self.create_text(INSTANCE_ID_OBJECT, self.select_instance_id().await?).await?,
        };
        let (name, text) = (owner.get_object_name(), owner.format_object(&instance_id));
        if self.find_text(&name).await?.as_ref() != Some(&text) {
            self.put_text(&name, &text, PutMode::Overwrite).await?;
        }
        Ok(instance_id)
    }

    /// A deleted instance ID keeps its value while an owner object names it, because that node reports it.
    async fn select_instance_id(&self) -> Result<String, ArchiveError> {
        let names = self.list_children("", Duration::ZERO).await?;
        for name in names.iter().filter(|name| name.ends_with(OWNER_SUFFIX)) {
            let text = self.find_text(name).await?.unwrap_or_default();
            if let Some(instance_id) = text.splitn(3, ' ').nth(2) {
                return Ok(instance_id.into());
            }
        }
        Ok(format!("{:032x}", u128::from_le_bytes(generate_random_bytes())))
    }

    fn build_archive_id(&self, instance_id: Option<&str>) -> ArchiveId {
        let hash_text = |text: &str| Digest::hash_parts(&[text.as_bytes()]);
        let bucket_and_url = (self.find_directory().is_none())
            .then(|| (hash_text(&self.describe_s3_bucket()), hash_text(&self.get_url(""))));
        ArchiveId { instance_id: instance_id.map(hash_text), bucket_and_url }
    }
}

impl Archive {
    /// Fails unless the URL is initialized for this node now.
    pub fn check_owner(self: &Arc<Self>) -> Result<ArchiveId, ArchiveError> {
        let archive = self.clone();
        let request = self.bucket.spawn_request(async move { archive.fetch_archive_id().await });
        request.wait_for_result().inspect_err(|error| self.count_error(error))
    }

    /// Like [`Self::check_owner`]. An archive that has only the marker of an earlier release is unidentified.
    pub(super) async fn fetch_archive_id(&self) -> Result<ArchiveId, ArchiveError> {
        let result = self.compare_owner_object().await;
        *self.owner_check_time.lock() = Instant::now();
        match &result {
            Ok(archive_id) => self.status.lock().archive_id = Some(*archive_id),
            // The node's own transfers can cause these.
            Err(error) if matches!(error.fault, ArchiveFault::Slow | ArchiveFault::Throttled) => {}
            Err(_) => drop(self.failed_owner_check_count.fetch_add(1, Ordering::Relaxed)),
        }
        result
    }

    async fn compare_owner_object(&self) -> Result<ArchiveId, ArchiveError> {
        let (bucket, owner) = (&self.bucket, self.get_owner());
        let name = owner.get_object_name();
        let (text, instance_id) =
            tokio::try_join!(bucket.find_text(&name), bucket.find_text(INSTANCE_ID_OBJECT))?;
        if text.is_some() && text == instance_id.as_ref().map(|id| owner.format_object(id)) {
            return Ok(bucket.build_archive_id(instance_id.as_deref()));
        }
        if instance_id.is_some() {
            // Nodes that share the location may report that ID, which is not the last one of this node.
            self.status.lock().archive_id = None;
        }
        let marker_name = format!("{}/{LEDGER_ID_OBJECT}", self.copy_name);
        let cause = match (text, instance_id) {
            (None, _) if self.has_segments() && bucket.find_text(&marker_name).await?.is_some() => {
                return Ok(ArchiveId::default());
            }
            (None, _) => format!("it has no {name}"),
            (_, None) => format!("it has no {INSTANCE_ID_OBJECT}"),
            _ => format!("{name} is for another ledger, node or {INSTANCE_ID_OBJECT}"),
        };
        let advice =
            "check that the URL is correct and mounted, and then run `nuvale archive init`";
        Err(bucket.build_error(ArchiveFault::Foreign, "", format!("{cause}: {advice}")))
    }

    /// Fails if the URL lacks both objects of every segment from `start` on, and those are several. It may
    /// then be an outdated copy, or a location that was initialized in place of the archive.
    pub(super) async fn check_continuation(&self, start: u32) -> Result<(), ArchiveError> {
        let files = self.get_files();
        let indexes = start..files.get_segment_end();
        if indexes.len() < 2 {
            return Ok(());
        }
        let detail = format!(
            "it lacks the segments from {start} on, which this node has archived: is it mounted, and current?"
        );
        let mut error = self.bucket.build_error(ArchiveFault::Foreign, "", detail);
        for file in indexes.map(FileId::Segment) {
            for name in
                files.find_branch(file).into_iter().flat_map(|it| self.get_object_names(file, it))
            {
                match self.bucket.find_object(&name, 1).await {
                    Ok(Some(_)) => return Ok(()),
                    Ok(None) => {}
                    Err(request_error) => error = request_error,
                }
            }
        }
        Err(error)
    }

    fn get_owner(&self) -> &Owner {
        self.owner.as_ref().expect("a manifest has an owner")
    }
}

impl ArchiveWriter {
    /// Like [`Archive::check_owner`]. Also refuses a copy that ends before the newest evicted segment.
    /// Saves a new URL, and initializes the archive of an earlier release.
    pub fn confirm_ownership(
        &mut self,
        newest_evicted_index: Option<u32>,
    ) -> Result<(), StorageError> {
        let archive = &self.archive;
        if self.run_request(archive.fetch_archive_id())?.instance_id.is_none() {
            self.run_request(archive.bucket.write_owner(archive.get_owner()))?;
            self.run_request(archive.fetch_archive_id())?;
        }
        if let Some(index) = newest_evicted_index {
            // The loss of one segment is damage.
            let start = index.min(self.manifest().files.get_segment_end().saturating_sub(2));
            self.run_request(archive.check_continuation(start))?;
        }
        if self.manifest().url != self.url {
            let url = self.url.clone();
            self.update_manifest(|manifest| manifest.url = url)?;
        }
        Ok(())
    }
}
