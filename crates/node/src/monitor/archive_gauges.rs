//! The metrics of the archive. Without one they are all 0.

use nuvale_storage::{ArchiveFault, ArchiveStatus};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

pub fn register_archive(registry: &mut Registry, status: &ArchiveStatus) {
    let registry = registry.sub_registry_with_prefix("archive");
    let gauges = [
        ("failing", "1 if the archiver's last attempt failed", status.is_failing.into()),
        ("stored_bytes", "Bytes of the archived files", status.archived_bytes),
        ("local_bytes", "Bytes of the local segments and tables", status.local_bytes),
        ("max_local_bytes", "The limit on the local bytes", status.max_local_bytes),
        ("backlog_bytes", "Bytes of the sealed files that await upload", status.backlog_bytes),
        (
            "retained_bytes",
            "Local bytes beyond the limit that a voter lacks",
            status.retained_bytes,
        ),
        ("damaged_files", "Archived files that await restoration", status.damaged_file_count),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value as f64));
    }
    let progress = ConstGauge::new(status.scrub_progress);
    registry.register("scrub_progress_ratio", "The checked fraction of the current pass", progress);
    let counters = [
        ("uploaded_files", "Completed uploads", status.uploaded_file_total),
        ("evicted_files", "Files read back and deleted locally", status.evicted_file_total),
        ("restored_files", "Damaged files uploaded again", status.restored_file_total),
        ("downloaded_bytes", "Bytes read from the archive", status.downloaded_bytes_total),
        ("scrub_passes", "Completed passes over the archive", status.scrub_pass_total),
    ];
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
    let errors = Family::<[(&str, String); 1], Counter>::default();
    for fault in ArchiveFault::ALL {
        let labels = [("fault", format!("{fault:?}").to_lowercase())];
        errors.get_or_create(&labels).inc_by(status.get_error_total(fault));
    }
    registry.register("errors", "Failed requests to the archive", errors);
}
