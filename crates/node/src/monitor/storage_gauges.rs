//! The metrics of repairs and of the scrubber.

use nuvale_storage::StorageStatus;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use super::archive_gauges::register_archive;

pub fn register_storage(registry: &mut Registry, status: &StorageStatus) {
    register_archive(registry, &status.archive.unwrap_or_default());
    let (snapshot_size, missing_entry_count, is_complete) = (status.history)
        .map_or((0, 0, true), |it| (it.snapshot_size, it.missing_entry_count, it.is_complete));
    let gauges = [
        (
            "join_snapshot_entries",
            "Entries before the snapshot from which the node joined",
            snapshot_size as f64,
        ),
        (
            "history_missing_entries",
            "Entries that the node has yet to fetch",
            missing_entry_count as f64,
        ),
        (
            "history_lost_entries",
            "Entries that a recovery has accepted as lost",
            status.history.map_or(0, |it| it.lost_entry_count) as f64,
        ),
        ("history_complete", "1 if the node has every block that is not lost", is_complete.into()),
        ("key_index_keys", "Idempotency keys on the disk", status.indexed_key_count as f64),
        (
            "key_index_missing_entries",
            "Entries that may have a live idempotency key, and that the key index lacks",
            status.unindexed_entry_count as f64,
        ),
        (
            "storage_damaged_blocks",
            "Blocks that await a copy from a peer",
            status.damaged_block_count as f64,
        ),
        (
            "storage_damaged_index_pages",
            "Index pages that await their rebuild",
            status.damaged_page_count as f64,
        ),
        (
            "storage_damaged_files",
            "Local files with damage that is not fully repaired",
            status.damaged_file_count as f64,
        ),
        ("storage_disk_full", "1 while a write waits for disk space", status.is_disk_full.into()),
        ("scrub_progress_ratio", "The checked fraction of the current pass", status.scrub_progress),
        (
            "scrub_rate_bytes_per_second",
            "The scrubber's rate limit, or 0 if it is off",
            status.scrub_bytes_per_second as f64,
        ),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    let counters = [
        (
            "storage_damage_found",
            "Damaged blocks, pages and other records",
            status.found_damage_total,
        ),
        (
            "storage_unreadable_pages",
            "Reads of a page that the disk failed",
            status.unreadable_page_total,
        ),
        (
            "storage_repaired_blocks",
            "Blocks rewritten from a peer's copy",
            status.repaired_block_total,
        ),
        (
            "storage_rebuilt_index_pages",
            "Index pages derived again from the log",
            status.rebuilt_page_total,
        ),
        ("scrub_bytes", "Bytes that the scrubber has checked", status.scrubbed_bytes_total),
        ("scrub_passes", "Completed passes of the scrubber", status.scrub_pass_total),
        ("scrub_errors", "Files that the scrubber had to skip", status.scrub_error_total),
    ];
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
}
