# Merging quarantined replicas

## Problem

`05315de` chose between copies. A shard that had lost two disks deleted its last replica and was seeded from the peer, which lost
over 1,000 acknowledged steps in one reproduction. `adoptExpressCopy` replaced whatever steps the envelope had, final ones included.

## Options

| Option | Verdict |
| --- | --- |
| Stop both groups, merge at one site, seed the other | Rejected on paper. It costs time in proportion to the shard, also when a machine only returns from a power loss, and needs a second way to install state. |
| Append the missing steps through the envelope's home and the ordinary log | Chosen. Finality, takeover, the owed list and the feed work unchanged. The merge stores nothing, so a crash only repeats comparisons. |

A restored step keeps its bytes, hash and seal. It gets a new log position and remembers its first, which is its event id.

## Who restores an unknown envelope

A new birth position would make the origin the only possible home, and a destroyed origin never returns. A restored create therefore has
birth 1, which every nonzero watermark covers, and the watermarks name one home as for any envelope. The first guard, "only while nothing
was mirrored since the re-seeding", would have deadlocked: homes do not move while a shard is held, and the hold waits for the merge. The
home now waits only while the origin may still ship the original create. The model then found a second deadlock: an origin that stays
detached for its own merge never closes the mirror. So the origin now says, when it forwards the request, that it lacks the envelope.

## Steps that may never have been acknowledged

A replica's stored state lags its log, and its confirmed position lags by up to a second, so the last acknowledged steps look tentative.
Dropping tentative steps loses those. Forking on each needs an operator after most power losses. So the rule has two sides:

- A step that extends the live chain is kept, unless a takeover voided it or its files are gone. Its client was told "may take effect".
- A step that contradicts the live chain forks only with evidence. It is final by the source's stored header. Or its request has no other
  step, and either the shard has reported loss since, or the step was final if committed and its Raft group is gone.

Positions alone cannot prove a step voided, because a rebuilt shard can use them again. Each takeover therefore stores the running hash at its
position. Sources are merged newest first: otherwise an uncommitted step of an old copy could take the version of an acknowledged one.

A re-seeding makes the surviving site's tentative steps final. If the lost group had taken over and never shipped the marker, each step
in flight at the outage would fork. The seed request therefore carries the sources' last takeover, and the survivor voids those steps first.

That rule removed `two_site` steps. A site of `05315de` was restored, took over and halted, while the other had died before it committed the last
confirmations. After the upgrade, `site recover` voided 8 to 15 of 20 signatures that the other site still held. A takeover proves a step unconfirmed only if its group has
forgotten nothing, so that of sources with a defect now voids nothing, and conflicts become forks. A takeover that the survivor ingests before any defect is known needed [another rule](doubtful-takeover.md).

That fix was too broad: 9 of the next 550 seeds ended in a fork of a step that was never acknowledged. Their takeover had preceded the restore, and an unconfirmed
group asks for no grant. A takeover is now doubtful only if its group was halted, or was confirmed when the defect appeared.

## Skipping

Logs are trimmed, so their hashes are gone when a disk returns. Every 1,024th running hash of both logs is kept, about 30 bytes each. The
newest that both copies have proves a common prefix, and the feed rows after it name the envelopes to compare. In the unit test, 10 of
1,034 envelopes are compared. After a reported loss everything is, because a cut-back removes steps inside the common prefix.

## At size

One run each, with 200,000 envelopes, 12 shards, a2 and a3 wiped, on a 32-core machine with a load average of 30 to 125:

| The envelopes are | `serafin site recover` | Peak RSS of a node |
| --- | --- | --- |
| Only on a1 | 67 s | 453 MiB, reached before the merge |
| Also at site b | 33 s | 448 MiB |

Lists and feeds were complete at both sites. The command's limit of 30 s without progress did not fire, because its waits count pages and envelopes.

## Damaged replicas

The first version took the steps before the first unreadable one. With the manifest deleted, a test's replica had lost its creates but
kept the signatures, and gave none of 40. Gaps below a surviving step are now filled from the live shard before the logged commands are
replayed, and the hash chain shows whether they fit. All 40 came back.

## Forks

A fork is a set of steps that only grows, beside the envelope's chain. Either site may add to it, and repeats the entries that a takeover
skipped. So a mirrored step that does not fit opens a fork, where it used to halt the shard. Only the home closes a fork, and it appends the
chosen steps again, because the two sites' chains may differ. Two takeovers that crossed, after a restored witness, left each site
treating the other as home; both now reset their watermarks.

A tombstone has no hashes. The source's feed rows, which outlive a purge, tell by version and time whether the live chain is the purged branch.
The purge [repeats the last step's time](storage-sweep.md#a-purge-that-forked-its-own-branch), because damage can destroy those rows.
The reverse is not decidable, so a live tombstone wins over every source.

## A create under another id

An unapplied create was dropped whenever its key existed under the other origin, on the guess that the client had repeated it for lack of a receipt.
The storage sweep lost two acknowledged envelopes that way, in 425 cases: a client had sent one create to both sites during a cut. Such a create is now
kept if it may have been acknowledged, and the feed reports the duplicate.

That rule brought back the loser of a create race, in 2 of about 680 seeds (904000 and 910004). A damaged Pebble log had lost the deletion of the
create's row, while a later header made the row look final. The disks were not kept, so this is inferred from the merge's log line and a unit test.

| Option | Result |
| --- | --- |
| A permanent row for each withdrawal | Chosen second. It was first rejected on the wrong guess that a purge would have to erase the row |
| Drop every create of a damaged replica whose key has another id | Rejected. It loses an acknowledged `single_site` create again |
| Drop it only if it has no later step, both sites had logged it, and the shard has reported no loss since | Chosen first. After a reported loss the duplicate still returned, also from an intact replica that stopped before the withdrawal |

The origin writes the row when it withdraws a create or a takeover voids one, the peer when its mirror discards the entry or [waits before it](bugs/withdrawn-create-after-site-loss.md), and seeding copies it.
A merge restores a source's rows before its envelopes, since a loss can take them from both sites. The row holds the envelope key and the step's time and position. A tombstone and the feed keep as much, so a purge leaves it.

The row first counted only if the key had another envelope. The model showed that a voided create was then restored at its new home while its origin answered 404.

The row does not always win. A site on old disks can withdraw a create that its newer disks have acknowledged, so a later step or a final create overrides it.
A damaged replica proves its own create final only by an unconfirmed `Detach`, because a confirmation also passes discarded entries.

If every copy of the row is lost, a replica that stopped before the withdrawal looks like that of a site that went on
to detach and acknowledge. After a reported loss its create is restored, as one that both sites accepted while they were apart.
