# Health counted separate servers with equal names as one copy

**Found by** an independent model tester of archives, who tried to break earlier fixes.

**Symptom.** Each of 4 operators had its own server at `http://minio:PORT`, with one bucket name. Health counted 1 copy and tolerated no
failure, and a wiped node was not ready while it fetched its history.

**Cause.** [The count](bug-shared-archive-counts-as-copies.md) identified a bucket only by its host, port and name.

**Fix.** A node creates a random `instance-id` at its URL if there is none, reads it in every round, and reports its digest with that of the URL.
Different objects at one URL prove separate servers. The object cannot replace the bucket's ID, because two prefixes of one bucket would count
twice. A node that cannot read it adds no copy.

**Cost.** One small read per round, and 65 bytes per report. A new object [counts only after 3 minutes](bug-shared-bucket-counts-twice.md).
Servers with equal names still count once if their prefixes differ.

**The check before a removal** at first still used the bucket's ID alone. Its answer now has the instance ID, from a new read, and it counts with the
same function as health. Tests: `separate_servers_with_equal_names_are_separate_copies`, `a_challenge_distinguishes_separate_stores_with_equal_names`.

**Test.** `only_different_instance_ids_at_one_url_count_as_separate_servers` and
`nodes_with_one_url_have_one_instance_id_exactly_if_they_share_the_store`.
