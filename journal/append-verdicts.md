# One verdict for an entry that the epoch does not admit

## Problem

Seven reproductions showed a committed payment reported as rejected, or an input committed in part. The length limit was checked in seven places and recipients in one.
Each used a cached epoch, the highest limit of all epochs, or one node's view of the stream. Earlier fixes had added an exception per interface.

## Options

| Option | Result |
|---|---|
| Add the missing exception to each place | Not built: the lowered limit had had three such fixes |
| Send everything, and let nodes refuse | A signed submission may commit through a faulty node, so no refusal is a verdict. Each invalid entry would cost a timeout |
| Voters refuse such entries | Would make the rule binding, but nodes of two releases would disagree about a batch. It needs a format version |
| Ask a quorum before every append | A round trip to every voter on the main path |
| **One rule, and one verdict for the entries that break it** | Chosen. An admitted entry costs a parse of its envelope on the client and on one node, and no request |

`Committee::check_admission` is the rule. `Client::decide_admission` is the verdict: a quorum confirms the epoch, and only then is the key or sequence number looked up, so the lookup covers all
earlier epochs. Stream writers, keyed rounds and `InputCheck` call it, and the command line, the gateway and Python use those. It replaced `EntryLimits` and the stream length that a writer fetched at its start.

## What remains

- The nodes' check of recipients is admission only. A faulty node can still commit a payment that a member has signed for a revoked recipient, or relay an old client's marker after the activation.
- A submission in flight at a revocation is refused, and its outcome is unknown. A keyed writer gives it up at once and sends the other entries again, which may then be reported as repeats. A numbered stream waits for the timeout, as after a lowered limit.
- A refused key and a failed signer are still rejections, although no repeat can be looked up then. Callers need to tell them from an outage, and the manual says that they are about this attempt only.

## A wrong guess

Removing the recipient check from `encode_entry` and leaving the rest to the nodes looked sufficient. But a submission is atomic, so one payment to a revoked member would have failed a gateway's whole round after 10 s.
