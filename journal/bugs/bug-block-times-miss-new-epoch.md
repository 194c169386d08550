# A request for block times never learned a newer epoch

- **Found by** an independent model tester of the clients.
- **Symptom.** After three key rotations and with two nodes down, every `get_block_times` of an idle client timed out.
- **Cause.** The answers have no certificate, so nothing revealed the epoch. Nor did a request start again when the voters changed.
- **Fix.** After 1 s without agreement the client fetches the epochs. It asks again if there is a newer one, also after a failure.
- **Cost.** A slow request connects to every voter once.
- **Test.** `a_request_for_block_times_finds_nodes_that_have_moved`.
