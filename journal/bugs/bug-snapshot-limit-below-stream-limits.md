# The limit on a snapshot was below what the stream limits allow

**Found by** an independent model tester who reviewed the design, from reading. It was not reproduced on real processes.

**Cause.** A joining node banned a peer whose snapshot exceeded 512 MiB, about 11 million stream heads. 400 members may have 26 million.
The node would have caught up block by block, which takes days.

**Fix.** The limit grows by one head for each stream that any epoch has allowed. A transfer still cannot carry an item of over 4 GiB.

**Cost.** Not measured.

**Test.** `the_limit_on_a_snapshot_covers_every_allowed_stream`, which checks only the limit.
