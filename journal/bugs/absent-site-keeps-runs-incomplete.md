# JQ5: an envelope that only an absent site knows keeps backup runs incomplete

**Found by** an independent tester of backups and the archive, a model. It is the rest of JB5, and older than that fix.

**Symptom.** Runs report an envelope as `unreadable`, and exit with 1, until the site returns. They store all other changes.

1. The repository has a `single_site` envelope of a dead site, and one run compares.
2. A create is in flight when its site loses the peer and the witness, and a run still reaches that site.

**Cause.** The survivor answers `home_unreachable` for an envelope that it lacks, and a run keeps that as a failure.

**Fix** of the first case. A comparison ignores that answer for an envelope that no site has listed, and whose objects match the inventory.

**Fix** of the second case. That create has its receipt, so a run that ignored it would wrongly be complete. If both sites were scanned without a gap, neither lists a later version, and the repository has no other step of the envelope,
the run now stores its first step, which the origin serves without a fresh read once it is final. A node of release 0.3 ignores that request's parameter, and the run stays incomplete.

**What remains.** A run is still incomplete for a create that is not final at its origin, and in the first case with `--repair` or with objects that the inventory lacks. The survivor gives the same answer for an envelope that it holds with final steps, so ignoring it could hide those.

**Tests.** `TestComparisonIsCompleteWithoutEnvelopeOfUnreachableSite`, `TestRunIsCompleteBesideTentativeCreateOfIsolatedSite`. The second now also requires the create's bundle.

**Cost.** One more read for each such create.
