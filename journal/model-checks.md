# Modelling recovery

## Problem

The model of the cross-site protocol assumed that a site's disks are current or gone. The rules for old disks had only been reviewed.

## Options

| Option | Result |
| --- | --- |
| Add restarts, holds and merges to the existing model | Not tried. Its positions are single bytes, it already needs 25 million states for one lost group, and it would check a copy of the rules. |
| **A second model that calls `internal/crosssite`** | It finds bugs in the real rules, and follows their changes. Its states are not comparable, so it uses random walks and shrinks each trace. |
| **A third, small model for one Raft group** | Exhaustive at two restarts. |

Finding some mutations took over 30 s on 6 cores. Their traces are now recorded and replayed, and each is also replayed on the unchanged
model. That second replay showed that three "caught" mutations had only rediscovered real bugs.

## Counterexamples

| Model | Trace | Fix |
| --- | --- | --- |
| Replicas | A waived voter leads briefly in the new epoch, and then follows a leader that lacks its committed entry without comparing. | Compare by the epoch of the applied entries. |
| Replicas | Two restored voters draw an epoch below a forgotten one. The third leads the group back into that one, without an entry. | Order epochs by the wall clock. |
| Recovery | A hold ends before the mirror has the merged entries: a false 404. | Wait for the mirror. |
| Recovery | A site stays detached until its private envelope is merged, and the home waits for it to attach. | The origin states that it lacks the envelope. |
| Recovery | A second re-seeding keeps the position of the first hold: a fork. | Renew the position. |
| Recovery | An envelope is served from the first of two sources, or under a partial lease during its merge. | Hold restored envelopes. |
| Recovery | `site recover` confirms an old group beside a newer, unconfirmed one. A re-seeding leaves only private steps held. | Hold everything in both cases. |
| Recovery | An old disk forgets that it kept or voided a create, after the peer followed that decision. | Compare the decisions too. |
| Recovery | An old disk brings back a voided create whose id was used again. | A new id epoch after a void. |
| Recovery | Stale counters at the witness clear an old disk. Found by reading, and shown by `counters-miss-a-rollback`. | See disk-counters.md. |

Several of these took over 50,000 walks, so the 4,500 of CI guard only against common regressions. Run more after a change of the rules.

## The merge's real rules, and promotions

The first model kept every step that extends a chain, and had one loss flag for both sites. That was more generous than the code, and hid three ways to lose an
acknowledged create. It now calls `merge.DecideChain`, with a stored header that lags the log.

| Model | Trace | Fix |
| --- | --- | --- |
| Replicas | A leader has inherited a promotion that it has not applied. It vouches for the other voter, which has committed with the learner and lost its disk. | Only a leader's own, uncommitted promotion is harmless. 200,000 walks missed this, and 2,000,000 found it. |
| Recovery | The peer covers old disks, so the group is not replaced. The newest replica's last commands then count as uncommitted, and a create is dropped because its key has another envelope. | A run that the counters did not prove counts as a replacement. Counting every cold start would fork after ordinary power losses. |
| Recovery | Old disks withdraw a create that the newest replica has kept, but only in its logged commands. | Such a create overrides the record if the group was replaced. |
| Recovery | A re-seeding applies a missed takeover to an old log, which has an acknowledged create at the same position. | A fully held state voids nothing. |
| Recovery | A takeover skips a restored create, which is then recorded as voided and never merged again. | Record no restored create. |
| Recovery | A missed takeover voids a create, and its id is used again: a fork. | A new id epoch. |
| Recovery | While the newest disk is missing, an older replica extends a private envelope by an uncommitted step, which the peer shows. | That merge waits for the disk. |
| Recovery | Both groups are empty, and the node with the only replica is down. The shard starts without a hold: a false 404. | Hold for the down nodes of both sites, once a source or `site recover` shows that the cluster is not new. |

One proposed fix was wrong: to distrust a `Detach` of an unconfirmed group as proof of a kept create. It removed a duplicate and lost an acknowledged envelope.

Eleven of the new mutations were not found in 8,000 walks, so their traces were written by hand and recorded with `-update`.

## Removing the exemptions

| Wrong answer | Fix | Rejected |
| --- | --- | --- |
| A deposed leader's uncommitted step was merged before an acknowledged private one, and the peer showed it. | Order sources by group, then by the term of the last entry. | |
| A replica that caused no hold restored a create at the other site, and the origin answered 404. The ids' check value hid that, except for ids of version 1 or of an acknowledged loss. | While its watermark is not 0, the origin needs a lease for a 404. | Hiding the envelope at the peer until it is confirmed needs rules for lists, feeds and tombstones too. |
| Old disks detached before they retired, which made a withdrawn create look kept. | That `Detach` does not override the record of the withdrawal. The retired replicas have the highest term, so they wait for the records of the others. | Treating the create as tentative loses it if the lost disks had acknowledged it. |
| The origin forwarded a restored create, and then ingested a `Transfer` that preceded the peer's `Takeover`: a 404 again. Found at 12,000 walks, and not at 5,000. | The home waits until the origin has ingested its `Takeover`. | |
| A takeover with an empty mirror left no record, so a voided step forked. | Each log starts with a random running hash. | A record without a hash would void the steps of any log that reuses the position. |
| The only replica with an unshipped `Takeover` was down at the re-seeding, which made the voided steps final. | The seeder waits for that node. The shard would be held for it anyway. | |

The two forks were not found in 12,000 walks, so their traces were written by hand.

Two cases remain. If every record of a withdrawal is lost, the old disks equal those of a site that kept and acknowledged the create, so it is restored and reported as a duplicate.
A damaged replica is merged after the intact ones, whose steps fill its gaps. If it alone has an acknowledged private step, a deposed leader's step could precede it, which was [fixed later](bugs/damaged-replica-merged-last.md).
