# One file of a partly committed list paid twice

**Found by:** an independent review of [the fix for changed lists](bug-changed-list-paid-twice.md).

**How it showed:** An attempt with the files `a c` under the key `K` had committed only `c`, as `K/2`. A retry with `c` alone committed it again, as `K`.

**Cause:** A single file was not compared with the later keys.

**Fix:** If `K` is unused, the command compares the file with each committed later key, and appends nothing if one has it.

**Rejected:** A refusal whenever a later key is committed, as for a list. A caller may use `K` and `K/2` for two payments of its own, and the retry of `a` alone is correct.

**Cost:** A keyed single file needs one more lookup, of 1,024 keys. Two equal payments under `K/2` and then `K` are refused.

**Test:** `a_list_that_has_shrunk_to_one_file_appends_nothing`, which was expected to fail.
