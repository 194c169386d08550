//! Recognizes the mount point of an unmounted file system, where a later mount would hide an archive.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::error::IoContext;
use crate::{StorageError, file};

pub(super) const FSTAB_PATH: &str = "/etc/fstab";
/// Relative to the directory of fstab.
const UNIT_DIRECTORY: &str = "systemd/system";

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
    let entries =
        fstab.lines().filter(|it| !it.trim_start().starts_with('#') && !is_bind_mount(it));
    for field in entries.filter_map(|line| line.split_whitespace().nth(1)) {
        let path = field.replace(r"\040", " ");
        if existing.join(missing_suffix).starts_with(&path) && !is_mounted(path.as_ref())? {
            return Ok(Some(format!("{path} is in {}, and is not mounted", fstab_path.display())));
        }
    }
    for (unit_path, path) in list_mount_units(&fstab_path.with_file_name(UNIT_DIRECTORY)) {
        if existing.join(missing_suffix).starts_with(&path) && !is_mounted(&path)? {
            return Ok(Some(format!(
                "{} is in {}, and is not mounted",
                path.display(),
                unit_path.display()
            )));
        }
    }
    // On the data directory's file system, the files at least stay as durable as they were.
    if missing_suffix != "" && get_device(&existing)? != get_device(data_directory)? {
        return Ok(Some(format!(
            "{} does not exist: correct the url, mount its file system, or create that directory",
            directory.display()
        )));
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

/// The readable mount units of systemd in `directory`, apart from bind mounts, each with its mount point.
fn list_mount_units(directory: &Path) -> Vec<(PathBuf, PathBuf)> {
    let read_unit = |unit_path: PathBuf| {
        unit_path.extension().filter(|extension| *extension == "mount")?;
        let text = fs::read_to_string(&unit_path).ok()?;
        let find_value = |key| {
            let mut pairs = text.lines().filter_map(|line| line.split_once('='));
            pairs.rfind(|pair| pair.0.trim() == key).map(|pair| pair.1.trim())
        };
        let path = find_value("Where").filter(|path| path.starts_with('/'))?;
        (!find_value("Options").is_some_and(is_bind_mount)).then(|| (unit_path, path.into()))
    };
    file::list_directory(directory).into_iter().flatten().filter_map(read_unit).collect()
}

fn is_bind_mount(line: &str) -> bool {
    line.split([' ', '\t', ',']).any(|it| matches!(it, "bind" | "rbind"))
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
    fn the_mount_point_of_an_inactive_mount_unit_is_found_although_it_has_files() {
        let root = tempfile::tempdir().unwrap();
        let [mount_point, units] = ["archive", UNIT_DIRECTORY].map(|name| root.path().join(name));
        [&mount_point.join("other"), &units].iter().for_each(|it| fs::create_dir_all(it).unwrap());
        let is_refused = |options| {
            let unit = format!("[Mount]\nWhere={}\nOptions={options}\n", mount_point.display());
            fs::write(units.join("archive.mount"), unit).unwrap();
            let fstab_path = root.path().join("fstab");
            find_unmounted_ancestor(&mount_point, root.path(), &fstab_path).unwrap().is_some()
        };
        assert_eq!(["nofail", "nofail,bind"].map(is_refused), [true, false]);
    }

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
