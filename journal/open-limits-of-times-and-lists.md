# Open limits of times and saved lists

The first three have an argument that no design avoids them. The others have a test that is expected to fail.

## A list without its first and last lines

A receipt must verify offline by itself, and a file may hold any selection of receipts. Each line of a list has all that its receipt has. So whoever holds a list can make the very file that a member has who saved only the
middle receipts, and `verify` must accept that file. A signature of the list's count does not help, because it is removed with those lines. Only a reader who demands such a signature can notice, which is what a statement is for.

That argument covers an editor who removes the markers too. The accident [is fixed](bugs/bug-list-without-both-ends-verified.md).

A list of 0.8.0 or earlier is the same case without an editor. Its middle lines have no marker, so they are byte for byte a file of single receipts, and no later verifier can change what was saved.

## A fetched receipt is dated after an outage

A faulty leader collects a quorum's votes, gives the certificate to the client alone, and stops. An outage follows. The honest voters have at most `quorum - 1` votes for that block, so they cannot form the certificate again, and the next one
is dated after the outage. A fetched receipt needs some certificate, so no design gives it the original's time. Wiping the nodes that had the certificate leaves the same state. That case [is fixed](bugs/bug-wiped-nodes-dated-a-receipt-after-an-outage.md), unless the server of the blocks withholds the certificate.
The receipt's claim stays true: the entry was recorded by then.

## A block that commits after an outage keeps its time

A quorum has locked a block and voted for it. In one run the leader collects the votes, gives a client its receipt, and is cut off. In another the votes are lost. The other nodes see the same in both. The first run forbids a time after
that receipt's, which could move the entry past a cutoff. So the block keeps its time in the second too. The time is still true in one sense: a quorum held the entry at most 10 s later.

Test: `assumption_a_block_that_commits_after_an_outage_has_a_recent_time`.

## The only reachable node postdates a fetched receipt

Every later certificate proves an entry too. A client that reaches `f` nodes or fewer has no honest answer to compare with.

| Option | Why it is not done |
|---|---|
| Refuse the receipt | No receipt could be fetched while most nodes are down, although its proof of inclusion is valid |
| Require linked headers down to the entry's block, and refuse only otherwise | The likely fix. Nodes send them only within 250 ms of the certificate, so an honest receipt after an outage would be refused until they send longer chains |

A second attempt, also on paper: the chain must hold in every honest case, or the last nodes of a disaster could serve no receipt. It is missing for an epoch's first block, across epochs, next to a loss, and on nodes of 0.8.0. At the peak
it would also have hundreds of headers per group. And across an outage it proves nothing, by the argument above. The refusal would so cost true receipts, to exclude one that is true but late.

Both attempts followed `parent`. [Following `prepared`](bugs/bug-only-reachable-node-postdated-a-receipt.md) fixes format version 3.

It cannot apply before: a faulty node would pose as one of 0.8.0, which has no request for headers, and so the client would have to refuse the true receipts of those nodes too.

Test: `known_issue_the_only_reachable_node_cannot_postdate_a_receipt_of_format_version_2`.

## Entries are dated ahead before an upgraded ledger's first close record

Those blocks have the highest header time so far, because 0.7.0 exported that. Another definition would change those exports. Without an echo round, `k` faulty reports force a block that is dated ahead, so no rule for votes keeps it out.
A leader could hold back entries until the first close record, but a faulty one would not, and its block would be forced as well.
Honest nodes could admit no entry until then, but a member may send its entry to a faulty node. Only the member's client could wait for the close record, and a rolling upgrade would then stop its appends until the nodes can close. No code was tried.

Test: `known_issue_faulty_nodes_date_no_entry_ahead_before_the_first_close_record`.
