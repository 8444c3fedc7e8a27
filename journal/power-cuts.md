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
| Confirm the group, and keep ranges of births in doubt at both sites | Chosen. [The rule](../docs/protocol.md#doubted-envelopes) changes nothing in takeover, file transfer or the status, because the group is no longer recovering. |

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

**What still waits.** An envelope that a returning site creates before its `Resync` is doubted, so under load Z13 can still need the command for a few envelopes.
Where a forgotten `Takeover` is possible, the group stays unconfirmed: without the witness (Z14), and after the peer has ingested the last one. Such a `Takeover` may have voided steps of the peer,
which the first confirmation would make final and put into the feed. Clients create at the other site meanwhile.
