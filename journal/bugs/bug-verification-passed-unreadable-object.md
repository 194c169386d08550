# `status --verify` and a removal counted a copy with an unreadable object

**Found by** an independent model tester of the operators' tools.

**Symptom.** One evicted segment gave HTTP 403, or no response, on three of four nodes. Each logged the damage and then passed its verification. After the permitted wipe of the fourth, no node could serve those entries.

**Cause.** A pass only lists a faulty object, and the node answers once that list is empty. The archiver took a denied or slow object for intact, and removed it from the list unread.

**Fix.** Such an object stays listed until a read of it succeeds. That also corrects health after the scrubber has met it.

**Rejected.** Failing only the pass would leave health wrong. Restoring the object from peers would upload a whole archive again after a change of its storage class.

**Cost.** The node is no complete copy while the object is unreadable, and the archiver tries it in each round. With an object that hangs, a round takes three timeouts longer, so a round stops checking after 10 s.

**Test.** `an_unreadable_object_counts_as_damage_until_it_is_readable`, with a simulated store.
