//! Chains the prefixes of an archive into copies of the ledger.
//!
//! A prefix names its node and its part, but not its data directory. A node that has lost its disk
//! therefore has several prefixes that reach one joined part, and some of them reach far beyond its start.

use nuvale_types::{Digest, Header};

use super::copies::reaches_parent;
use crate::archive::Archive;
use crate::layout::LogPart;
use crate::{ArchiveFault, LogReader, StorageError};

/// Parts of a log from a first part on, each with its URL.
type Chain = Vec<(String, LogReader)>;

impl LogReader {
    /// Like [`LogReader::open_all`] for each copy in the archive at `url`, or for each copy of which
    /// `url` is a part. Every archived part is in a copy, so a gap before a joined part is an error.
    /// The exception is a part that `url` does not select, and that may continue another disk's first part.
    /// The URL of a branch selects that branch alone, with the segments that it has from its ancestors.
    pub fn open_archived_copies(url: &str) -> Result<Vec<(String, Vec<Self>)>, StorageError> {
        Self::open_archived_copies_with_gaps(url, &[])
    }

    /// The digest of the block that this part continues.
    pub fn find_parent_digest(&self) -> Result<Option<Digest>, StorageError> {
        Ok(self.find_first_header()?.map(|header| header.parent))
    }

    /// J7: like [`LogReader::open_archived_copies`], and accepts a gap before a part that continues one of
    /// `resume_digests`. Such a part may be the first of its copy.
    pub fn open_archived_copies_with_gaps(
        url: &str,
        resume_digests: &[Digest],
    ) -> Result<Vec<(String, Vec<Self>)>, StorageError> {
        let prefix_url = Archive::strip_branch_name(url);
        let branch_suffix = prefix_url.map_or("", |it| url[it.len()..].trim_end_matches('/'));
        let url = prefix_url.unwrap_or(url);
        let (mut logs, mut selected_urls) = (Vec::new(), Vec::new());
        let part_urls = Archive::list_part_urls(url)?;
        let is_first = |url: &&String| LogPart::split_copy_name(url).1 == LogPart::First;
        let has_several_disks = part_urls.iter().filter(is_first).count() > 1;
        for part_url in part_urls {
            let is_selected = part_url.trim_end_matches('/') == url.trim_end_matches('/');
            let mut parts = match Self::open_archive(&part_url) {
                // That part has archived no segment yet.
                Err(StorageError::Archive(error))
                    if !is_selected && error.fault == ArchiveFault::Misconfigured =>
                {
                    continue;
                }
                parts => parts?,
            };
            parts.retain(|(url, _)| !is_selected || url.ends_with(branch_suffix));
            if parts.is_empty() {
                return Err(StorageError::NoLog(format!("{url}{branch_suffix}").into()));
            }
            selected_urls.extend(parts.iter().filter(|_| is_selected).map(|(url, _)| url.clone()));
            logs.extend(parts);
        }
        let is_required = |url: &String| !has_several_disks || selected_urls.contains(url);
        let chains = build_chains(logs, resume_digests, is_required)?.into_iter();
        let selected = chains.filter(|chain| chain.iter().any(|it| selected_urls.contains(&it.0)));
        let build_copy = |chain: Chain| {
            let (urls, parts): (Vec<_>, _) = chain.into_iter().unzip();
            (urls.join(" and "), parts)
        };
        Ok(selected.map(build_copy).collect())
    }

    /// How many segments a reader needs before it continues with the block `first`, which this log reaches.
    fn count_needed_segments(&self, first: &Header) -> Result<u32, StorageError> {
        let segment_count = self.get_segment_range()?.end;
        let (mut lowest, mut highest) = (1, segment_count);
        while lowest < highest {
            let middle = lowest.midpoint(highest);
            match self.find_last_header(middle)?.is_some_and(|last| reaches_parent(&last, first)) {
                true => highest = middle,
                false => lowest = middle + 1,
            }
        }
        // A leader change may have discarded the first block at that height.
        let needed_count = segment_count.min(lowest + 1);
        let has_later_blocks =
            self.find_last_header(needed_count)? != self.find_last_header(segment_count)?;
        Ok(if has_later_blocks { needed_count } else { segment_count })
    }
}

/// Fails if no chain reaches a joined part whose URL satisfies `is_required`.
fn build_chains(
    mut logs: Vec<(String, LogReader)>,
    resume_digests: &[Digest],
    is_required: impl Fn(&String) -> bool,
) -> Result<Vec<Chain>, StorageError> {
    logs.sort_by_key(|(url, _)| LogPart::split_copy_name(url).1);
    // Each with whether a longer chain has all of it.
    let mut chains = Vec::<(Chain, bool)>::new();
    for (url, log) in logs {
        let mut chain = Vec::new();
        if LogPart::split_copy_name(&url).1 != LogPart::First {
            let predecessor = find_predecessor(chains.iter().map(|it| &it.0), &url, &log)?;
            if predecessor.is_none()
                && log.find_parent_digest()?.is_some_and(|it| resume_digests.contains(&it))
            {
                let is_earlier = |chain: &Chain| precedes_part(&chain[chain.len() - 1].0, &url);
                if let Some((earlier, is_included)) =
                    chains.iter_mut().rfind(|it| is_earlier(&it.0))
                {
                    (chain, *is_included) = (earlier.clone(), true);
                }
                chain.push((url, log));
                chains.push((chain, false));
                continue;
            }
            if predecessor.is_none() && !is_required(&url) {
                tracing::warn!(%url, "skipping a joined part that no archived history reaches");
                continue;
            }
            let (excess_segment_count, index) =
                predecessor.ok_or_else(|| StorageError::MissingArchivedHistory(url.clone()))?;
            chains[index].1 |= excess_segment_count == 0;
            chain.clone_from(&chains[index].0);
            // A reader skips repeated blocks, so it would not compare those of `log` with any copy.
            let (_, last) = chain.last_mut().expect("a chain has a first part");
            *last = last.truncate_archived(last.get_segment_range()?.end - excess_segment_count);
        }
        chain.push((url, log));
        chains.push((chain, false));
    }
    Ok(chains.into_iter().filter(|(_, is_included)| !is_included).map(|it| it.0).collect())
}

/// Of the chains that reach `joined`, the one with the fewest segments beyond its start. Returns the
/// number of those, and the chain's index.
fn find_predecessor<'chains>(
    chains: impl Iterator<Item = &'chains Chain>,
    url: &str,
    joined: &LogReader,
) -> Result<Option<(u32, usize)>, StorageError> {
    let mut candidates = Vec::new();
    for (index, (last_url, last)) in chains.filter_map(|chain| chain.last()).enumerate() {
        if precedes_part(last_url, url)
            && let Some(first) = last.find_continuation(joined)?
        {
            let needed_count = last.count_needed_segments(&first)?;
            candidates.push((last.get_segment_range()?.end - needed_count, index));
        }
    }
    Ok(candidates.into_iter().min())
}

/// Whether both URLs are of one node, and `earlier_url` has the earlier part.
fn precedes_part(earlier_url: &str, url: &str) -> bool {
    let [earlier, later] = [earlier_url, url].map(LogPart::split_copy_name);
    earlier.0 == later.0 && earlier.1 < later.1
}
