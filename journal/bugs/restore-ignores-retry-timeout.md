# PH4: `home_unreachable` ends a restore before `--retry-timeout`

**Found by** a review, a model.

**Symptom.** In a link cut without the witness, `backup restore` failed at once or after 5 s, whatever `--retry-timeout` was.

**Cause.** The client of the backup commands does not repeat a 503 that concerns one envelope, so that a run goes on with the others. A restore ends at its first such error.

**Fix.** A restore repeats the envelope every second for `--retry-timeout`, also in its check before the first change. A fork and a destroyed origin still fail at once.

**Test.** `TestRestoreRepeatsRequestsForUnreachableHomeUntilRetryTimeout` fails without it.

**Cost.** A restore in a lasting outage fails that much later.
