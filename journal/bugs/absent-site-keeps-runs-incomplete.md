# JQ5: an envelope that only an absent site knows keeps backup runs incomplete

**Found by** an independent tester of backups and the archive, a model. It is the rest of JB5, and older than that fix.

**Symptom.** Runs report an envelope as `unreadable`, and exit with 1, until the site returns. They store all other changes.

1. The repository has a `single_site` envelope of a dead site, and one run compares.
2. A create is in flight when its site loses the peer and the witness, and a run still reaches that site.

**Cause.** The survivor answers `home_unreachable` for an envelope that it lacks, and a run keeps that as a failure.

**Fix** of the first case. A comparison ignores that answer for an envelope that no site has listed, and whose objects match the inventory.

**Open.** The second case, and the first with `--repair` or with objects that the inventory lacks. The survivor gives the same answer for an envelope that it holds with final steps, and the isolated site lists a tentative create like a final `single_site` one. Ignoring the answer there could call a run complete that lacks final steps. A fix needs both distinctions from the nodes; none was attempted.

**Tests.** `TestComparisonIsCompleteWithoutEnvelopeOfUnreachableSite`; `TestRunIsCompleteBesideTentativeCreateOfIsolatedSite` is expected to fail.
