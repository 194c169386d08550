# A removal combined answers that were hours apart

**Found by** an independent model tester of the newest fixes. Another had suspected it from reading.

**Symptom.** Four nodes shared a directory. The prefix of the node to remove was deleted there between their answers, they counted as two copies, and the removal committed.

**Cause.** A node answers when its own pass ends, and was not asked again. A directory's ID is its lowest prefix name, which had changed. A node that failed after its answer still counted too.

**Fix.** Once the answers suffice, the client challenges those nodes again, without a new pass, until a round changes no answer. A node that fails, or changes its answer three times, is dropped.

**Rejected.** A single repetition has the same race. Merging directories with an equal `instance-id` helps only once that file is 3 minutes old, and not against a failed node.

**Cost.** At least one more challenge per counted node. A node that has failed delays the removal by the timeout.

**What remains.** Health counted such a directory twice until each node had listed it again. It now counts directories with an equal `instance-id` once, even separate ones with a copy of that file.
The double count remains while the file is too new to be reported. Damage after a node's pass counts only if that node has noticed it.

**Test.** `a_removal_counts_only_answers_that_hold_at_one_time`, with simulated answers.
For health, `a_shared_directory_counts_once_after_its_lowest_prefix_is_deleted` blocks one node's archiver to simulate the time between two listings.
`a_shared_directory_with_a_new_instance_id_counts_once_after_its_lowest_prefix_changes` is expected to fail.
