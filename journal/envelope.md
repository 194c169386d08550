# The envelope

**Problem.** The bank that is paid could not see the instruction, a worker could not repeat an append without a sequence number, and finding a payment meant
exporting a week. All three need signed fields beside the payload: recipients, an idempotency key and a reference.

**Decision.** The fields are a prefix of the bytes that the member signs and the leaf hashes, so consensus, execution and the log do not know them.
[formats.md](../docs/reference/formats.md) has the encoding. The options were compared by their consequences, and only the chosen one was built.

| Option | Why not |
|---|---|
| Fields of the submission and the leaf | A second leaf format in every verifier, and a branch per entry in execution |
| Unsigned fields that the ingress attaches | A node could change the recipients |
| Parsing ISO 20022 in the nodes | Every node would depend on one message standard and its versions |
| Execution refuses an unknown recipient | The refused submission would block its stream. The SDK refuses before it signs, and a malformed envelope counts as payload |

**Traps.**

- A bank relays bytes that its customer chose. If those could start with an envelope, the customer would choose who reads them. So a plain writer refuses a
  payload with the marker, and the gateway, Python and the command line put an empty envelope before it.
- An old entry must not gain recipients at an upgrade. The marker includes 12 bytes of the ledger's ID, and counts only from the first epoch of format version 2.
- JSON shows the envelope as a field, and `payload_base64` has only the caller's bytes. Otherwise every consumer would have to strip the prefix.

## Completeness

A page of an inbox or a lookup proves that its entries match, and nothing about those that it lacks. So `f` other nodes count the matches in the same range of
positions, and the client accepts the page if none counts more. A count is 8 bytes, so the payloads cross the network once.

| Option | Why not |
|---|---|
| The same page from `f + 1` nodes | Three times the bytes and the reads of the log |
| A Merkle tree per recipient in the header | It proves completeness with one node, and puts the index on the commit path and into the agreed state |
| A hash chain per sender and recipient | It reveals a gap, and not a missing last entry |

A statement saves such counts, signed by `f + 1` nodes, with both cutoff proofs. Its receipts are in a strict order, so a verifier needs constant memory to see
that they are distinct. `audit --receipts` recomputes the counts from the log.

**A wrong guess.** The audit first ended a time range at the first block that is dated after it. Block times may decrease, and a cutoff follows the *last* earlier
entry, so it counted 16 entries where the statement had 32.
