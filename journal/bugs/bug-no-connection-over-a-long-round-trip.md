# No peer connection was made over a round trip of 1 s

**Found by** an independent test of the consensus core.

**Symptom.** A node that the quorum needed restarted behind such a link, and appends stopped.

**Cause.** The dialer starts a TCP handshake every 250 ms, and ended all of them after 1 s to limit their number. The acceptor also replaced a connection whose first frame took over 2.5 s.

**Fix.** That timeout is deleted. The first attempt stays open, and each later one replaces its predecessor, so an unreachable peer costs two sockets instead of four. Every step of a new connection has the 5 s of a TLS handshake, which is the stated limit on the round trip.

**Cost.** A peer that has moved from an address that drops packets is dialed at the new one up to 5 s later, instead of 1 s.

**Test.** `a_restarted_node_connects_over_a_round_trip_of_1200_ms`, in the timed simulation, which has its own copy of the dialer. The real one was not run over such a link: a proxy cannot delay a TCP handshake.
