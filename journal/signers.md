# Signers

## Problem

Every key was a plaintext file, and the SDK held a `SigningKey`. It signed inside the writer's turn, and in each TLS handshake. A bank keeps
its keys in an HSM, which takes 1 to 5 ms per signature, makes about 1,000 a second, and can fail or hang.

## Where the writer waits

| Option | Result |
|---|---|
| Call the HSM in the writer's turn | Rejected by reading. Writers share a few threads, so one hung call stops all streams |
| Put the unsigned submission in flight, and hold back only its sending. A submission names its predecessor's leaf and not its signature, so a stream can have many signatures in progress | Rejected. The entries would count as sent, so a failed signer gives "unknown" for entries that never left. Hedges and resends would each need the same wait |
| **One signature in progress per stream. Entries stay unsigned until it arrives** | Chosen. The append machine has one flag more, and its existing timeout rejects unsigned entries as `NotSent` |

A group has up to 256 KiB, so one stream carries about 46,000 entries of 1,100 B a second at 5 ms. Many streams queue for the HSM, and their groups grow by
themselves, with no rule for it. The price of one signature at a time is half a signature's duration of added latency on average.

A signed submission is used only if the stream's head and its payloads are still those of the next group. Otherwise it is dropped unsent. A local key signs
inline as before, and pays one comparison.

A failed signature is repeated until the entry's timeout, and not reported at once. An HSM's failover then costs time and no append.

`examples/external_signer.rs` offered 25,000 entries of 1,100 B a second for 10 s, as one member, through a simulated HSM of five sessions with at least 5 ms per signature.
Seven nodes of a development build shared a 32-core machine that other work overloaded. No entry failed in any run.

| Streams | p50 in ms, three runs | p99 in ms |
|---|---|---|
| 1 | 21.0, 21.5, 20.1 | 33, 36, 35 |
| 16 | 46.7, 47.4, 45.5 | 71, 74, 80 |

Sixteen streams wait for each other's signatures, so a member with a slow HSM should use few.

## TLS

Rustls signs synchronously, so the HSM certifies an ECDSA key, which nodes already accepted for stock gRPC clients. The certificate library signs synchronously too. It gets a
stand-in that records the signed bytes, and the signature replaces the certificate's last 64 bytes.

## PKCS #11

The binding is `cryptoki`. Each call runs on a new thread, which costs far less than the signature and leaves no pool to repair after a hang. A semaphore
of 16 bounds the hung threads. A refused PIN is never repeated, because the writer's retries would lock the token within a second.

## Two signing keys

A submission does not name its key. The first version verified it at once with the newer key, and then with the older. With 400 members that had both keys and signed with the older,
p99 at the peak was 0.4 to 4 s, because each failure fell back to the slow verification. Both equations now join the batch, and one must hold. `ledger_age.py` then gave a p99 of 25 ms
for those members, and 28 ms for a new ledger, in one run each on a shared 32-core machine. A member with one key still pays one equation.

## A refused key

An append with a replaced key waited for its whole timeout. The writer now asks a quorum after a refusal, and ends its entries with the answer. Entries that were sent stay *unknown*, also
at the stream limit: a faulty node could keep the submission until the operators raise the limit. The gateway therefore answered 504 at once, and not 409.

It now avoids sending such an entry. Requests with sequence number 0 run at once while the member's streams and the starting ones fit into the limit, and otherwise one at a time, so each loser is
rejected when it opens its stream. Running all of them in turn would take 1,024 commit latencies for a member's first streams. Separate processes that compete for the last stream still get *unknown*, with the cause.
