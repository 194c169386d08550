# A node with a hung enclave kept ending views

**Found by** an independent test of the consensus core: 10 to 13 leader changes in 58 s while an enclave was paused.

**Cause.** A node that needs a new view to vote sends another rejoin record every 500 ms until it has voted. It did so also while its enclave was not answering.

**Fix.** It sends none while a request for its counter is pending.

**Cost.** None.

**Test.** `a_restarted_node_whose_counter_hangs_ends_no_further_view`, in the simulator. The case with the overflowed queue was not run again.
