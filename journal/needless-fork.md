# A fork after the loss of a later group

## Problem

Random seed 1211006 once stayed in its final audit for over 2 minutes, and printed nothing. The only clue was that the added node a9 no longer ran.
That was a wrong hypothesis: the seed decommissions a9, and 7 short runs with a membership change every few seconds all converged.

So the check now reports each phase that lasts over 15 s, every 5 s: the last failed request, the faults in force, the sites that have not recovered, and the
findings of `serafin status`. One of 16 runs of the seed, at 40 to 200 tasks/s, then hung in the same function, and its first line named a forked envelope.
The logs of the original run are gone, so it is likely but not proven that it had the same cause.

1. All disks of site a are unmounted. Its group G1 has a tentative signature, whose client gets no receipt.
2. Site a is rebuilt from site b without loss. Its new group G2 gives that version to another step.
3. The old disks return, which destroys G2, and the witness is wiped at the same time. G1 finds that it is outdated, and retires into quarantine.
4. The witness cannot tell whether G2 had a grant, so the shard reports possible loss, which is right.
5. After any reported loss, [the merge](merge.md#steps-that-may-never-have-been-acknowledged) took each tentative step as possibly acknowledged, and forked.

## Options

| Option | Result |
| --- | --- |
| Let the checker resolve or excuse the fork | Rejected. The envelope answers 503 until an operator acts, for a step that was provably never acknowledged. |
| Report no loss if the witness cannot tell | Rejected. G2 may really have acknowledged steps alone. |
| Record which groups a loss concerns | Chosen. The merge then decides on G1 as it would have before the loss of G2. |

`LossReport.scope` says that all losses since an earlier report are of one site's groups, from a given one on. Any other loss clears it. It is set only if a
source has a defect, which shows that the site's last group retired itself: an old group that had served again could be the one with the lost grant.
A first draft required that defect of each source, but a follower can be quarantined before it has the command.

The decision stays conservative, and can still fork, if the operator acknowledges the loss before the merge, or if an unacknowledged loss of the same site precedes G1.
The recovery model still forks after any reported loss, so it does not check this rule. `TestLossOfALaterGroupForksNoTentativeStep` forks without it.

## A decommission that removed the last copy

The wrong hypothesis found another defect. A node was removed once the map gave it no role, but a quarantined replica is no role. While the other site was down,
the empty replicas of rebuilt shards moved off the node, and it left with the only copy. `TestDecommissionWaitsForMergeOfQuarantine` had 340 violations in 278 operations.

The map's leader now asks a node without roles, which must have applied that map, whether it has an unmerged replica or stray files. Files that a move has
copied do not count, because their deletion is slow. After a restart the node cannot tell them apart, and waits for all. A node that has been down for
`replace_after` cannot be asked. Its removal used to end the holds that named it, so it now stays while any shard is recovering.
`site recover` reports possible loss when it gives up on such a node. That report keeps its id, since a new one would fork tentative steps.

A replica that returns to a serving shard causes no hold, so its dead node was still removed unreported. A merge now lists its node in the shard's header
from its first missing step to its end, and the status reports possible loss for a listed node that is removed (`TestRemovalOfADeadMergingNodeReportsLoss`).
Listing every quarantine would report loss for each machine whose disk fails gradually. So a node that dies before any comparison finds a missing step is not reported.

## A missed takeover at a survivor that may be old

Storage seed 2206044 of `4156fbc` left one envelope forked. It had no purge, so `24476ea` does not apply. [The fix](bugs/needless-fork.md) came later.

1. Site b is killed with a signature in flight, whose client gets no receipt.
2. Site a takes over, and acknowledges the repeated request as version 9, then versions 10 and 11, all `single_site`.
3. All three disks of site a are damaged before b returns, so only the witness compares b's counters. `site recover` confirms b with possible loss, fully held.
4. A fully held state [applies no missed takeover](model-checks.md), so the re-seeding makes b's own version 9 final. The merge of a's acknowledged branch then forks.

Only one branch was acknowledged, and nothing is lost. The disks were not kept: b's version 9 and the hold are inferred from the history, the disk verdicts and the rules.

| Option | Result |
| --- | --- |
| Apply the takeover if its running hash matches the survivor's log | Rejected on paper. An old copy matches too, although its newer disks may have made the step final in an earlier re-seeding. That would delete the last copy. |
| Let the merge replace a live step that was tentative at the re-seeding, if the source has a final step of the same request | Not tried. It covers this seed, but is a new replicated rule that removes steps, and needs the recovery model first. |

## A cold start for a slow voter

Seed 2210031 gave 23 `single_site` answers after a restart of a1 alone, on a slow VM. No other node counted as down. But one voter of 7 shards had not answered a1 within
`waiverDelay`, 300 ms, so a1 waived it, which is a cold start. Site b detached 5 of these shards after 1 s, at most 0.6 s before their confirmations.

| Option | Result |
| --- | --- |
| Wait longer for an unconfirmed peer group | Rejected. Confirmations have taken 3.5 s, and signing would pause as long when the peer really is old. |
| Wait up to 3 s for a voter whose node is up and has not answered, if the site has kept running | Chosen. The other two voters serve meanwhile. A voter that is down or has an empty disk is waived as before. |

A shard whose second voter hangs on a responsive node now resumes up to 2.7 s later. A voter that falsely counts as down still causes a cold start.
`TestRestartedReplicaWaitsForSlowVoterBeforeColdStart` fails without the wait. One rerun of the seed at 100 tasks/s, on another machine, had no violation.

## An upload that was silent for 4.46 s

In seed 2211002, the lookup of an upload's base failed after 3.2 s. The node then read the small body to check for a repeat, which restarted the timeout, and that check took 1.2 s.
`f3d2672` removes that restart, so the request ends at 3.8 s. This follows from the request's logged stages and the code; the seed was not rerun.
