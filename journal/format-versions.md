# Format versions

## Problem

Up to 0.7.0, one constant was compared for equality in configurations and headers, and hashed into every leaf. Raising it would have invalidated every
stored header and receipt, so no signed format could change. A second constant covered all files of a data directory, and peers needed equal protocol
versions. Fixes therefore overloaded fields: a zero digest announced a slow write, and a query travelled as a digest. CI built six old releases to test upgrades.

## What selects the rules

| Option | Result |
|---|---|
| The release of the node | Two releases in one epoch disagree on what is valid, and a verifier cannot tell which rule applied |
| A height at which the nodes switch | Clients would need a second kind of proof for that height |
| A field of the epoch's configuration | Chosen. Epoch proofs already reach every verifier, operators already sign them, and a view never spans two epochs |

The field existed, as the first byte of each configuration and header, so version 1 keeps its bytes and its ledger IDs. A header must have exactly its epoch's
version. Accepting any supported one would have let a leader choose the rules.

Leaves keep a version of their own. With the epoch's version in the leaf, a member would have to sign a submission again if its epoch ended before the commit.

## Who checks an activation

`submit` and the SDK do, as for the other conditions of a change. A node cannot verify another's release. A quorum would suffice for progress, but an activation is final and
rarely urgent, so it needs every node that remains. A node that lies or is down can be removed in the same change.

Nodes do not refuse old clients in general. They cannot tell those from stock gRPC clients, which send no version either. Measured with 0.7.0 after an activation: seven network commands
exit 3 after their timeout and name the version, and a running `append` reports an unknown outcome.

Its offline audit called the activation's block `invalid`, which accuses an intact copy. That program refuses a file of an unknown version before it verifies anything, so:

| Option | Result |
|---|---|
| Raise the version of `log.end` at the installation | 0.7.0 could not audit a directory before the activation either |
| Raise the version of segment headers | It would cover archives too. But the activation's record would have to start a segment, before anybody knows that it commits |
| Give `log.end` its log's format version (chosen) | `audit --data-dir` of 0.7.0 says "use a newer build" and prints no result. Later releases get the same refusal, with exit code 3 |

That left three accusations, because the epoch's version is the wrong criterion and an archive has no `log.end`. An unproved tail and a close record of over
4 signatures are in epochs of version 1, and 0.7.0 verifies neither. So each block now has a *reader version*, which its content determines, and a log has the maximum.

| Path | Change | Why not otherwise |
|---|---|---|
| Directory | `log.end` has the log's reader version, and is written before the first block that raises it | At the commit it was up to a second late, and missed an activation that never commits |
| Archive | Segment headers have it too | The objection above was wrong. An upload encodes the header anew, after every record of the segment, so no record has to start one |
| `ReadBlocks` | A node refuses a block whose reader version exceeds both its header's version and `max_format_version` | Refusing every caller without the field would break stock gRPC clients on all new ledgers |
| `GetEvidence` | A node that holds a distant pair refuses a caller without `accepts_omitted_headers` | Omitting the pair answered "no evidence". Sending it makes 0.7.0 blame the node for an invalid proof |

The cost: if an upload precedes a crash and its repetition follows a rise of the version, the two objects differ, and the node starts a branch as after a restore.

## Peers

0.8.0 speaks only protocol 5. Speaking 4 as well would have kept appends running through the installation, at the price of a second implementation of every changed
message and rule. The pause lasts from the third restart to the fifth of seven. The hello now has a range, so a later release can avoid it. The newest version comes first,
where 0.7.0 expects its only one, so both sides log the mismatch.

## Files

Each kind has its own version. An intact file with another version or another schema stops the node with an error. It used to count as damage if only the schema differed, and a node
repairs or rebuilds damaged files, so a forgotten migration would have passed every test.

## Old data

| Option | Cost | Coverage |
|---|---|---|
| Build each release in CI | Six builds, and one more per release | One cluster that each release had restarted, without archive, join, recovery or loss. Skipped without the git history |
| Store a cluster of each release | 1.0 MB for ten archives | Those too, with block times and audit checkpoints, in every test run |

The first fixtures had about 100 entries, and so no index table had a page on disk. They now have over 1,200. The fixtures are compressed because a counter file has 6.5 MB.

The blocks that a crash of 0.3.0 leaves in a counter file went through the replica, which appended them as its first records. The start now writes them and waits, and the log does not count
them. Opening the log a second time would have needed no such count, but the first log's reports of durable records would have reached the replica.

## An edited configuration

`propose --from` replaced the whole configuration, so a file saved before a revocation restored the key.

| Option | Result |
|---|---|
| Merge the file's changes into the current configuration | Needs the file's epoch too, and rules for conflicts |
| A new field with the epoch | The output of `show` would no longer have the format of `cluster.toml` |
| The comment that `show` already printed | Chosen. Files of 0.7.0 have it. A file without it counts as epoch 0, so a tool that drops comments gets a refusal, and no wrong change |

The only setting that needed a file, `max_entry_bytes`, now has an option.
