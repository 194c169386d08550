# An export with a future `--until` exited 0

**Found by:** an independent model test of the manual.

**How it showed:** A job that started early, or in another time zone, saved a part of its day. Only a warning on stderr showed it. `read`, `list`, `inbox` and `find` did the same.

**Cause:** An open range was read as far as it went.

**Fix:** Without `--follow`, these commands print nothing and exit 2, as `cutoff` and `statement` do. Printing the part and failing afterward would leave a file that looks complete.

**Cost:** A script that wants the entries so far must omit `--until`. The gateway and the SDKs still return them, with a header or a warning.

**Test:** `test_no_command_prints_a_part_of_an_open_range`.
