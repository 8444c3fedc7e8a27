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

## Invariants in release 0.3

`internal/verify/model` holds three bounded models of one shard. They are evidence, not proofs. Change a model together with the rule that it describes.

```sh
go test ./internal/verify/model/...                                     # the bounds of CI
go test ./internal/verify/model/sites -full -timeout 1h                 # larger bounds, up to 8 GB
go test ./internal/verify/model/recovery -run Hold -walks 100000 -seed 2
go test ./internal/verify/model/replicas -v -run Mutation/vote-ignores-floor   # prints a counterexample
```

A *mutation* weakens one rule, and its test fails unless a search finds a violation that the unchanged model lacks. Each package lists its mutations
in `mutations.go`. Counterexamples that take long to find are replayed from `testdata/`; `-update` records them again.

### `sites`: the cross-site protocol

Each site is one durable state machine. Every message that was ever sent stays deliverable, a site can detach at any time, and the
witness can call either site gone at any time. The witness restarts on a current, old or empty disk, and a site can lose its group.
The search is exhaustive, with random walks at larger bounds.

1. An entry that was final at either site is never voided or skipped.
2. No envelope has two different final steps with one version.
3. A `two_site` entry is at both sites.
4. Reads, rejections and writes of one envelope are linearizable.
5. Once messages flow, both sites attach with equal envelopes and homes, also without the witness.
6. If an attached, fully mirrored site vanishes, its peer can take over.
7. A site that hears its peer, but is not heard, goes on under a grant.
8. No envelope has two final steps with one key, and no site creates an envelope whose key it holds.
9. While no site detaches, one create key makes exactly one envelope.
10. A site that reaches neither its peer nor the witness can acknowledge each of its creates. Denials are only simulated, and a `Detach` that keeps no create is in the model `recovery`.
11. No `Takeover` frees the key of a create that a `Detach` has kept because of the witness's answer.

In the scenario `keep-check`, a `Detach` reveals only later whether it keeps its creates, and may abandon them until then. Invariant 10 exempts the abandoned ones.
Its first search ended in a deadlock of two mirrors, because the model lacked a rule of the code: a peer that has detached since its create withdraws nothing.

It assumes that `serafin witness confirm-disk` is run only for the current disk. It omits Raft, deposed leaders, clocks, files and forwarding,
which `internal/verify/simulation` covers.

### `recovery`: old and empty disks

Random walks run the real rules of `internal/records/crosssite` and `merge.DecideChain` under a model of the leader, the seeder and the quarantine. Up to three times, a site restarts
on current, old or empty disks, or quarantines an old, damaged or deposed replica. The node of a quarantined replica can stop, and an operator can declare a site destroyed.
Two scenarios give the sites different numbers of voters. One has anchor files, and two damage each current disk that they quarantine, one of them also its Raft term. A step counts for as long as a copy of it exists.

1. The steps that clients see of one envelope form one chain.
2. No read or 404 omits a step that a client has seen.
3. Once all disks are back and `serafin site recover` has run, both sites attach, and no hold or quarantined replica is left.
4. Both sites then have every step that a client has seen, in equal chains or in a fork that is open at both.
5. No envelope forks after one fault of a site that destroys no step.
6. No merge then restores a voided create beside another envelope with its key.
7. The loss of a step is reported. Only the private steps of a declared site, and those of a restore of all voters that no counter shows, are exempt.
8. A declaration leaves nothing that blocks a takeover.
9. No client sees a create whose key its origin has left to the peer, unless disks or a group are lost afterwards. One scenario has a `Detach` that keeps no create.
10. In the scenario that restores one site's machines without a trace, no envelope that a site knows goes backwards before a loss is reported, or the restored site makes a doubtful takeover. If the copy is from the cut in which the site is restored, no forgotten envelope counts as absent either.
11. Until an operator confirms a loss, a shard that waits for nothing has every step that a client has seen, except after such a restore. Missing voters are replaced, and `site recover` also runs without a flag ([former voters](former-voters.md)).

The scenario `purges` ends chains with a purge, which no grant makes final, and merges it by `merge.NeedsPurge`. Invariants 1 and 2 then show a purged envelope that returns.
A tombstone also ends the steps of other branches, so invariant 4 exempts those after a reported loss. A tombstone keeps its chain in place of feed rows, and holds are omitted.

Invariants 1 and 2 exclude the steps of a disk that the shard or an operator has given up, and everything after `site recover` on old disks.
Invariant 4 includes them. Invariants 5 and 6 end when an operator gives up state.

The model assumes a current witness, that a declared site's group never runs again, and that disk counters clear an old disk only if the witness is their sole observer, or the machines were restored whole from a copy with a grant or private envelopes;
the mutation `counters-miss-a-rollback` shows what follows otherwise. It omits files, express copies, repeated requests, delayed messages, halts, the skipping of shared log prefixes,
the resolution of forks, and all damage but a lost deletion of a create.

### `replicas`: one Raft group

Two to five voters restart on current or old disks, and may go on without a missing voter. An anchor file may prove a current disk. Some scenarios start with learners, and promote them. The search is exhaustive for three replicas, with random walks at larger bounds and for more replicas.

1. A term has one leader, and logs with equal terms at an index are equal up to it.
2. A committed entry is lost only together with a new restart epoch, which makes the shard check its state.
3. A committed entry is overwritten only after a copy is in quarantine, except that a deposed leader can overwrite a copy outside its quorum.

It assumes that the wall clock orders restart epochs. It omits other membership changes, snapshots, and requests that are delayed across a restart.
