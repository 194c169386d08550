# Knowing that an epoch is current

## Problem

Keys, inbox pages, counts, bare hashes and block times have no proof. A client took them from `f + 1` voters of the newest epoch that it knew. That bound
holds only while the epoch lasts. After the operators raised `max_faulty` from 1 to 2, two faulty nodes made an idle gateway pay one key three times, and made a
follower skip a payment. One retired host key and two faulty nodes did the same with `max_faulty` unchanged. An answer that names its epoch does not help, because the liars write it.

## Options

The costs are counted from the protocol. None was timed.

| Option | Cost at 7 / 100 nodes | Why not |
|---|---|---|
| Take each answer from a quorum | 5 / 67 searches instead of 3 / 34, and a connection to every voter | Key lookups already limit the peak |
| Ask a quorum for epochs after each answer | 14 / 200 small requests per round or page | The same, and a client that reaches no quorum cannot append |
| A lease from a quorum alone | 14 / 200 requests per process and second, also at the peak | The same clients fail, and busy processes keep all connections |
| The signature covers the epoch | None | Changes execution, so it needs a format version. It covers keys, and no read |
| **A recent certificate, or else that lease** | None for a busy client. One request for an idle client of a busy ledger. On an idle ledger, the lease | Chosen |

## The rule

After the `f + 1` answers have arrived, the client needs one of these. It asks again if the voters or `max_faulty` have changed by then.

1. A verified certificate whose time is within 1 s of the client's clock. A quorum of that epoch has voted then, and honest voters vote for no new block after their epoch's end.
2. A quorum of the newest known epoch that had no later epoch proof, in a query that started at most 1 s earlier. Each must also send its certificate, which a recovering node does not.

A client that reaches no quorum asks one node for a commit, and so gets the first. The lease expires on the monotonic and on the wall clock, because the former stops in a suspension.

A process's first confirmation takes no such certificate. It needs the quorum, or after 250 ms a certificate that is dated after the confirmation began. Without that rule, the original
case still failed in one of five runs: a follower that started within a second of the change believed the liars' last certificate. It costs each process one query of a quorum, which was not timed.

So a running client relies on an ended epoch for 1 s, plus what a leader can postdate a block, plus what the client's clock is behind. No client can avoid some interval, because
an epoch can end while any confirmation is in transit. In the second case the quorum does not pass its read barrier: that would stall every follower and keyed writer during
a leader change. It matters only if a whole quorum of the ended epoch is faulty, retired or cut off from the change, which exceeds the fault model.

## What went wrong on the way

- The first plan ran the confirmation beside the answers, to save a round trip. The lease must cover the time of the answers, and a fallback that started before a requested commit hung. It now follows them.
- Receipt times are best effort in an outage. With the confirmation they would have waited for a quorum, so they still ask the known voters. Their block times are confirmed.
- The mock ledger dates every block in 1970, so the test of a client without a quorum failed until its nodes committed a dated block on request.

## Without the client's clock

The first rule left a wrong answer: for 2 s plus the lag of the client's clock, an ended epoch's voters were believed. [C13](../docs/internals/recovery.md#epochs) replaces it. No cost below was timed.

| Option | Result |
|---|---|
| Only the quorum's lease | Sound, with the costs above, and a client that reaches no quorum reads nothing |
| Estimate the lag from certificates | They give a lower bound, and safety needs an upper one. An idle ledger's newest certificate is up to a minute old |
| Keep the wall clock for a client that has never reached a quorum | The same wrong answer, for whoever can block connections |
| A committed nonce for every lease | No clock at all, but each renewal delays a page by a commit, and followers would keep an idle ledger committing |
| **The quorum states its clocks, and a nonce replaces the quorum** | Chosen. A busy client still needs no request |

I had taken some interval for unavoidable, because an epoch can end while a confirmation is in transit. That does not matter if the confirmation starts after the answers. The interval comes from reusing it, so it is a lease, and
a lease is safe if its grantor waits. `submit` now does, and first [waits for the previous voters](bugs/bug-lagging-voter-confirmed-an-ended-epoch.md), which my first version missed. A fault within those 4 s is one from before the change, as far as anyone has been told.

**Inboxes still need a running quorum.** Take a client that reaches `f + 1` nodes and sees no commit. In one run they are honest, and the others are down. In another the epoch has ended, and they are retired or faulty, and omit an entry.
The client sees the same. Only a proof that a page is complete tells them apart, such as a counter per recipient under each header. That changes execution, snapshots and every verifier. It was not built, so this stays a known issue.

`status` needs no lease. It asks every node, and follows any that shows a later epoch. If it reaches only faulty ones, its summary names the others as unreachable, and never says that no action is needed.

## Inboxes without a quorum

A page that has every position of its range proves itself, and is read without a quorum. Any other page claims that the skipped leaves are not the member's, and the member sees only their hashes. Three ways around the lease were rejected on paper:

| Option | Wrong answer |
|---|---|
| Print the receipts, which prove themselves, and confirm the count later | A follower resumes after the last position, so it misses an omitted payment for good |
| Trust `f + 1` voters up to a size that the client has verified earlier | The size is true, but their keys may have been retired and stolen since |
| Trust all running nodes, if they are fewer than a quorum | A client that an attacker cuts off sees the same, with retired keys in their place |

A proof of each member's count in the header would need no voters, and a new format version. `an_inbox_is_read_without_a_quorum` is expected to fail.
