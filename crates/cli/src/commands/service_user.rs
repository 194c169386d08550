//! Root runs some commands for a node that has a user of its own. The owner of the host key is that user.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{io, thread};

use anyhow::{Context, ensure};
use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_gid, set_thread_groups, set_thread_uid};

use super::node::NodeLocation;

/// Stands for a node that reads a host key of root through its group.
const NOBODY_USER_ID: u32 = 65_534;

/// Fails if root would create files in the data directory of another user, whose node could not open them.
pub fn check_node_user(location: &NodeLocation) -> anyhow::Result<()> {
    let data_directory = location.get_data_directory()?;
    let host_key_file = location.get_directory().get_host_key_file(location.node_id);
    let [directory_owner, key_owner] =
        [&data_directory, &host_key_file].map(|path| fs::metadata(path).map_or(0, |it| it.uid()));
    ensure!(
        !geteuid().is_root() || directory_owner == 0 || directory_owner != key_owner,
        "{data_directory:?} belongs to user {directory_owner}, whose node could not open the files of \
         root: run the command as that user, with `runuser`"
    );
    Ok(())
}

/// Fails if the node can open `host_key_file` and cannot open `path`. Only root can check that, and any
/// other user who writes the node's directory is taken for the node's.
pub fn check_node_access(host_key_file: &Path, path: &Path) -> anyhow::Result<()> {
    let Some(key) = fs::metadata(host_key_file).ok().filter(|_| geteuid().is_root()) else {
        return Ok(());
    };
    let user_id = if key.uid() == 0 { NOBODY_USER_ID } else { key.uid() };
    // These system calls change the credentials of the calling thread only.
    let open_as_node = || -> io::Result<()> {
        let switch_user = set_thread_groups(&[])
            .and_then(|()| set_thread_gid(Gid::from_raw(key.gid())))
            .and_then(|()| set_thread_uid(Uid::from_raw(user_id)));
        match switch_user.is_ok() && File::open(host_key_file).is_ok() {
            true => File::open(path).map(drop),
            false => Ok(()),
        }
    };
    let result = thread::scope(|scope| {
        let thread = thread::Builder::new().spawn_scoped(scope, open_as_node)?;
        thread.join().expect("the thread only opens files")
    });
    result.with_context(|| format!("user {user_id}, who runs the node, cannot read {path:?}"))
}
