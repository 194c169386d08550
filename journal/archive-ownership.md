# An operator initializes each archive

## Problem

Up to 0.7.0 a node decided by itself whether a URL was its own archive, and each release added a guess: a marker, six sampled
segments, `/etc/fstab`, systemd's mount units, device numbers, the two newest segments, and an upload record for every second
segment. Three faults remained, each with a test that was expected to fail:

- A mistyped first URL, or a mount point with any file in it, received the node's history. No observation tells a typo from an intention.
- An archive that lost its two newest segments and their record was taken for an outdated copy, and archiving stopped.
- Nodes created `instance-id` themselves, so a new one had to age for 3 minutes. Meanwhile a shared directory was identified by
  its lowest prefix, and could count as two copies.

## Decision

`nuvale archive init` states the intention, and the node only checks it. That deleted `mount_point.rs`, `instance_id.rs`,
`store_id.rs` and `newest_segments.rs`, 439 lines, and half of `identity.rs`. It added `owner.rs` and `eviction_gate.rs`.

| Question | Options | Choice |
|---|---|---|
| Where the command gets the URL | From `node.toml`, or as an argument | The argument. The file's typo would otherwise be confirmed |
| A missing directory | Create it, or refuse | Refuse, because it may be below an unmounted mount point |
| A deleted `instance-id` | A new value, or that of an owner object | The old value. With a new one, two nodes of one directory report different IDs until both have read it |
| An outdated copy | Refuse it, or treat what it lacks as damage | Refuse it only if it ends before an evicted segment. Otherwise all that it lacks is local, it equals an archive that has lost its newest objects, and another upload is right in both cases |
| The listing before an eviction | In the archiver's round, or beside it | Beside it. 15 million files need 30,000 requests, an estimated 50 minutes without uploads |
| Which failures require a listing | Every failed check of the owner, or all but timeouts and throttling | The latter. A saturated link would restart a long listing forever. The read before an eviction still notices a missing object |
| Counting | Connected components of "may share", or a greedy set without such a pair | The set. Both are lower bounds, and one unidentified archive would merge all components |
| The migration | Record it locally, or accept the old marker whenever the owner object is absent | The marker. New prefixes have none, so it needs no state |

## What failed

- The first gate was shared by the parts of one archiver thread. A joined node has two such threads, and its new part
  evicted 66 files to an outdated copy in a test. Each gate now lists every part that has a manifest.
- The first version treated every outdated copy as damage. A node then refilled one from its peers within seconds and evicted to it,
  so the operator's mistake stayed hidden. With the owner object alone it also missed a mount below the URL, and an initialization
  of an empty mount point, which the error message invites. The refusal above covers all three with one read per round.

## Cost

An object that no peer can restore now stops eviction until the operators declare its loss. An idle round makes three small reads, where it made four or more.

## Temporary files

`archive.manifest` and `archive.status` shared `archive.tmp`. The `files` crate's random names would fix that, but leave
another file after each crash, and six fault tests inject a hung or full disk through a predictable name. One process owns a
data directory, so `TemporaryPath` reserves the first free name within that process instead.
