# TCP urgent data stalls the sender's own framed call

**Found by:** an independent model tester. Reproduced on real processes, with the node paused while the bytes arrive.

**How it shows:** A caller sends one byte with `MSG_OOB` between two TLS records, and gets no answer to the second. Without that byte it does.
Other calls to the node work. No client of this project sends urgent data.

**Cause:** The kernel ends a read at the urgent mark. `TlsSocket::read_into` takes a short read for an empty socket, and waits for the next event.

**Open.** Reading until `WouldBlock` would add a system call to each read. Registering for priority events would not, but with that alone the test still failed.
From reading, Tokio reads a call's first request, and takes a short read for an empty socket too.

**Test:** `test_urgent_data_does_not_stall_a_framed_call`, which is expected to fail.
