# T3: excuses of the checker that are wider than their reason

**Found by** a review of the checks against the promises, by a model. The excuse for a rebuild is in [its own entry](bug-two-site-repeat-after-wipe.md).

**Fixed: a failed send.** In a one-way cut, or while files were held back, any request to the other site excused a `two_site` answer. Now a step or purge must
possibly have applied there, and a request with a file must have been sent. A refused request still counts for its files, which may have been stored.
`TestEachCheckFindsItsPlantedBugs` has a case for each, which fails without the fix.

**Kept: a wiped node counts as absent** in `TestOtherMachineDiesBeforeWipedMachineIsRepaired`, until the second node returns. The test kills that node right after
the start of the wiped one, so the site may have one voter of three, and then a handoff is right. If the wiped node was repaired in between, a needless
detach goes unnoticed in that test. `TestMachineFailsWhileBothSitesAreUp` covers that order without an excuse.

**Open: a stall of the recorder** of 250 ms excuses `single_site` for 30 s; after 2 s such an answer is only a warning. The stall is the checker's only sign that
the nodes were starved too, and CI runs eight clusters at once. No shorter time was tried: it could not be shown in time to keep CI free of false alarms.
`TestShortStallExcusesNoLateSingleSiteAnswer` is marked as expected to fail.
