# A changed list from a pipe paid twice

**Found by** an independent test of the comparison of lists under one `--idempotency-key`.

**Symptom.** The piped list `a BAD c` rejected its second line and committed `c` as `K/3`. The retry `a c` exited 0, and paid `c` again as `K/2`.

**Cause.** Only regular files were compared with the committed keys that follow an unused one.

**Fix.** The command looks the keys up before a pipe's first line. If a committed key follows an unused one, it buffers the pipe up to the last committed key, and compares that like a file.

**Cost.** An input of one line needs that lookup too, and so a quorum. While the command buffers, a producer that awaits each receipt blocks it. It says so on stderr, and waits as for any other input.

**Still open.** A retry with a single file is not compared with `K/2`. That would add a quorum and a lookup to every single payment, and refuse `2027` after an unrelated `2027/2`.

**Test.** `a_changed_list_under_one_idempotency_key_appends_nothing`, and `known_issue_a_list_that_has_shrunk_to_one_file_appends_nothing`.
