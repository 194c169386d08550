//! File operations whose results survive a power loss.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use nuvale_types::generate_random_bytes;
use rustix::fs::{CWD, RenameFlags, renameat_with};

/// The limit of Linux.
const MAX_SYMBOLIC_LINKS: usize = 40;

/// Makes a file's content, or the names in a directory, durable.
pub fn sync_path(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Makes the creation, renaming or removal of `path` durable.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    sync_path(&get_parent_directory(path)?)
}

/// Both paths are in one directory.
pub fn rename_durably(source: &Path, target: &Path) -> io::Result<()> {
    fs::rename(source, target)?;
    sync_parent(target)
}

/// Creates the file, or replaces it, atomically and durably. A symbolic link stays, and its target changes.
pub fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    replace_file_with_mode(path, 0o644, content)
}

/// Like [`replace_file`], with the permissions `mode`.
pub fn replace_file_with_mode(path: &Path, mode: u32, content: &[u8]) -> io::Result<()> {
    replace_atomically(path, |temporary_path| write_new_file(temporary_path, mode, content))
}

/// Like [`replace_file`], with the mode 0644 whatever the umask, for a file that other users' nodes read.
pub fn replace_public_file(path: &Path, content: &[u8]) -> io::Result<()> {
    replace_atomically(path, |temporary_path| {
        let mut file =
            File::options().write(true).create_new(true).mode(0o644).open(temporary_path)?;
        // Some file systems have no modes.
        file.set_permissions(fs::Permissions::from_mode(0o644)).ok();
        file.write_all(content).and_then(|()| file.sync_all())
    })
}

fn replace_atomically(path: &Path, write: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
    let path = &resolve_symbolic_links(path)?;
    let temporary_path = generate_temporary_path(path);
    write(&temporary_path)
        .and_then(|()| rename_durably(&temporary_path, path))
        .inspect_err(|_| drop(fs::remove_file(&temporary_path)))
}

fn generate_temporary_path(path: &Path) -> PathBuf {
    path.with_added_extension(format!("{}.tmp", const_hex::encode(generate_random_bytes::<4>())))
}

/// Follows the last component of `path`. Unlike `canonicalize`, it accepts a target that does not exist yet.
pub fn resolve_symbolic_links(path: &Path) -> io::Result<PathBuf> {
    let mut path = path.to_owned();
    for _ in 0..=MAX_SYMBOLIC_LINKS {
        if !path.is_symlink() {
            return Ok(path);
        }
        path = get_parent_directory(&path)?.join(path.read_link()?);
    }
    Err(io::Error::other(format!("more than {MAX_SYMBOLIC_LINKS} levels of symbolic links")))
}

/// Creates the directory and its missing ancestors, durably.
pub fn create_directories(path: &Path) -> io::Result<()> {
    create_directories_with_mode(path, 0o777)
}

/// Like [`create_directories`]. Only the last component gets `mode`.
pub fn create_directories_with_mode(path: &Path, mode: u32) -> io::Result<()> {
    create_with_ancestors(&std::path::absolute(path)?, mode, &mut sync_parent)
}

/// Each level is durable before the next is created, so a failed call leaves at most the deepest
/// existing level unsynced, and the next call syncs that.
fn create_with_ancestors(
    path: &Path,
    mode: u32,
    sync_name: &mut impl FnMut(&Path) -> io::Result<()>,
) -> io::Result<()> {
    use ErrorKind::{AlreadyExists, InvalidInput, PermissionDenied, ReadOnlyFilesystem};
    let Some(parent) = path.parent() else { return Ok(()) };
    let is_directory = || match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        result => result.map(|metadata| metadata.is_dir()),
    };
    if is_directory()? {
        return sync_name(path).or_else(|error| match error.kind() {
            // This process cannot have left `path` unsynced in such a parent.
            InvalidInput | PermissionDenied | ReadOnlyFilesystem => Ok(()),
            _ => Err(error),
        });
    }
    create_with_ancestors(parent, 0o777, sync_name)?;
    match DirBuilder::new().mode(mode).create(path) {
        Err(error) if error.kind() == AlreadyExists && is_directory()? => {}
        result => result?,
    }
    match sync_name(path) {
        // A sync of the parent itself needs the permission to read it.
        Err(error) if error.kind() == PermissionDenied => {
            Ok(rustix::fs::syncfs(File::open(path)?)?)
        }
        result => result,
    }
}

/// Creates the file and its parent directories, durably. Fails if the file exists.
///
/// The file appears atomically, unless its file system has neither exclusive renames nor hard links.
pub fn create_file(path: &Path, mode: u32, content: &[u8]) -> io::Result<()> {
    let directory = get_parent_directory(path)?;
    create_directories(&directory)?;
    // A full or read-only file system would report another error for the temporary file.
    if path.symlink_metadata().is_ok() {
        return Err(io::Error::from_raw_os_error(libc::EEXIST));
    }
    let temporary_path = generate_temporary_path(path);
    write_new_file(&temporary_path, mode, content)?;
    // NFS has no exclusive rename, and FAT has no hard links. Each call fails if `path` exists.
    if renameat_with(CWD, &temporary_path, CWD, path, RenameFlags::NOREPLACE).is_err() {
        let link_result = fs::hard_link(&temporary_path, path);
        fs::remove_file(&temporary_path)?;
        link_result.or_else(|_| write_new_file(path, mode, content))?;
    }
    sync_path(&directory)
}

fn write_new_file(path: &Path, mode: u32, content: &[u8]) -> io::Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(mode).open(path)?;
    // A partial file would make every repetition fail.
    file.write_all(content)
        .and_then(|()| file.sync_all())
        .inspect_err(|_| drop(fs::remove_file(path)))
}

pub(crate) fn get_parent_directory(path: &Path) -> io::Result<PathBuf> {
    Ok(std::path::absolute(path)?.parent().ok_or(io::ErrorKind::IsADirectory)?.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_created_directory_is_synced_even_if_the_first_call_fails() {
        for failing_index in 0..5 {
            let root = tempfile::tempdir().unwrap();
            let path = root.path().join("state/3/data");
            let (mut synced_paths, mut indexes) = (Vec::new(), 0..);
            let mut sync_name = |path: &Path| {
                if indexes.next() == Some(failing_index) {
                    return Err(rustix::io::Errno::IO.into());
                }
                synced_paths.push(path.to_owned());
                Ok(())
            };
            while create_with_ancestors(&path, 0o700, &mut sync_name).is_err() {}
            assert!(path.ancestors().take(3).all(|it| synced_paths.contains(&it.to_owned())));
        }
    }
}
