# Keyed streams counted toward a member's limit

**Found by:** an independent test of the clients.

**How it showed:** After 40 keyed commands on 14 keyed streams, a member's 1,011th numbered stream was refused at a limit of 1,024. A numbered append on a keyed stream waited for its whole timeout, and had an unknown outcome.

**Cause:** The nodes had learned about keyed streams, and the clients' two counts of `ListStreams` had not. No client checked a stream's ID.

**Fix:** `Committee` has the count and the reserved range, for the client, the gateway and the node. A reserved ID is a usage error when the stream opens.
A second independent test found that this also refused `--first-sequence 0` on an existing stream of that range in format version 2, so a quorum now confirms that the stream is new.

**Tests:** `before_version_3_only_an_existing_stream_of_the_reserved_range_opens`, `test_keyed_streams_take_no_numbered_entry_and_do_not_count_toward_the_limit`.
