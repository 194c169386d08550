# TCP urgent data stalls the sender's own framed call

**Found by:** an independent model tester. Reproduced on real processes, with the node paused while the bytes arrive.

**How it shows:** A caller sends one byte with `MSG_OOB` between two TLS records, and gets no answer to the second. Without that byte it does.
Other calls to the node work. No client of this project sends urgent data.

**Cause:** The kernel ends a read at the urgent mark. `TlsSocket::read_into` takes a short read for an empty socket, and waits for the next event.

**What failed:** Registering for priority events alone. Tokio reads a call's first request, and takes a short read for an empty socket too.

**Fix:** An event loop reads until `WouldBlock` once a socket has reported urgent data. The TLS connections that Tokio serves always do so.

**Cost:** One more system call after each read of a handshake, of gRPC and of framed reads, in nodes and clients. Open framed appends and peer connections have none.

**Test:** `test_urgent_data_does_not_stall_a_framed_call`, for a call's first request and for a later one.
