# HF6: a declaration left both sites without hot copies despite `--evict=false`

**Found by** an independent tester of files and the archive, a model.

**Symptom.** Site b was rebuilt from its archive, and site a was declared destroyed and rebuilt. Both had 0 of 16 hot files, and no finding.

**Cause.** The [fix of GV9](catch-up-omits-hot-copies.md) changed the drain, but the declaration still settled each file by its bundle. The rebuilt peer then took the missing hot copy for an eviction.

**Fix.** Without eviction, the declaration promotes each owed file from its bundle. No peer is left to tell which files were evicted earlier, so it promotes those too. It stops promoting when the disk of the shard's leader has less than twice its reserve free, so that a large archive does not fill the hot tier.

**Tests.** `TestDeclarationRestoresHotCopiesWithoutEviction`.

**The finder's script.** Both sites have 16 of 16 hot files.

**Cost.** With `--evict=false`, such a declaration reads the archive once more and writes the hot tier. Files beyond the free space stay only in their bundles.
