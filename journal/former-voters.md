# A shard remembers its former voters (GO10, GO11, GO14, GK6, GK7, GK9)

## Problem

A site that is cut from its peer and the witness accepts new envelopes without a grant. Only a quorum of the shard's voters then knows of them: two nodes of three.
Release 0.3 made three mistakes about that.

- It took "the witness shows no open grant" for "the other site has everything".
- Its one guard, the partial trust, counted the *present* voters that were missing. A move, a spare node in a re-created group or a replaced machine made that count 0.
- Only the HTTP route knew whether `site recover` had `--confirm-data-loss`. It predicted the loss, and every later decision took any request as consent.

Independent testers (models) lost acknowledged envelopes in six ways, with no confirmation and mostly with no report.

## The rule

[The manual](../docs/recovery.md#former-voters) states it, and `failover.DecideRequiredConfirmation` is the pure function. Three parts carry it.

**The site map stores the sets.** A set is added when a group becomes `LOST`, when a site without a map bootstraps on disks that may have had predecessors, and before the first change of voters in a shard that awaits one.
It survives moves and generations, and the shard's leader removes it once the shard is complete. A node in a set is not removed.

**The anchor gives the proof.** The third word of a shard's record was free. It now says whether the file has followed the node's disks since the shard was last complete.
A reboot makes a gap. A gap together with an empty or old disk is a loss. The word is durable, so a proof can be asked for again after any restart, and no decision has to be stored.

**Each decision takes the confirmation.** `site recover` has three levels: none, `--confirm-newest-disks` and `--confirm-data-loss`. A plain request still waives voters, retires and re-creates groups, because none of that loses anything any more.
The earlier objection to [two levels at each decision](recovery-confirmation.md#options), that a refusal would follow the irreversible step, has ended with that. `lossguard` stays for granted steps, whose envelopes would go backwards after a seeding.

## Options

| Option | Result |
| --- | --- |
| Re-create no group without evidence | Rejected on paper. The shard would stop at both sites until an operator confirms, also after the restore of a site that was in sync. |
| Keep the missing voter in the group | Rejected on paper. The shard would stay at two copies, and a node that returns on an old disk would still end the wait. |
| Wait for every node that is down | It passed four of the scripts in a prototype, but misses replaced machines, which are up. |
| Cap the coverage if the peer has taken over | With the peer cut from the witness too, 20 of 20 envelopes were still lost. |
| Store the sets in the shard | Rejected on paper. They would be lost with the group, and would need cluster version 6, which a cluster with a dead node cannot reach. |
| Store them in the site map | Chosen. Its replicas store each command verbatim, and release 0.3 ignores the field, so it needs no version. While a node of 0.3 leads the map or the shard, the old rule applies. |

## What we got wrong on the way

- **A log that the peer disproves.** The first version left such disks "unrefuted" if no counter convicted them. The model found a loss in 24 actions. The set now names the nodes that replicated the outdated state.
- **A proof without its quarantine.** A node could give its proof and fail before the query for its quarantined replicas. The inspection now fails then.
- **A node without a replica** ended its gap as soon as its map showed a stable shard. A restored map omits the later voters, so that would have erased the only evidence. It now asks the shard's leader.
- **Removed nodes in a restored map** were awaited for good. `TestRestoredSiteKeepsLaterMemberChanges` showed that. Such a set now stands for all members.
- **A second cold start** judged the new voters by disks that they had lost before they joined, and the shard asked for `--confirm-data-loss` although the awaited node had returned.
- **`in_sync`.** The sites were at first `in_sync` beside the finding. The script of GK6 rightly failed that.

## Model

The recovery model now replaces missing voters, runs `site recover` without a flag, and no longer exempts private steps. Invariant 11 is that no step is lost without a confirmation.
The mutations `replaced-voter-is-forgotten`, `lost-disk-is-forgotten`, `request-is-confirmation` and `outdated-disk-is-unrefuted` each cause a violation in 7 to 24 actions.

The new wait reports a loss in most traces, which ends invariants 5 and 6, and so hid over a dozen older mutations. Those now run in a scenario whose proofs are exact: lost disks pass whenever they had no last copy.
The mutations that ignore the anchor also ignore it in the proof. The model has the sets only as counts, and omits the site map's own recovery.
It at first gave a missing voter a complete proof once the operator had given up its disk, and so found an unreported loss (`-walks 5000 -seed 3`). That proof stays pending in the store,
which reports the loss (`TestGivingUpADeadVoterAfterAnUnobservedRestoreReportsALoss`), and now also in the model.

## Cost and limits

- A quorum of machines that is lost, replaced, restored whole, or rebooted on empty disks needs `--confirm-data-loss`, even if the site was in sync. Nothing can show that it was. That also holds if unmounted disks return after such a reboot and a rebuild.
- A power loss and one dead machine need `--confirm-newest-disks`. `trust_anchor_after_reboot` avoids that.
- Until then lists are incomplete, unknown ids and files answer 503, and cleanup and removals wait. Signing and creates go on.
- If the other site is silent when a group is re-created, its closed detach number is unknown. A wiped disk that has ever run alone then counts as lost.
- The repeat of a lost create still makes a second envelope (RD1).
- An anchor of an earlier release counts as complete only if the node's stored replica waits for no disk, and otherwise as unrefuted. Calling all of them unrefuted stopped the upgrade of a site with a dead node (`TestUpgradeFinishesOnceADeadNodeIsDecommissioned`). So a shard that 0.3 has left waiting keeps waiting for its node. One that has already forgotten a voter cannot be recognized.
- A follower records a detachment when it applies the first entry in it. That suffices, because a detached leader answers only after a quorum has applied the entry and echoed its state: `TestBothVotersOfAReceiptHaveRecordedTheDetachment`.
