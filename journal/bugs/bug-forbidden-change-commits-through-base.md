# A change that reuses an ID could commit through a view's base

**Found by** the developers, from reading. Reproduced in a test of the core.

**Cause.** A batch that breaks C7 is useless, so no node logs it. But after a start that rule yields for any reported block, because release 0.1.0 voted
for such blocks. Faulty reports could thus make it a base, whose ancestors no vote rule checks. It also took operators who sign such a change with an old executable.

**Fix.** For C7 that exemption also needs a waiver (B6), and a node that has logged such a block requests one. No honest node logs one without a waiver, so faulty
nodes alone get none. After an upgrade from 0.1.0, more than `f` holders get the block accepted, and with fewer V4 can discard it. A certified block
stays acceptable. Refusing to log changes no safety rule.

**Cost.** If 0.1.0 stopped with such a change on exactly two of seven nodes, and two others stay down, appends wait for one of those.
A recovery plan that operators sign with an old executable still bypasses C7, and reads stay filtered.

**Test.** `a_base_that_reuses_a_key_is_logged_after_a_start_only_with_a_waiver`.
