# A start on a full disk repeats the correction of an object

**Found by:** an independent model tester of [that correction](bug-damaged-object-ends-every-start.md).

**How it showed:** A node with 148 KB free rebuilt `index/` over an object with one altered byte. It replayed its archive every second, and was not ready after 40 s. With 3 MB free it was ready in 1 s.
Release 0.5.0 is not ready either, and moves its log to `damaged/`.

**Cause:** `recover` writes each corrected segment before the archiver can evict a file, and a lack of space repeats the whole start.

**Not fixed, and not attempted.**

**Test:** the expected failure `a_rebuild_passes_one_altered_byte_without_space_for_its_segment`, with a simulated full disk.
