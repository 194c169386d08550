# Suspected consensus bugs that were not reproduced or not fixed

| Lead | Result |
|---|---|
| A base exceeds the pool of a node that fetches it | Refuted in the simulator for 48 MiB of one source: `nodes_fetch_a_base_that_exceeds_their_pools`. Blocks are validated lowest first, and keep their batches |
| Seed 2242 with 4 nodes, long faults and joins does not become idle | It passes. Its schedule has changed since, so that proves little |
| C10 restarts a node prematurely | From reading: a node without a quorum restarts for any newer epoch, also one that changes no key. It saves the proofs first, so that happens once per epoch |
| The read-back of a vote is not repeated after an archive's outage | From reading, true. It needs a log of 0.3.0 or earlier whose last vote is archived. The node warns, and reports again after a vote or a restart |
| Validating an uncommitted chain is quadratic | From reading, true. It costs time, and no limit refuses the chain |
| Short comparisons of evidence have no total limit | From reading, refuted: each has at most 16 steps, and a request takes a bounded number of statements per peer |
| A signer fills its quota, or a vote's height is in an unreachable archive | Reproduced in `an_exhausted_quota_delays_no_evidence` and `a_vote_beyond_the_quota_is_kept_during_an_archive_outage`. The first only delays evidence. With both, the store drops a vote at an archived height. Reserving those slots would allow a statement per view and height. Keeping the vote in its pending search fails, because another view's vote replaces it. A local table of each view's first height would do. None of these was built |
| Two votes over 1,024 heights apart | Reproduced in `votes_that_are_over_1024_heights_apart_become_evidence`. A longer proof needs a new version of the evidence format in every verifier. Not built |
| An old counter beside a current log | Reproduced in `known_issue_a_node_with_an_old_counter_and_a_current_log_is_not_named`. Logging each requested vote changes the log's format and the rules for a start. Not built |
| A slow leader stays while at most `f` followers have writers | Reproduced by an independent model tester, and in `known_issue_a_slow_leader_is_replaced_with_one_writer`. Appends take 63 ms, and none fails. Idle nodes could send test batches after a peer's timeout, but one faulty node could then keep an idle ledger writing |
| A holder of lost blocks refuses for 5 s during their transfer, at its read limit or without its archive, and then crashes (J7) | A model reviewer found by reading that nodes then store that block as the backup's end, and no longer wait for the holder. Not reproduced |

## Failures under load, in the timed simulation

Each was seen with release 0.2.0 or earlier. These are single simulated runs with seed 0, in which no append failed. None was repeated on real processes, so they
do not show that the failures there have ended.

| Failure | Run | Result |
|---|---|---|
| Appends fail after all nodes are down for 5 s | `uniform.toml` and `faults/all-killed.toml`, on `lan`, and on `measured` at half the rate | The longest append took 6.1 and 8.1 s |
| The backlog of faults never drains | 32 s of `peak.toml` on `measured`, with two equivocating nodes, a partition and a power loss of all nodes, each for 3 s | The longest append took 9.4 s. The backlog drained 12 s after the last fault |
| 100 nodes refuse appends after a pause of 3 s | `peak.toml` on `measured` at half the rate | The longest append took 4.4 s. p99 was 1.6 s and falling when the load ended 6 s later |
| p99 stays at 5 s after two of 100 nodes equivocate | The same | p99 reached 2.9 s, and was 0.3 s after 8 s and four leader changes |
| Ten paused leaders of 31 stop commits for 2.8 s | `lan` at 3,000 appends/s | The longest stall was 0.7 s, and the longest append took 1.8 s |

The first failure does appear at higher rates on `measured`. Of nine simulated runs at 60 to 100% of the rate, with seeds 0 to 2, the two with seed 1 at 85 and 100% failed 1,226 and 1,334 appends.
That seed's machines are near their capacity at 85%: without the fault no append fails, but the longest takes 3.6 s. The expected failure is
`known_issue_no_append_times_out_after_all_nodes_are_down_for_five_seconds`. No fix was tried.

## Trials of 0.6.0 on real processes

Each is one run on a shared machine with 32 cores and a load average of about 100. The runs under load had seven nodes and lasted under 30 s, so they say nothing about longer ones.

| Lead | Result |
|---|---|
| Stalls at 400,000 appends/s | 7 s at that rate exceeded the capacity, and 187,000 of 2.8 million appends failed. At 2,000/s afterward, a quarter of the appends failed for another 8 s, probably behind their streams' backlog. None failed after that. No leader changed, and no node exceeded 264 MB |
| Commits collapse at 850,000/s | The same, with 2.8 of 6.0 million appends failed and 288 MB. More appends committed than at the lower rate |
| A late stall while archiving to MinIO | Not reproduced at 10,000/s, with 1.2 GB archived. No append failed, and the longest took 162 ms |
| A leader that sends 10 ms late stays | It handed its view over by itself. No append failed, and the longest took 141 ms. Its writers were not removed first, so that case stays untested |
| Nodes stay ready while the statement store hangs | True for 90 s on all of four nodes, at 200 appends/s. Appends continued, and each node grew by 35 MB. A leader that equivocated meanwhile was named on all nodes, but only after the hang. A restart before that [lost the statements](bugs/bug-full-disk-loses-received-votes.md) |
| A node stays disconnected if all its peers were replaced and it has no epochs file | True for 30 s, and it reports that. It became ready with the file, which the manual requires in this case. It knows no address or key of its new peers |

One lead was only read. A peer that has sent an invalid page is not asked again, so it never refuses a lost block, and the copy stays incomplete until the node restarts (J7).
That needs a faulty peer, which can have the same effect by not answering. No unchanged program sends such a page.

Evidence on a disk without free inodes does not block the consensus thread, from reading: any lack of space leaves the write to a background thread.
