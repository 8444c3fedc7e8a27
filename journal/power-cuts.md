# Power cuts (Z10 to Z14)

## A fence that outlived its cause (Z10)

Three of five machines booted 40 s before the others. Too many shards had no leader, so the site fenced itself, and only an operator ended that kind of fence.
It now ends by the rule of the fence for full disks: once the site has had space and leaders for 6 s. It cannot flap faster than the 30 s that a new fence takes.

## A power loss looks like a restore (Z11 to Z14)

A machine that was restored from a snapshot has the same bytes as one that lost power at that moment ([why](bugs/restore-without-evidence.md)). If its site could make steps final alone,
it may have forgotten some, so those envelopes must wait. The release made much more wait. It kept the peer away from them by staying detached or unconfirmed.
That also withheld `in_sync`, the comparison of files and every later takeover, and no alert said so.

| Option | Result |
| --- | --- |
| Trust the disks after a reboot | Unsafe by default. It is the setting `trust_anchor_after_reboot`. |
| Ask the witness before each step under a grant | Rejected: it puts the witness on the request path, and does nothing for private envelopes. |
| Publish "no write since" to the witness | Rejected on paper. It holds only until the last heartbeat, and the restored twin was cut from the witness right then. |
| Let the partly trusted group attach, and send a hold by comparison | Rejected on paper. A hold blocks takeovers, and trust depends on verdicts that a seeding or the next restart replaces. |
| Confirm the group, and keep ranges of births in doubt at both sites | Chosen. [The rule](../docs/recovery.md#doubted-envelopes) changes nothing in takeover, file transfer or the status, because the group is no longer recovering. |

The ranges travel in the `Resync`. No new message or marker was needed: before it the peer cannot serve those envelopes, and a `Takeover` never skips it. To end a doubt, the site detaches once more.
A range ends at the shard's last birth. Without that bound, markers alone put a shard in doubt, and Z13 would have remained.

**Model.** The scenario `whole machines` restores a site without any counter showing it, and invariant 10 forbids a known envelope to go backwards before a loss is reported.
Three mutations break it: a peer that ignores the doubt, and a bound that ignores a forgotten takeover or transfer. The scenario found no fault in the new rule, but three beside it.
A restored group with private envelopes retired unaided; after `site recover` it reported no loss; and the first fix missed a `Detach` of an earlier unconfirmed run.

Ending a doubt on restored machines is `site recover` on old disks, which invariants 1 and 2 exclude. Invariant 10 also excludes a [doubtful takeover](doubtful-takeover.md) by the restored site, against which only the counters protect. Two traces remain in 60,000 walks with seed 2, neither of this rule.
`abandoned creates` finds [FN1](bugs/withdrawn-create-after-site-loss.md). `3 faults` finds an error of the model, which forgets the middle step of a chain and then misses it in invariant 1.

**Results,** in virtual time with 3 nodes per site.

| Case | Before | After |
| --- | --- | --- |
| Z11: network, then power | Never `in_sync`, and no later takeover | `in_sync` after 1.0 s. Only the private envelopes wait, also after the next takeover. |
| Z12: both sites, 2 s apart | All open envelopes wait, and the later site refuses creates | `in_sync` after 0.5 s. New envelopes work and fail over. The old open ones wait, since the later site had taken them all over. |
| Z13: power cut 0.1 to 1.4 s after a restart, in 14 steps | 3 of 14 need the operator | 0 of 14 |

**What still waits.**
Where a forgotten `Takeover` is possible, the group stays unconfirmed: without the witness (Z14), and after the peer has ingested the last one. Such a `Takeover` may have voided steps of the peer,
which the first confirmation would make final and put into the feed. Clients create at the other site meanwhile.

## A power cut during a return (Z13)

The first guess was that only the creates of the last second remain. But 76 cuts at 30 to 1,550 ms after a restart, under load, needed no operator: a returning site is detached for one round trip.
Two sharper schedules, with a round trip of 130 ms, found three causes.

| Schedule | Cause | Rule | Cuts that need an operator |
| --- | --- | --- | --- |
| Creates wait at the gate when the site is killed | The range held only creates that the `Takeover` had voided | Its ingestion lowers the last birth, and drops such a range | 2 of 8 before, 0 of 13 after |
| The `Takeover` is behind 600 entries | The site's old watermark put all its open envelopes in doubt | A grant can only follow that `Takeover`, so the peer's watermark counts | Old envelopes: 2 of 8 before, 0 of 13 after |
| The same, with creates during the return | They are private | They wait for the `Resync` until the issued leases expire. They could not be final sooner | At 600 ms, without the delay: 4 of 4 before, 0 of 75 after |

With that bound alone, 1 of 30 runs of the first schedule still failed: the leases had expired, and a lookup returned just before the confirmation. Without a backlog, creates now wait up to 2 s after the election. Then 0 of 75 failed.

Later creates of a long catch-up are still private, and so doubted. Waiting longer would stall creates in every such return. Forwarding them needs a stored denial per key,
and a cut would then block those keys at both sites.

Two model scenarios start from a backup of a returning site. One found **RD9**: a voided create that its site had abandoned left the id epoch unchanged, so a repeat reused the id, and an old disk then forked it.
From cluster version 5 that `Takeover` advances the epoch too.

## Why Z12 and Z14 cannot be narrowed

Each has a harmful schedule that leaves the same state in every running process.

| Case | The same evidence results if | So the doubt is |
| --- | --- | --- |
| Z12: site b takes over, writes nothing, and loses power | Site b is copied and cut from the witness, signs any open envelope under its grant, and is restored | Every open envelope |
| Z14: a1 and a2 lose power while the witness is silent | Only a1 and a2 reach the witness. They are copied, take over, sign any envelope, and are restored. Then the witness stops | Every open envelope of their shards, at both sites, until the witness answers |

Node a3 proves nothing in Z14, since a1 and a2 commit without it. Z12 would need the witness's acknowledgment before the first step of each envelope under a grant, which ends signing when the witness fails in an outage.

The refusal of creates at site a in Z14 is not forced by the evidence. Its unconfirmed group exchanges nothing with site b, which therefore creates without asking for denials, so creating at both would make duplicates.
Forwarding from an unconfirmed group would be safe with a denial per key. It was not built: it is a new path for a double fault in which clients already create at site b.

## A second attempt at Z12 to Z14

A model that did not write the arguments above checked them, and found no gap in the two twins. It then tried the remaining options.

| Bug | Option | Result |
| --- | --- | --- |
| Z13 | The returning site denies each key, and forwards the create | Built, and removed. Z13's test passed 4 of 4 runs. But the envelope's home is then the site with the backlog, and nobody can take it over if that site fails. `TestEnvelopeOfAReturningSiteIsSignedAfterTheOtherSiteFailsInTheCatchUp` passes today, and failed 5 of 5 runs. |
| Z13 | Creates wait until the `Takeover` has arrived | Built, and removed. The test passed 3 of 3 runs, because the site accepts no create until its backlog of records has crossed. |
| Z12 | The witness acknowledges the first step of each envelope under a grant | On paper. The site would stop signing whenever it loses the witness during an outage, and its private envelopes would still wait. |
| Z14 | The unconfirmed group forwards a create, or gets a denial and creates it itself | On paper. Either keeps one envelope per key. But an unconfirmed group confirms nothing, so the receipt would say `single_site` while both sites run. The open envelopes would still wait. |

## Tests of what still waits

These are expected to fail: `TestPowerCutOfALoneSiteThatWroteNothingNeedsNoOperator` (Z12), `TestPowerCutDuringALongCatchUpNeedsNoOperator` (Z13) and `TestPowerCutOfTwoNodesWithoutTheWitnessBlocksNothing` (Z14).
The second failed in 7 of 9 runs, so it may also pass.
