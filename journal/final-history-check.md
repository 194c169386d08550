# Recorded histories after the last fixes of 0.9.0

## The question for separate machines

With format version 3, several writers of one member append under idempotency keys at once, and nodes answer from a key index. Does a real power loss or partition
under that load lose an acknowledged entry, commit a key twice, or change an inbox or a cutoff? On one machine the nodes share a kernel, and its power losses are emulated.
The last runs on separate machines measured speed, and replayed no history. Seven nodes and two clients are the smallest cluster that answers this.
