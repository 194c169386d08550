# Damage that nothing had read permitted a wipe or a removal

**Found by** the developers, from reading. An independent model tester of durability reproduced it. [An earlier fix](bug-missing-segment-permitted-a-wipe.md) covered missing files only.

**How it showed.** Bytes of one entry were altered on three of four nodes. The runbook's check permitted wiping the fourth, and `configuration submit` removed it, because the challenge reads 32 entries.

**Cause.** Both checks counted a node without *known* damage, and the scrubber needs 7 days for the disk and 90 for the archive. `docs/monitoring.md` also said that readiness alone permits a wipe.

**Fix.** A challenge can ask the node to read every segment of every part of its log, in both tiers. The challenge's nonce names that pass, so it starts after the operator's command. The pass reports damage like the scrubber,
and the node answers only once it has none left. `configuration submit` always asks for it before a removal, and then checks readiness again. `status --verify` asks every node, and the runbook's check uses it.

| Rejected | Why |
|---|---|
| Count a copy only within some days of a scrubber's pass | The damage may be newer than the pass |
| Watch the files' modification times | A disk's own errors change none |
| One request per file | A file of a slow archive outlasts a request |
| Tell the operator to audit each copy | Nothing enforces that before a removal, and it needs a login on every machine |

**What no fix reaches.** Plain `status` and readiness still count known damage only, because any other answer needs a read of the whole copy. Damage after the pass is not seen, which is why `max_faulty + 1` copies must remain.
No command can refuse `rm`. A node of release 0.4.0 passes a removal's challenge without the pass, so that a node can be replaced during an upgrade.

**Cost.** A removal and the check before a wipe take as long as a read of a copy at up to 256 MiB/s, at least an hour per TB, and download each archive once. `--min-history-copies 0` skips it.

**Tests.** `altered_bytes_that_nothing_has_read_permit_no_wipe_and_no_removal` in `crates/cli/tests/processes/storage.rs`, and `a_verification_finds_an_altered_object_that_nothing_has_read` in
`crates/storage/tests/storage/archive/copies.rs`. The earlier test expected plain `status` to see the damage at once.

**Wiping in turn,** on four real nodes with 1,500 entries, once each. With the runbook's check before each wipe, and with readiness alone, all entries remained. Without any check, and with the history's
transfer throttled, no node had the first entries afterward. Only the operator can prevent that.
Readiness alone does not show unread damage: `a_wipe_while_all_nodes_are_ready_leaves_an_intact_copy_of_an_unread_entry` is expected to fail.

**See also:** [Wiping the nodes in turn lost the history](bug-rolling-wipe-lost-the-history.md).
