# HV1: a merge restored creates whose repeat was behind a backlog

**Found by** an independent tester of the records, a model, on `64c2c3d`. A developer, a model, found the case of a held shard.

**How it showed.** Site b crashed during a bulk send, and b1 held uncommitted rows. A cut built a backlog on a link of 10 Mbit/s, the client repeated the rows at site a and got `two_site`,
and b1 returned during the catch-up. 32 to 96 of 2,500 rows got two envelopes, in 4 of 4 runs. Nothing was lost.

**Cause.** The home looked for the key only among its envelopes. The repeat was still in the other site's backlog, and the home knew it only as a denial and an express copy.
The fix of [EE1](replaced-node-restores-duplicate.md#ee1-hu4-a-repeat-at-the-other-site) covers that, but exempted held shards, although the other site accepts new keys during most holds.

**Fix.** From cluster version 4 the home also asks for the key during a hold. The exemption was to avoid a wait of each site for the other. But a held site answers the lookup of an unknown key,
and ships the envelope of a known one.

**Runs on processes.** The tester's script was lost, and was written again. The table counts only the runs in which b1 had an uncommitted create.

| Case | `64c2c3d` | With the fix of EE1 | With this fix |
| --- | --- | --- | --- |
| As above | 32 rows with two envelopes (1 run) | None (1 run) | None (2 runs) |
| b1 returns during a second cut | No run had such a create | None (1 run) | None (1 run) |
| b2 and b3 lose their disks, and b1 is paused from the seeding until after the repeat | Not run | 32 of 32 keys with two envelopes (1 run) | None (1 run) |

**Tests.** `TestMergeWaitsForARepeatThatIsBehindABacklog` covers a present and an absent site, a denial alone and an express copy alone. Its four held cases fail without the fix, and removing the check
of the denial or of the express copy fails two cases each. `TestMergeRestoresACreateThatWasNotRepeated` shows that other creates are still restored.

**Cost.** A hold lasts until the repeated creates have arrived. If the other site is absent and the home has a denial or an express copy of such a key, the shard stays held and answers 503
until that site returns or is declared destroyed. If that site has restarted on unproven disks and waits for this merge, it needs `site recover`. That last case is from reading the code, and was not run.

**Limits.** Below cluster version 4 the duplicates remain. A create that may have been acknowledged, as after a reported loss, is still restored beside its repeat.

## HW1: the same cause, found again

A second independent tester of the records, a model, found the case of a held shard on `58715a1`: an intact node that returned during a catch-up duplicated 32 to 64 rows in 3 of 3 rounds.
With the fix, its script found no duplicate in 6 rounds on `c40f478` and 3 on `0d0580e`.
