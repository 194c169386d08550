# Other languages, and the size of receipts

## Problem

Most banks run Java, where one append took 188 lines and had no failover. grpcio could not connect at all. Each change of a
configuration with 400 members added 39 KB to every later receipt.

## Gateway

It is a thin layer on the Rust SDK, so verification, grouping and failover exist once.

- **Callers number their entries.** An idempotency key would need a durable table in the gateway. The ledger already is one.
- **One writer per stream.** A writer per request would cost two reads and a handshake each. Consecutive requests share one.
  Any other request drains it and opens the stream again, which is slow, rare and simple.
- **Every 5xx is `unknown`**, also when the SDK says that this attempt sent nothing. HTTP clients repeat requests by themselves,
  so an earlier attempt may have committed, and `rejected` would invite a second payment.
- **The checkpoint is saved before the response.** Saving it once a second would be faster, but a restarted gateway could then
  deny an entry that it had acknowledged. One write serves all waiting requests.

## Two gateways on one stream

Appends that alternated between two gateways took 1,019 ms each, against 16 ms through one. Each gateway took its own queue for the
stream's head, so it waited the whole reordering timeout for a predecessor that the other had long committed.

| Option | Outcome |
|---|---|
| Document a sticky load balancer | A failover and the return still wait, and round robin is the default of HAProxy and nginx |
| Gateways that know each other | Not built: it needs membership and a protocol, and the ledger already has the answer |
| Ask the ledger first, under the stream's lock | Not built: every reordered request of one gateway would drain its pipeline |
| Wait for the local queue and ask the ledger concurrently | Chosen. The query is `open_stream`, so its success is also the writer |

Concurrent requests on one stream are not pipelined across gateways, because a submission names its predecessor's salted leaf. So the
manual's configurations hash by stream. Each turn also costs a new TLS connection, since a writer owns its connection.

Behind HAProxy 2.6 and nginx 1.22, each with hashing, round robin and TLS, the Java example appended 20,000 lines exactly once
through 7 kills, and repeated 0 to 3 requests. nginx repeats a `PUT` by itself, so a caller cannot know that a rejection was the first attempt's.

Gateways on two machines share no checkpoint, so a read through one can miss an append through the other. Asking a quorum for its
newest checkpoint would only narrow that window, since a receipt can precede the certificate's arrival at most nodes. Every read takes
`min_size` instead, which closes it.

## Truncated responses

The first design relied on the missing last chunk, "which every HTTP client reports". That was wrong: HTTP/1.0, nginx's default toward
a backend, has no chunks, and a file that `curl` left behind verified.

| Option | Outcome |
|---|---|
| A last line that marks the end | Breaks every program that counts receipts |
| An error line before the abort | A killed gateway writes none |
| Refuse HTTP/1.0 on streamed routes, and end each chunk 2 bytes before a line's end | Chosen. A complete response has the same bytes as before, and one that is cut at a chunk ends in invalid JSON |

A follower needs each line at once, so it has only the missing chunk.

## Idle clients and rotated keys

A client learned epochs only from nodes, and authenticates nodes by the keys of its epoch. It now also polls the epoch file.
Reloading only after a failed handshake would miss nodes whose old address drops packets, so every attempt polls, at most every 250 ms
and off the runtime's threads. The first version exposed a race: an epoch that arrived between a request's choice of a node and its
attempt failed the request. A test that only rotated keys passed, and one that also replaced nodes found it.

## Stock gRPC libraries

The first guess was that BoringSSL only fails to verify Ed25519, so nodes got a second certificate with an ECDSA key. grpcio then
failed with `NO_COMMON_SIGNATURE_ALGORITHMS`, also against `openssl s_server`: it cannot sign with Ed25519 either. Both sides may
now present an ECDSA key that their configured key has certified. The configuration's format is unchanged.

Two more guesses were wrong. OpenSSL checks the signature of a trusted root with `-check_ss_sig`, and the client had signed the node's
root. Fetching a true self-signature would have needed every node online, so a root with a discarded key certifies the host key.
A handshake from .NET 10 then showed that it had accepted the old root, and failed for another reason: it omits a self-signed
certificate from its own chain, so the node never saw the member's key. That certificate has a discarded root too.

## Rustls beside `ring`

Rustls panics in `ClientConfig::builder` if both of its providers are compiled in, and Cargo unifies features.

| Option | Outcome |
|---|---|
| Install a default provider from the SDK | Too late if the application builds its configuration first, and it breaks one that installs its own |
| A Cargo feature for `ring` | The default would still panic |
| `rustls-graviola` | Needs processor features that some virtual machines hide |
| Connect rustls to aws-lc-rs in `tls/provider.rs` | Chosen. It has no arithmetic, and every test runs it against the stock provider, which servers keep |

## Receipts

Epoch proofs moved to `cluster.epochs.json`. The SDK writes it before it adopts the epoch, so no caller holds a receipt that its
file cannot verify. The checkpoint file had the proofs too, and is written with every response, so they moved to a file beside it.
