# GV18: a declaration removed sealed envelopes whose bundles were intact in a moved archive

**Found by** an independent tester of the archive, a model.

**Symptom.** Site b's archive had been moved, and the configuration still named the old directory. After a wipe, b attached that by itself. When site a was destroyed, the declaration removed 20 of 20 sealed envelopes.

**Cause.** A move kept the archive id, so the abandoned location had a valid `identity` for good, and its listing counted as a definite answer.

**Fix.** `identity` and the attachment have a generation, which a move raises to the current time. Each shard adopts it, and its peer keeps the highest one and seeds it back.
A lower generation counts as awaited: the declaration answers 503, and the attach refuses it without `--replace`, which gives it a new id. A report also returns what the peer remembers, so a site on disks from before the move awaits the new location.
A move is refused while a shard has a former archive, because a copy may be incomplete and that shard has no locators to tell.

At cluster version 6 each attachment of release 0.3 gets its first generation, which outdates the copies that exist. If a shard is being rebuilt then, a configured attachment counts as awaited until an operator attaches a location.
A site that release 0.3 has rebuilt completely into an abandoned location cannot be recognized.

**Rejected or failed.**

- A counter as the generation. A failed move and a later one would give two stores the same number.
- A new generation at each attach. A tool that repeats the command would have restarted the checks each time. [HF4](move-under-same-name-unchecked.md) reversed this for commands that name the location.
- The first version reported `in_sync` before the peer had the generation, and with over 64 shards an idle one sends no report. The test of the upgrade failed once in ten runs for the first reason. A shard now keeps its lease in use until the peer has confirmed its archive, and `in_sync` waits for that.

**Tests.** `TestDeclarationNeedsTheLocationToWhichTheArchiveWasMoved`, `TestSiteOnDisksFromBeforeAMoveAwaitsTheNewLocation`, `TestPeerKnowsOfAMoveOnceAnIdleSiteIsInSync`, `TestUpgradeScrubsAnArchiveAndOutdatesItsFormerLocation`, `TestOnlyTheLatestCopyOfAnArchiveEndsTheWaitForIt`.

**The finder's script.** 20 of 20 sealed envelopes are left, and no step is lost.

**Cost.** A move needs a leader of every shard. A copy from before the upgrade must be attached before it is used.
