# A valid document says nothing false

## The problem

A receipt with a false `payload_base64` before the true one passed `verify`. The parser collected the entry's
fields in a map, where the last value wins. SQLite's JSON functions take the first, so a bank's database showed a
payload that the ledger never held, from a line that had verified. An added `"amount"` passed too. Python's
`verify_receipt` parsed the line a second time with another type, so it disagreed with `verify_lines`.

Reading the parser showed more of the kind: a receipt could carry an unchecked `old_checkpoint`, any optional field
could be `null`, Serde takes an array for a struct and `{"hybrid": null}` for a name, the hex decoder skips `0x`, and
nothing verified the operators' signatures in the record of a recovery plan.

## Options

| Option | Result |
|---|---|
| `deny_unknown_fields` on each type | Needed, and not enough. It does not work with `flatten`, and misses maps, `null` and arrays. Each new type must remember it |
| Accept only the bytes that we print | Rejects every receipt that went through `jq`, a database or an editor |
| Parse into a generic tree, check it, then convert | Not built. A tree takes 32 bytes per element, so a 256 MiB line of `[0,0,...]` would need 4 GB |
| **Parse, serialize again, and compare the two texts** | Chosen |

The comparison states the rule directly: the text may say nothing that the verified value does not. It needs no
knowledge of the types, so a new kind of document is strict without anyone's attention. Equal text ends the
comparison at any depth, so our own output costs one serialization and one `memcmp`. Certificates and epoch proofs
stay text until each distinct one is parsed once.

A line has one struct with the fields of all kinds. Each kind takes the fields that it verifies, and one that is
left over is an error.

The cost is a third more CPU. `verify` on 100,001 lines (279 MB), release builds, alternating, on a shared machine:

| | User CPU, three runs |
|---|---|
| Before | 0.83, 0.84, 0.80 s |
| After | 1.10, 1.15, 1.03 s |

**A wrong guess.** I first refused any plan whose record has signatures, since `recovery plan` seemed to write none.
It writes them when it completes a change that was in flight, and that test failed. They are now verified.

## Pretty-printed documents and reads

A streaming JSON parser would accept any layout, but after one truncated line it cannot find the next document, and a
crash leaves exactly that. So only a line with a lone `{` opens a document of several lines.

The leaves of `read` had no proof, except that a complete read gives the root. The last line now has the range proof.
It needs no request: the first page has the hashes on the left, and the last page those on the right. The verifier
meets the proof after the leaves, so it keeps them as at most 128 subtrees.

An 8 GB line aborted `verify` under `ulimit -v` of 200 and 500 MB, when its buffer doubled. A lower limit for lines
would have refused receipts with many epoch proofs, so the buffer now grows with `try_reserve`, and both cases exit 1.

## Hidden content

The same question arises for reads: what can a valid response leave out? A node could send a member's own entry as a
bare hash, which is also the honest answer for another member's entry.

| Option | Result |
|---|---|
| Remember the positions of own appends | Misses other processes, restarts and every command-line read |
| Look for gaps in sequence numbers | Misses the first and last entries of each stream in the range |
| Put the member's ID in the tree | Changes the leaf format, and shows each member the others' traffic |
| **Read such a page from `f` further nodes** | Chosen. One of `f + 1` is honest |

A page with a bare hash costs `f + 1` reads and a second round trip: 3 reads at 7 nodes, and 34 at 100. Auditors, and
members who read back their own entries, pay nothing. This was not measured under load. A request for only the
reader's positions in a range would make the confirmation cheaper. A pinned client has no second node, so it uses the
first option.

## Who is blamed

A checkpoint file with one changed digit made the client report a fork, because the file had no certificate. It now
has one, so damage fails verification before any node is asked. An audit of the cluster treats a bad page in the same
spirit: it continues on single nodes, and blames the ledger only when `f + 1` of them fail at one position.
