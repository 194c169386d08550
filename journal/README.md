# Journal

Each design record has the problem, every option that was tried with its numbers, and the wrong guesses. A record describes its own time, and the
[manual](../docs/README.md) describes the present. [bugs/](bugs/) has one note per fixed bug.

## Consensus

- [Protocol](protocol.md)
- [The model check](model-check.md)
- [A quorum's votes after one pair of writes](echo-round.md)
- [The waits around a commit](commit-waits.md)
- [Judging the leader](judging-the-leader.md)
- [Judging it by the quorum's response time](quorum-response-time.md)
- [One synchronous write per vote](one-write.md)
- [Splitting the replica](replica-components.md)
- [Rejoining with a current, old or empty disk](rejoin.md)
- [A witness of the counter](counter-witness.md)
- [Evidence at any distance](evidence.md)
- [A spool for received votes](vote-spool.md)
- [Format versions](format-versions.md)
- [Ed25519 lists or BLS multisignatures in certificates](certificate-signatures.md)
- [The enclave's executable](enclave-executable.md)
- [What faulty nodes can make the others log and wait for](faulty-load.md)
- [Catching up](catch-up.md)
- [Nodes that fail and return at the peak](returning-nodes.md)
- [A starved node that the quorum needs](starved-quorum.md)
- [Bulk transfers without a rate](bulk-transfers.md)
- [Large clusters](large-clusters.md)
- [Roles in large clusters](large-cluster-roles.md)
- [Tails of large clusters](large-cluster-tails.md)
- [Where the time goes in large clusters](large-cluster-time.md)
- [Faulty nodes with roles](faulty-role-holders.md)
- [Nominations, and why they were removed](nominations.md)
- [Work that a peer's message causes](authorized-work.md)

## Speed of appends

- [Where the time of an append goes](time-breakdown.md)
- [The main job at full size, and its slow seconds](slow-seconds.md)
- [The wait outside the nodes](outside-the-nodes.md)
- [The waits between a batch and its commit](cluster-waits.md)
- [Starved machines and the slowest appends](starved-machines.md)
- [Baseline](baseline.md)
- [Figures of earlier releases](earlier-figures.md)
- [Latency at the peak on one machine](latency.md)
- [Throughput and overload on one machine](throughput.md)
- [Data path](data-path.md)
- [The append path on event loops](event-loops.md)
- [The processor time of an append](append-budget.md)
- [4,000 connections: where the time goes](connections-budget.md)
- [The writes of a vote](vote-writes.md)
- [The fixed cost of a block](block-cost.md)
- [The transport of appends](append-transport.md)
- [The cost of signature verification](signatures.md)
- [Hashing two messages at a time](hashing.md)
- [Compression](compression.md)
- [Stalls at the peak on one machine](stalls.md)
- [Grouping and failover in the client](client-grouping.md)
- [Thousands of small writers](group-interval.md)
- [Three connections to each peer](peer-channels.md)
- [Flow control in the client and the ingress](flow-control.md)
- [Leaving a node that is slow or withholds batches](hedging.md)
- [Why writers stayed on a faulty origin for seconds](faulty-origins.md)
- [One budget for clients](client-budget.md)
- [Draining the backlog of an outage](outage-recovery.md)
- [Recovery after an outage or an overload](overload-recovery.md)
- [What the fixes cost together](cost-of-fixes.md)

## Keys

- [One state per PKCS #11 library](pkcs11-library-state.md)
- [Signers](signers.md)
- [Small proofs after many rotations](small-proofs.md)
- [The security log, and blocking a key](security-log.md)

## Time

- [Bounding a block time by the commit](acknowledged-times.md)
- [Ranges of clocks](clock-ranges.md)
- [Open limits of times and lists](open-limits-of-times-and-lists.md)
- [Block times, and proving when](time.md)
- [Close records and anchors](close-records.md)
- [Indexing block times that come from anchors](time-index.md)
- [Proving the ledger's size at a time](cutoff-proof.md)

## Storage and history

- [Which branch a log or a signed loss belongs to](branch-identity.md)
- [How a wipe recognizes dropped blocks](wipe-and-dropped-blocks.md)
- [Storage: the write path, the indexes and recovery](storage.md)
- [The archive](archive.md)
- [An operator initializes each archive](archive-ownership.md)
- [One layout, and derived data after a restore](backup.md)
- [The disk reserve](disk-reserve.md)
- [Joining from a snapshot](joining.md)
- [Costs that grew with the ledger's age](ledger-age.md)
- [Stream state that no snapshot copies](stream-state.md)
- [Operations that read the whole history](history-operations.md)
- [One representation of a lost range](lost-ranges.md)
- [A wipe that checks](wipe.md)
- [Disaster recovery](disaster-recovery.md)
- [A recovery proves its tail, or operators sign that it does not](unproved-tail.md)
- [Health from recent progress](health.md)
- [The audit](audit.md)

## Clients

- [The read path](read-path.md)
- [One pager for every read](read-pager.md)
- [Concurrent pages, and receipts without their blocks](concurrent-pages.md)
- [A pinned node supplies data, and confirms nothing](pinned-reads.md)
- [One true verdict for an incomplete list](list-verdicts.md)
- [A valid document says nothing false](strict-documents.md)
- [The envelope](envelope.md)
- [The index of recipients, keys and references](envelope-index.md)
- [The peak with envelopes and followers](envelope-load.md)
- [Idempotency keys](idempotency-keys.md)
- [Overlapping keyed rounds](keyed-overlap.md)
- [Conflicts by key](conflicts-by-key.md)
- [The keyed writer](keyed-writer.md)
- [The key index](key-index.md)
- [When a key expires](key-expiry.md)
- [The order of a list under one key](ordered-key-lists.md)
- [Where a node gets its key window](key-window-state.md)
- [The terms of keys, and the key window](key-terms-and-window.md)
- [Knowing that an epoch is current](current-epoch.md)
- [One verdict for an entry that the epoch does not admit](append-verdicts.md)
- [Earliest certificates for inboxes, lookups and statements](selection-certificates.md)
- [Pushed inbox pages](inbox-push.md)
- [Printing a million receipts](command-line.md)
- [Other languages, and the size of receipts](gateway.md)
- [The Python SDK, and the gaps between the three clients](python-sdk.md)

## Tests

- [The simulator](simulator.md)
- [One simulator](one-simulator.md)
- [The timed simulation](timed-simulation.md)
- [Calibrating the timed simulation](calibration.md)
- [Long faults in the simulator](long-faults.md)
- [Simulated changes of `f` and of members, and disasters during a change](simulated-reconfigurations.md)
- [Fault injection](fault-injection.md)
- [Seeded faults on real processes](seeded-process-faults.md)
- [The load generator and the history checker](load-generator.md)
- [The independent check](independent-check.md)
- [Reviews of the fixes of 0.9.0, and open leads](reviews-of-0-9-0.md)
- [The last history check of 0.9.0](final-history-check.md)
- [Expected failures and the stages of CI](test-stages.md)
- [Suspected bugs of the clients that did not reproduce](not-reproduced-clients.md)
- [Suspected consensus bugs that were not reproduced or not fixed](not-reproduced-consensus.md)
- [Suspected bugs of the operators' commands that are none](not-reproduced-operations.md)
- [Suspected storage bugs that were not reproduced](not-reproduced-storage.md)
