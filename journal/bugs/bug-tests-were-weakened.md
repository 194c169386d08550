# Tests that were weakened, or passed only on one schedule

**Found by** model reviewers who read the history, and the tests that fixes had replaced.

## The merge of the simulators (0ac3f87)

| Change | With the old form | Now |
|---|---|---|
| The committer is charged half of `response_ns` | Charged all of it, 200 small writers have a p50 of 175 ms and a p99 of 381 ms, against limits of 120 and 150. No append fails | That run is an expected failure beside the other. Neither split is measured |
| Two timed tests passed on one schedule | The small writers meet the limits with 5 seeds (p99 of 116 to 125 ms), and the three outages with 4 (pools up to 5 MB with the new seeds) | All of those seeds run as ordinary tests |
| The wipe of an idle ledger waits 10 ms | The node fetches one block. The old test was wrong: convergence does not wait for the empty block after the last entry, so its ledger was not idle | The old scenario runs too, and allows one block |
| The test of a standby holder pins its writer | An entry commits too early. The old test was wrong: a hedge commits it through another node, whatever the leader counts | Unchanged, with all its assertions |

The cases that `slow_links` omitted run as expected failures, including the padding of 80% that went from 2.0 to 4.2 s.

## One sample of a varying lag

`a_node_whose_link_is_slower_than_the_appends_stores_what_it_receives` is deterministic, but a change of the schedule could fail it, as 1 of 9 seeds did.
It asserted a lag of at most 3 entries at one instant. In 8 of 8 seeds, the lag exceeds that for 15% to 55% of the last 3 s: it rises to at most 63 entries (250 ms), and drains again.
The cause was not traced. The padding of the link's probes is the likely one.

The test now requires that limit for 125 consecutive samples, and at most 100 entries in all 750. It still requires it at the last instant, where it holds with the test's seed.
The old limit at every instant is an expected failure.

## Tests that fixes replaced

| Lost check | Restored by |
|---|---|
| The counter's mirror could always lag by one write | The power loss follows the enclave's last write, and the mirror must have it |
| No refusal for damage that cannot be repaired | `altered_bytes_that_no_peer_can_repair_fail_the_verification_and_the_removal` |
| A node outlasts its enclave's start timeout on a full disk, and `status` names the disk during the wait | `test_node_without_a_counter_outlasts_a_full_disk` |
| No append commits while the new epoch lacks its quorum | `an_epoch_that_lost_its_quorum_after_the_checks_commits_once_a_voter_returns` |
| A real stalled socket gives up its read permit or its connection | `test_a_new_request_replaces_a_stalled_caller` |

**Cost:** about 70 s in the Python tests, which wait for two timeouts of 30 s.

The test of two nodes that withhold batches ran a script from outside the project. It is now a timed simulation, where p99 is 1.1 s in the third second of the fault.

**See also:** [A node lags at times after its link has been slower than the appends](bug-node-lags-after-its-link-recovers.md).
