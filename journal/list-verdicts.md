# One true verdict for an incomplete list

**Problem.** `verify` guessed what the user had meant. It took a list's first receipt for a selection, and a gap for a time range, so a list of 50 passed
without 30 receipts. It also passed an auditor's read whose payloads were replaced by hashes, with the same words as the original.

Two files with the same bytes must get one verdict, and it must be true of both: the lines are valid, and the list is incomplete.

## Gaps and a missing start

| Option | Result |
|---|---|
| A trailer line, or a new field | Breaks programs that parse each line as a receipt, and verifiers of earlier releases |
| Every gap is an error | A time range has gaps after block times have decreased, so a complete response would fail |
| A marker on every line | No receipt from the middle of a list would verify alone. [Added later](bugs/bug-list-without-both-ends-verified.md) all the same |
| An end marker without a start is an error | The manual told users to remove leading white space from selections, which leaves that marker |
| A marker with the number of skipped entries after each gap, and with 0 on the last line | Built first. A caller that trims the whole body removes the start marker, and its complete list then failed |
| A marker with the number of earlier lines, after each gap and on the last line | Chosen. A trimmed body still has those lines. One test tries all 512 selections of each of three lists |

The gateway now holds back the whole newest line, because its marker precedes it.

A list of 0.5.0 to 0.7.0 has no such marker. At first every gap in one was an error, which called a complete, stored list of a time range incomplete. Its last line
shows its release, so such a gap is now named and gives exit code 1 only with `--require-complete`.

The only line of a read without leaves has both markers. The first version of the checker let it end a truncated read before it, so a poll that found
nothing completed the file. The independent verifier did not, and the random test of joined responses had only receipts.

Markers detect accidents. Whoever removes lines can remove the markers too, and every JSON library does. A bare hash is also a true statement, and a member's
read has many. So the verdict states what valid lines leave unproved: each gap, and the number of leaves without content. That needs no marker, and covers
the output of `nuvale list` and of every earlier release. Gaps include the sequence numbers within a read. Without them, a member's read that had lost its own
payloads got the verdict of any member's read.

| Default for gaps and bare hashes | Result |
|---|---|
| Exit code 1 | Fails every member's read of a shared ledger, and any two receipts that are not consecutive |
| Exit code 1 for a gap of a stream within one read, which no node sends | Whoever removes payloads removes the stream's first or last ones too, so exit code 0 would mean no more. It would fail a read that its owner has redacted |
| Exit code 0, and the verdict names them | Chosen |

## A failed follower

`read --follow` printed its only checkpoint line at a clean end. It now prints it after an error too.

- A checkpoint line after each page also survives SIGKILL, but programs that expect one such line at the end would break. It is `--page-checkpoints`.
- A failed read without `--follow` still prints none. That line would make the output look complete.
