# An old counter returned from the slots of the other size

A record whose lock has over 53 signatures goes to long slots, and the short slots kept their last records. If both long slots and their mirror were destroyed, the enclave
started with a short record of any age, and without lost state. The same damage to short slots alone has always meant lost state. The reverse case existed too. No release had long slots.

It was found by reading. A write now first erases its slot's counterpart of the other size, once after each start and at each change of size.
`no_counter_returns_from_the_other_layout_once_the_slots_and_the_mirror_are_erased` covers both directions.
