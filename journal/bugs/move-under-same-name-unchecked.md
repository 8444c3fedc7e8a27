# HF4: a copy that took over the archive's path was never checked

**Found by** an independent tester of files and the archive, a model.

**Symptom.** The documented move, with half of the bundles missing from the copy, left the state `in_sync`. `site drain b` succeeded, and site a then served 6 of 12 files.

**Cause.** The [fix of GX9](audit-checks-former-endpoint.md) recognized a move by the strings of the location and the endpoint, and the procedure no longer had its manual audit.

**Fix.** Each command that names a location with the attached identity counts as a move: it requests the audit and the scrub that `in_sync` awaits, and raises the generation, so every node opens the store again and the former copy is outdated.
While a shard is being rebuilt or has no leader, the same name is accepted with both checks and without a new generation. Raising it there could make an abandoned copy outrank the awaited one, and a refusal would break the repeat of a rebuild's attach.

A lead of the same tester is fixed too: a node with an outdated `archives` setting moved a configured archive back once it led the site map. The configuration now never attaches a lower generation of the attached archive.

**Rejected.** Recognizing a copy by the inode or modification time of `identity`, which a block-level copy keeps. An audit alone, which misses a flipped bit.

**Tests.** `TestCopyAtTheSameLocationIsReadBackBeforeTheSiteIsInSync`, `TestOutdatedConfigurationDoesNotRevertAMove`.

**The finder's script.** Site a serves 12 of 12 files after the drain.

**Cost.** A needless repeat with `--location` reads the whole archive once, and both sites are `catching_up` meanwhile.
