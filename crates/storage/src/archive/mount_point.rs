//! Recognizes the mount point of an unmounted file system, where a later mount would hide an archive.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use crate::error::IoContext;
use crate::{StorageError, file};

pub(super) const FSTAB_PATH: &str = "/etc/fstab";

/// Describes why no archive may start in `directory`, which need not exist.
pub(super) fn find_unmounted_ancestor(
    directory: &Path,
    data_directory: &Path,
    fstab_path: &Path,
) -> Result<Option<String>, StorageError> {
    let mut existing = directory;
    while let Some(parent) = existing.parent()
        && !file::is_present(existing)?
    {
        existing = parent;
    }
    let missing_suffix = directory.strip_prefix(existing).expect("it is an ancestor");
    let existing = fs::canonicalize(existing).context("resolve", existing)?;
    let fstab = match fs::read(fstab_path).context("read", fstab_path) {
        Err(error) if error.is_not_found() => String::new(),
        bytes => String::from_utf8_lossy(&bytes?).into_owned(),
    };
    let is_bind_mount =
        |line: &str| line.split([' ', '\t', ',']).any(|it| matches!(it, "bind" | "rbind"));
    let entries =
        fstab.lines().filter(|it| !it.trim_start().starts_with('#') && !is_bind_mount(it));
    for field in entries.filter_map(|line| line.split_whitespace().nth(1)) {
        let path = field.replace(r"\040", " ");
        if existing.join(missing_suffix).starts_with(&path) && !is_mounted(path.as_ref())? {
            return Ok(Some(format!("{path} is in {}, and is not mounted", fstab_path.display())));
        }
    }
    // Any other file system is presumably the archive's own.
    let is_local =
        [get_device("/".as_ref())?, get_device(data_directory)?].contains(&get_device(&existing)?);
    let is_unmounted =
        is_local && !is_mounted(&existing)? && file::list_directory(&existing)?.is_empty();
    Ok(is_unmounted.then(|| {
        format!(
            "{} is empty and nothing is mounted there: mount the archive's file system, or create \
             any file in that directory if it is no mount point",
            existing.display()
        )
    }))
}

fn get_device(path: &Path) -> Result<u64, StorageError> {
    // The dot triggers an automount.
    Ok(fs::metadata(path.join(".")).context("inspect", path)?.dev())
}

/// False for a bind mount within one file system, which systemd makes of an unmounted path too.
fn is_mounted(path: &Path) -> Result<bool, StorageError> {
    let Some(parent) = path.parent() else { return Ok(true) };
    Ok(file::is_present(path)? && get_device(path)? != get_device(parent)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unmounted_entry_of_fstab_is_found_even_if_it_is_absent_or_has_files() {
        let root = tempfile::tempdir().unwrap();
        let [mount_point, fstab_path] = ["an archive", "fstab"].map(|name| root.path().join(name));
        let is_refused = |line_prefix| {
            let entry = format!(r"/dev/sdb {}/an\040archive/ xfs nofail", root.path().display());
            fs::write(&fstab_path, format!("/dev/sda / ext4\n\n{line_prefix}{entry}")).unwrap();
            let directory = mount_point.join("ledger");
            find_unmounted_ancestor(&directory, root.path(), &fstab_path).unwrap().is_some()
        };
        assert_eq!(["", "#"].map(is_refused), [true, false]);
        fs::create_dir_all(mount_point.join("other")).unwrap();
        assert_eq!(["", "#"].map(is_refused), [true, false]);
    }
}
