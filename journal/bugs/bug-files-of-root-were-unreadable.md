# `block` blocked nothing under a restrictive umask

**Found by** an independent test that followed the manual.

**Symptom.** With umask 027, root's `block` exited 0, the key still appended through that node, and the node's next start failed.

**Cause.** The file got the mode 0644 less the umask, and the node has another user.

**Fix.** The files that root creates for a node were listed:

| File | Now |
|---|---|
| `blocked-keys.toml`, an installed loss | Mode 0644 whatever the umask, as the epoch file had. `block` then opens its file with the credentials of the host key's owner, and fails if it cannot |
| The objects of `archive init` | The command sets its umask |
| The keys of `keygen activate` | They get the owner and the mode of the old ones |
| The lock, index and markers of `wipe` and `recovery export` | Root is refused for the directory of another user |
| A plan's blocks, a counter, the files of `install-node` | They had the right owner already |

**Rejected.** Changing the owner of a data directory's files after a command: root would walk a tree in which the node's user can place links.

**Cost.** Root must use `runuser` for `wipe` and `recovery export`, as the runbooks said.

**Tests.** `reconfiguration/service_files.rs`. Its checks of owners need root.
