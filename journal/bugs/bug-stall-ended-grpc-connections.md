# A short stall of a node ended its gRPC connections

**Found by:** a model's review of the code against the source of h2.

**How it showed:** A node paused for 0.6 s while 30 calls of a grpcio channel expired. It then sent `GOAWAY too_many_resets`, and a call with a deadline of 20 s failed.

**Cause:** h2 reads all that has arrived before it hands over one call, and ends the connection at the 21st call that is cancelled by then.

**Fix:** The limit is that of open calls, 2,048. That alone only moves the defect: a cancelled call is not open, so a client that keeps the limit can still queue any number during a stall. So h2 reads
at most 22 KiB, the frames of 1,024 cancelled calls, until the node has taken every call from its queue. The node starts no task for a cancelled one.

**Cost:** A gRPC connection yields to the scheduler after each 22 KiB. It was not measured. The framed protocols are unaffected.

**Not changed:** The connections of a starting node and of a revoked key keep h2's default. They close after their first call anyway.

**Test:** `a_call_is_answered_after_more_cancelled_calls_than_may_be_open`, with 20,000.
