# Three connections to each peer

**Problem.** Votes, batches and pages of catch-up shared one socket, one outbox of 32 MiB and four threads. A heartbeat could
wait behind seconds of payloads, or be dropped with them, and a leader then looked dead because it was busy.

| Option | Why not, or why |
|---|---|
| Priorities in one outbox | A vote still waits behind what the socket holds, and behind the verification of earlier batches. Not built |
| QUIC streams | They share one congestion window and one task, and need a new transport and firewall rules. Not built |
| One TCP connection and one set of threads per class | Chosen. It needs no new port |

A page stays in order with its batches on the catch-up connection, and an offer of batches follows them on the payload
connection. A peer counts as connected only with all three, so the loss of any one makes consensus repeat what it had sent.
A batch on the control connection closes it, or a faulty peer could make the control thread verify signatures.

## What it gains alone

Simulated, seed 0, 150,000/s, with the same consensus and the earlier flow control on both sides. The change includes
handshakes on threads of their own.

| Run | One connection | Three |
|---|---|---|
| `lan`, 7 nodes, p50 / p99 | 4.70 / 6.86 ms | 4.71 / 6.80 ms |
| `lan`, 31 nodes | 10.39 / 13.86 ms | 10.62 / 14.19 ms |
| `measured`, 7 nodes | 29.6 / 40.8 ms | 29.4 / 41.3 ms |
| `measured`, a partition of 3 s, failed appends of 2.1 million | 690,459 | 723,688 |
| `measured`, 10 of 31 nodes killed, a timeout of 3 s, failed appends of 1.05 million | 266,842 | 320,268 |

A healthy cluster gains nothing and loses little. I had expected the faults to improve, and both got worse: separate sockets
do nothing about a backlog of uncommitted bytes. What the change gives is isolation, which a process test shows with a peer
that does not read its payloads. It was not measured on separate machines.

## The consensus thread's queue

That thread first kept one queue for all inputs, in which each connection could have 2 MiB. The worry was batches, but they cost
the thread only a few microseconds each. The real fault was a peer that fills its 2 MiB with valid signatures: `flood-messages`.

| Two such followers at the peak, simulated on `lan` | p99 |
|---|---|
| One queue in the order of arrival | Nothing commits while they flood |
| One queue per connection, equal shares of time, and the replica advances every 1 ms | 41 ms |
| The same every 250 µs | 24 ms |

Not built: taking turns by message, under which cheap votes get as many turns as expensive floods and fall behind; a priority for
the control connections, which is where the flood is; and ignoring a peer after an invalid message, since none is invalid.

## Versions

Protocol 1 put its version in the TLS protocol name, so a mismatch was an unauthenticated alert in a debug log. The version
and the ledger ID are now the first bytes after the handshake, and both sides log both values. A node of protocol 1 still
fails in TLS, which the newer node reports as that version.

## A wrong first impression

Two simulation tests then showed a leader change in a healthy run. It was the cold start: a node whose poll is answered after
the first view change serves clients, and asks for one more view half a second later. The simulation began its load once all
nodes served, and now waits until they are active.
