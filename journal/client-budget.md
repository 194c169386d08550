# One budget for clients

**Problem.** One member key made a node hold 8.7 GB on one connection, with partial requests or unread responses. 300 idle
connections at `nofile=256` stopped 6 of 7 nodes. Limits counted calls, and gRPC buffered a request before the call had its
permit and a response after it had returned it.

## Where to charge

The first two were rejected from the sources of tonic, hyper and h2, without a run.

| Option | Why not, or why |
|---|---|
| A tower layer around tonic's server | It cannot see bytes inside the HTTP/2 window, up to 4 MiB a connection. Tonic also keeps the buffer of a stream's largest message for the life of that stream |
| Charge each call its whole window in advance | 4,000 calls fit only with windows of 64 KiB, which allow 6 MB/s at 10 ms |
| Serve HTTP/2 with `h2`, and keep tonic for routing unary calls | Chosen. Bytes are charged as they arrive, and a charge is part of the `Bytes` that it pays for, so neither the ingress nor the read path keeps accounts |

A framed request can wait for its charge, because its length comes first and TCP holds the rest. A gRPC request is refused
instead: waiting calls would fill the connection's window, and block the calls that hold the memory.

Decoding can multiply a request by seven, since an entry of one byte gets a leaf hash of 32. The request is scanned for its
entry counts, and charged for them, before it is decoded.

## How to share

A fixed limit per key is either too small for the busiest member or, times 400, too large for the node. An account may
instead hold an eighth of what is free, as switches share packet buffers. One key gets 71 MiB, and 400 greedy keys still
leave something for a small request.

I first kept waiting reservations in order with an async mutex. A pipelined read connection whose socket is full does not poll
its reads, so it could be handed that mutex and stall every connection of its key. A task now grants the reservations.

## Descriptors and handshakes

The limit is divided at the start. A connection without a key holds one of a bounded number of handshake slots, and loses it
after 250 ms without a byte if most slots are taken. Evicting the oldest handshake was rejected on paper: in a reconnect
storm it discards work that is almost done. Someone who sends a first byte can still hold a slot for 5 s.

## Many hostile keys

370 keys with 4 connections to each node, beside 30,000 appends/s, one run each on a shared machine. No append failed.

| Peak memory of a node, and p99 of appends | 640 MiB, as above | 448 MiB, and the changes below |
|---|---|---|
| Partial requests | 755 MB, 46 ms | 588 MB, 42 ms |
| Unread responses | 926 MB, 3,312 ms | 683 MB, 985 ms |
| Long polls | 854 MB, 1,590 ms | 550 MB, 51 ms |

Framed calls were not charged at all, and each commit woke every long poll. Waiters are now ordered by the size that they
await. The counts of a key's connections and calls were then redundant, and are gone. Accounts that fill their shares one after
another leave a geometrically falling remainder, so small shares have a reserve.

The growth over 1,700 idle connections was 35 KB for each framed `Append`, which is charged 34. An even mix of gRPC and framed
reads took 68 KB and was charged 48, and now 56.

448 MiB was still too much. At the peak on an idle machine, 100 hostile keys gave 680 MB, 884 MB with two nodes that flood and
replay, and 933 MB with two that catch up after a pause of 8 s. The budget is now 352 MiB, and a share a third of what is free.
Without hostile keys, memory went from 387 to 431 MB while the ledger grew from 5 to 24 million entries under random reads.
