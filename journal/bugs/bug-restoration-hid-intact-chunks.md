# A restoration hid the intact chunks of its object

**Found by** an independent model tester of recoveries, as an untested lead.

**Symptom.** After a few bytes of an archived segment were altered, none of its entries was readable. If no peer had them, that lasted.

**Cause.** The restoration downloads the object into a local file, which hides it. It skipped a whole part of 1 MiB for one invalid chunk of 64 KiB, and the rest of the object after eight such parts.

**Fix.** It reads an altered or truncated part again by chunks. Only parts without any intact chunk count toward the limit, which ends the download of an object that is invalid throughout.
The list of damaged objects keeps the offset from before the download, because a later failed read can be beyond the end of the file.

**Cost.** 16 more reads for each damaged part.

**Test.** `a_restoration_keeps_every_intact_chunk_of_its_object`.
