# DT4: an idle group did not replace a leader that stopped for quarantine

**Found by** a developer, a model, who ran the tests of `internal/multiraft` six at a time on two cores. `TestReplicaThatRequestsQuarantineStopsLeading` failed 2 of 30 runs.

**Symptom.** The group had no leader for the test's 20 s. This was not run with the program, where a request that finds no leader wakes the group.

**Cause.** Quiescent followers have no election timeout. A leader that steps down wakes them with its pre-votes, but a quarantined replica sends none,
and its node stays up. The test usually requested the quarantine before the group was quiescent.

**Fix.** Such a leader sends the existing wake message to all members. It has no other cost.

**Test.** `TestQuiescentFollowersReplaceAQuarantinedLeader`.
