//! Runs with the model of time, links and disks.

mod full_links;
mod known_issues;
mod large_clusters;
mod long_links;
mod outages;
mod profiles;
mod recovery;
mod search;
mod traffic;
mod withheld_batches;
