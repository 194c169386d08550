//! The disk space, memory and processor time of the node's process.

use std::time::Duration;

use nuvale_storage::StorageStatus;
use rustix::time::{ClockId, clock_gettime};

use crate::health::{DiskSpace, HealthSources};

/// A value is `None` if the operating system does not report it.
pub struct Resources {
    pub log_bytes: u64,
    pub storage: StorageStatus,
    /// Of the data directory's file system.
    pub disk_space: Option<DiskSpace>,
    pub resident_memory_bytes: Option<u64>,
    pub cpu_time: Option<Duration>,
}

impl Resources {
    pub fn measure(
        HealthSources { ledger, membership, settings, disk_probe, .. }: &HealthSources,
    ) -> Self {
        // A sealed segment exceeds `segment_bytes` by less than one record.
        let segment_bytes =
            u64::from(settings.get_storage_options(membership.node_id).segment_bytes);
        let log_end = ledger.get_log_end();
        Self {
            log_bytes: u64::from(log_end.segment) * segment_bytes + u64::from(log_end.byte),
            storage: ledger.get_status(),
            disk_space: disk_probe.get_last_result().space,
            resident_memory_bytes: read_resident_memory_bytes(),
            cpu_time: clock_gettime(ClockId::ProcessCPUTime).try_into().ok(),
        }
    }
}

fn read_resident_memory_bytes() -> Option<u64> {
    let page_counts = std::fs::read_to_string("/proc/self/statm").ok()?;
    let resident_page_count: u64 = page_counts.split(' ').nth(1)?.parse().ok()?;
    Some(resident_page_count * rustix::param::page_size() as u64)
}
