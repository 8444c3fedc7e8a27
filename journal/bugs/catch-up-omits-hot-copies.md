# GV9: a catch-up stored no hot copies despite `--evict=false`

**Found by** an independent tester of the archive, a model.

**Symptom.** After an outage longer than `--archive-after`, site b had hot copies of 0 of 20 files, and served none without its archive.

**Cause.** An intact bundle settled an owed file, whatever the conditions of an eviction were.

**Fix.** The drain asks the peer which of these files it still has hot, and promotes those from this site's own bundle. Cleanup then evicts them under its usual conditions. With `--evict=false`, a file for which the peer cannot answer stays owed. The copies that release 0.3 has omitted are not restored; the scrub after the upgrade verifies their bundles.

**Rejected or failed.** Promoting every owed file with `--evict=false`. A move sets that flag, so a rebuild would have copied the whole archive into the hot tier.

**Tests.** `TestCatchUpKeepsHotCopiesWithoutEviction`.

**The finder's script.** Site b has hot copies of 20 of 20 files.

**Cost.** Two batched lookups per page of owed files that bundles contain.
