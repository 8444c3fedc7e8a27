# AW1: a bulk send that was resumed in a link cut blocked itself at both sites

**Found by** an independent tester of the HTTP API, Go client and CLI, a model, on `831c0a4`. `e7c7479` has it too.

**How it showed.** A `bulk-send` of 20,000 rows at site b was interrupted, the link was cut, and the command was repeated without `--site`. 19,839 rows got 503 `key_in_doubt` at both sites until the cut ended.

**Cause.** Site a answered the existing rows with `single_site`, and left the others to site b. Since the fix of [DK2](later-bulk-call-forgets-rows.md), such a receipt made the client send
`Serafin-Tried-Other-Site`, so site b denied those rows too.

**Fix.** The receipts of a site that answers `key_in_doubt` for the other rows cause no header while the client has them, because it does not request their rows again. A later call without them still sends it.
That was too narrow: see [TW1 and TW2](definite-results-block-both-sites.md).

**Test.** Two of the three cases of `TestReceiptsOfASiteInDoubtDoNotBlockTheOtherSite` fail without the fix; the third guards DK2. The tester's script passed twice, with 20,000 envelopes.
A second script, in which one default command loses its node just after a cut, had failed 2 of 3 rounds and now passed 6 of 6.

**Cost.** None known. An attempt at site a whose outcome is unknown still blocks the remaining rows at both sites during the cut.
