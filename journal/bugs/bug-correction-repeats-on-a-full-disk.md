# A start on a full disk repeats the correction of an object

**Found by:** an independent model tester of [that correction](bug-damaged-object-ends-every-start.md).

**How it showed:** A node with 148 KB free rebuilt `index/` over an object with one altered byte. It replayed its archive every second, and was not ready after 40 s. With 3 MB free it was ready in 1 s.
Release 0.5.0 is not ready either, and moves its log to `damaged/`.

**Cause:** `recover` wrote each corrected segment before the archiver could evict a file, and a lack of space repeats the whole start.

**Fix:** The start keeps only the offset and the original value of the byte, and every read applies them before it checks the tags. A verification still reports the object as altered, so the archiver
downloads the corrected bytes once it has freed space, and uploads them. After the replay, the start also saves the segments that fit beside the reserve.

**Cost:** One more download of each such segment. If the node restarts before a segment was saved or restored, it repairs that one from its peers, or corrects it in the next rebuild.

**Test:** `a_rebuild_passes_one_altered_byte_without_space_for_its_segment`, with a simulated full disk.
