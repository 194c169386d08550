# Process tests that raced a timer

**Found by** a model reviewer who read the tests, and by the developers: on 32 cores with a load average of 150 to 230,
`committed_prefix_is_rebuilt_after_a_burst_under_load` failed 5 of 9 runs, with too few uncommitted entries or without evidence.

## Causes

| Test | Cause |
|---|---|
| `faults::leader_change` | Followers replaced the still honest leader for `SlowCommits` between the test's status query and the fault. The node that the test broke then never proposed, so no entry was uncommitted and no conflict existed |
| `faults::behaviors`, `faults::equivocation` | The same window. Also, the load could end before the fault, and a fork needs two submissions within 50 ms |
| `a_burst_commits_although_the_quorum_needs_a_node_on_a_slow_link` | It stored 56% to 64% of the carried bytes in 3 of about 55 runs, one of them with 0.3.0. From reading: a peer that is not scheduled for 15 ms counts as failed, and its batches are fetched again |
| `a_vote_that_arrives_while_its_sender_is_paused_becomes_evidence` | The node disconnected the flooding peer in 2 of 56 runs, and still formed the evidence. From reading: the pause outlasted the idle timeout of 2.5 s |

Release builds ran side by side. The leader change missed its burst in 5 of 43 runs with 0.3.0, and in 19 of 44 with the fixes of voting and of
the view timers. The difference was not bisected. Ten seconds of healthy load had similar numbers of views: 2.8 and 3.2 on average.

## Fix

A first change started a scenario again, up to 12 times, if it had missed its fault. A model reviewer rejected that as rerunning a test until it passes.
Each scenario now runs once:

| Tests | Setup |
|---|---|
| `faults::leader_change`, `behaviors`, `equivocation` | `PinnedView` makes the nodes withhold their timeouts until the leader has logged its conflict, and 7,500 entries are validated where the test needs them. The timers are unchanged. `pair-batches` replaces a sleep of 15 ms |
| `faults::slow_leaders` | Every node is slow as leader until two have committed, so the test need not predict the successor |
| The revoked member and the joining node | The commands that must fail get 15 s and 10 s instead of 3 s and 2 s. They repeat their requests until then, and each must be refused |

One run then committed its burst in the faulty view. If a batch's source counted as late, both halves of the leader waited for the same acknowledgements and
proposed equal blocks. `equivocate` no longer waits for them.

The tests with fixed ports wait for a lock. The needless leader changes are [a separate bug](bug-overload-replaces-honest-leader.md).
The paused sender led to [a fix of the node](bug-idle-timer-closes-paused-connection.md).

**Cost:** 12 s and 8 s more in the last two tests.

**The burst.** The guess about 15 ms was wrong. Two pauses of 300 ms in one run, by SIGSTOP, gave these shares of stored bytes, against 78% to 87% in 25 runs without one:

| Paused process | Share |
|---|---|
| The test, which runs the link proxy | 67%, 67% |
| The node on the slow link | 68%, 74% |
| Another node | 85%, 89% |

A link that delivers nothing for 100 ms counts as idle, and the node fetches what is queued on it. Running the test alone only hid that. [The node is fixed](bug-stalled-link-duplicates-batches.md).

**The paused sender.** With the node's fix, both tests of `late_vote` passed 40 of 40 runs at a load average of 55 to 70, and are unchanged.

**Later tests.** From reading: the storage tests copy the directory of a running node, whose temporary files can be renamed after the listing.

## Failed attempts

The revoked member's `append` got a timeout of 60 s. That command fails only at its timeout, so the test took 73 s.

A second model reviewer found that these changes weakened the tests, and they were reverted:

| Change | What it let pass |
|---|---|
| Repeat the paused sender's test after a disconnect | A discarded vote |
| Repeat the burst after a utilization under 70%, if the test's thread was delayed | Any occasional loss of utilization |
| End an attempt without a conflict at once | A crash, or evidence against an honest node |
| Await the leader's replacement before the load ends | A faulty leader that regains the lead |
| Compare both halves up to the smallest size of all nodes | A missed fork, if one node stopped at it |
| Repeat the join test's command after any exit code 3 | A wrong response |
| Give the read of a forked ledger 60 s instead of 3 s | A late report of the fork |
| Wait for the survivors' logged certificates before a disaster | Late logging |
| Commit a block before each group of `test_times.py` | A block that inherits its parent's time |
| Accept a clean stop of 5 s without stored votes | A stop that hangs and stores nothing |

## Restored checks

- `appends_continue_until_two_slow_leaders_are_replaced` waits for both replacements on real processes.
- The leader change also runs with entries of 200 bytes at the default timers, and the longest transfer has 400 MB again.
- The simulator excuses only the early votes above the limit. It accepts a refused recovery only with a survivor beyond the minimum, or after a broken leader of 4 nodes:
  there, one honest survivor and the two lost nodes are a quorum, so a fork is ambiguous without any false report (seed 103 of the disaster test).
- `slow_links` runs three cases that miss the target, as expected failures.

**A follower changed its branch.** `enclave_only_clients_see_different_entries_at_one_position` failed in 7 of 16 runs at a load average of 450. The leader had swapped the batches each time.
The twin signs at once, and the replica's proposal left 6 to 23 ms later. A follower of the replica had by then seen votes for the twin's block, and could fetch it after `fetch_delay` and vote for it.
That is correct, so the test's setup was wrong. Its followers now have `withhold-block-fetches`. The assertions and timeouts are unchanged.
