# T3: excuses of the checker that are wider than their reason

**Found by** a review of the checks against the promises, by a model. The excuse for a rebuild is in [its own entry](two-site-repeat-after-wipe.md).

**Fixed: a failed send.** In a one-way cut, or while files were held back, any request to the other site excused a `two_site` answer. Now a step or purge must
possibly have applied there, and a request with a file must have been sent. A refused request still counts for its files, which may have been stored.
`TestEachCheckFindsItsPlantedBugs` has a case for each, which fails without the fix.

**Kept: a wiped node counts as absent** in `TestOtherMachineDiesBeforeWipedMachineIsRepaired`, until the second node returns. The test kills that node right after
the start of the wiped one, so the site may have one voter of three, and then a handoff is right. If the wiped node was repaired in between, a needless
detach goes unnoticed in that test. `TestMachineFailsWhileBothSitesAreUp` covers that order without an excuse.

**Fixed: a stall of the recorder** of 250 ms excused `single_site` for 30 s. Such answers must now begin within 5 s of the stall, which covers the verdict that it
can cause. Once they have begun, they may still last for 30 s, so a slow return fails no run. `TestShortStallExcusesNoLateSingleSiteAnswer` failed before, and
`TestStallExcusesSingleSiteAnswersThatBeginSoonAfterIt` has the limits.

**Fixed: the 30 s after a real outage** covered nearly all of a random run. They now end once both sites have reported `in_sync`, and a new write has been sent and
confirmed in every 750 ms since. The sites cannot then have been silent for the second that a verdict needs. This is proof from the history and no time limit: on a slow
machine the proof is missing, and the excuse stays. A cut of a node and a restart, which can count as a cold start, also keep it.
`TestOutageExcusesNoSingleSiteAnswerAfterItsProvenEnd` fails without the fix.

**Remains.** A needless detach that itself stops all confirmations for 750 ms, within 30 s of an outage, looks like a stall of the nodes. Only `single_site_ends` reports it,
as a violation with `--enforce-timing`.
