# PM5: a request got the failure of a fetch that began before it

**Found by** a developer, a model, as occasional failures of `TestCorruptCopiesAreBypassedAndRepaired`. The confirmation of [fetched copies](fetch-revives-purged-file.md) made them more frequent.

**Symptom.** After all of a site's copies of a file had rotted, a check answered 503 although the other site had the file.

**Cause.** The check dropped the damaged copies, and joined a running fetch that had just read or stored those copies. That fetch then failed to read, store or pin them.

**Fix.** A request repeats a fetch that began before it and has failed in one of these ways, as it already did after an answer that the file is absent.

**Cost.** Such a request can wait for two fetches before it fails.

**Test.** `TestCorruptCopiesAreBypassedAndRepaired`, which meets the race only in some runs on busy cores.
