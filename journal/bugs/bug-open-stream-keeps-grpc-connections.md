# Idle clients kept the gRPC connections of a quorum read

- **Found by** an independent model tester of clients, as a regression of the epoch check in quorum reads.
- **Symptom.** After `open_stream` on 7 nodes, each idle client held 7 descriptors, and 200 clients exceeded a limit of 1,024.
- **Cause.** The cleanup kept a gRPC connection beside each remaining read channel.
- **Fix.** Its last pass drops every pooled gRPC connection that writers do not share. Calls in progress continue.
  That alone left up to 5.6 descriptors per client, because framed `Append` calls held the pooled connections. They now hold lazy ones.
- **Cost.** The next gRPC request connects again.
- **Still open.** During a quorum read and for 1 to 2 s after it, a client has 2 connections per voter.
- **Test.** `python/tests/sdk/test_open_stream_keeps_grpc_connections.py`.
