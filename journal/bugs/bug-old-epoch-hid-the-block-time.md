# An unreadable header of an old epoch hid the block time

**Found by** the developers, from an untested lead.

**Symptom.** A node without `index/times`, and with one damaged header in an old epoch, never learned its block time. From reading, its status then objects to every configuration change without `--lower-block-times`.

**Cause.** The indexer repeated only the first gap, although the block time needs only the last two epochs.

**Fix.** After a failed read it fills the gaps of those epochs. Selections by time still fail until the header is repaired.

**Cost.** Not measured.

**Test.** `an_unreadable_header_of_an_old_epoch_does_not_hide_the_block_time`, on one node's storage.
