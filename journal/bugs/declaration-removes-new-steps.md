# HY1: `declare-destroyed` removed steps that the survivor acknowledged while it ran

**Found by** an independent tester of the records, a model.

**How it showed.** Site a was destroyed while b owed its files. Clients uploaded the documents again at b and signed, while the operator declared a destroyed and
one node of b was paused for 0.3 s. In 3 of 3 runs, 4 to 6 of about 220 sealed envelopes then answered 404 at both sites. Release `e7c7479` has the bug too.

**Cause.** `cutBackPage` looked up the files of one page of the owed list, and later proposed a `CutBack` with the absent ones. An upload in between let a write pass
its file check. The `CutBack` then removed every step from the first that listed the file. A repeated create lost its receipt in the same way.

**Fix.** The leader parks every operation except a read on the envelopes of a page, from before the lookup until the `CutBack` has applied or the lookup has failed.
A write that passed its file check earlier has made the files durable, so the lookup finds them. Envelopes are matched by create key, which covers repeated creates,
and counted, because declarations can overlap. A new leader serves only after earlier commands have applied, so the state is volatile.
No replicated rule changes: the fix holds at every cluster version, on each shard whose leader runs this release.

**The same mistake elsewhere.** Reading the rest of the declaration showed none. The `Reseed` that follows the witness's answer is conditional on `ExpectedClosed`.
A `CutBack` skips a record that was settled since its lookup. The final acceptance of lost files removes no step, and the drain looks for an accepted file again.

**Test.** `TestDeclarationRemovesNoStepThatTheSurvivorAcknowledges` sends a signature or a repeated create after the lookup. All its 20 cases fail without the fix.
`TestDeclarationParksOnlyWritesToItsPageUntilItsLookupFails` checks that other envelopes are served, and that a failed lookup releases the page.
The tester's script lost signatures in 9 of 11 runs without the fix, and in 0 of 10 with it.

**Cost.** Writes to at most 64 envelopes per shard and declaration wait for one lookup, one commit and up to 50 ms, or answer 503 at their timeout.
An upload after the lookup does not save its envelope: the destroyed site's `single_site` steps are removed and reported, and the write is judged without them.

**What failed.** No other fix was tried.
