# Compressed lengths let a member test guesses of another's payload

**Found by:** a review of the threat model's limits.

**How it showed:** Beside another member's payload of 2,000 bytes, a correct guess gave a group of 1,149 bytes, and a wrong one 2,000. TLS does not hide that from whoever watches the nodes' links.

**Cause:** One Zstandard frame held several members' submissions. The sample that decides whether to compress also counted the distinct byte values of all members together.

**Fix:** A group and a sample each end where the member changes. A batch's length is a function of the sum of lengths that each depend on one member. Decoding is unchanged, so stored logs and nodes of 0.8.0 are unaffected.

**Cost:** Payment messages take [15% to 28% more](../compression.md#one-member-per-group) stored and sent bytes.

**Tests:** `a_correct_guess_of_the_payload_of_another_member_changes_no_compressed_length` and `a_correct_guess_of_the_byte_values_of_another_member_does_not_decide_the_compression`.
