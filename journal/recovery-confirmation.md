# `site recover` needs a confirmation to give up data (U3)

## Problem

One command had two meanings. After a power loss it says "these disks are the newest", and loses nothing. After a disk failure it says "the newest disks are gone", and gives up
acknowledged steps. An operator who followed the runbook for the first case, with volumes that had not been mounted, got the second: 195 seals changed in a model tester's run.
The store knew the difference from its anchor files and counters. We had [argued](bugs/restore-without-evidence.md#what-no-rule-can-fix) that a second confirmation only repeats the first. That was wrong, because the first is routine.

## Options

| Option | Result |
| --- | --- |
| Always require the flag | Rejected. It would become part of the routine after a power loss. |
| Refuse if any node is `behind` | Rejected on paper. One replaced disk of three would need the flag. And an empty disk is `behind` only until its first write. |
| Two levels of authority at each decision | Rejected on paper. The site map bootstraps, waives voters and re-creates groups before a shard can see a loss, and the seeding that follows needs no operator. A refusal would come after the irreversible step. |
| One check ahead of the request, by shard | Chosen. A refusal changes nothing, so the disks can still return. [The rule](../docs/recovery.md#cold-starts) is a pure function. |

## What the check alone missed

- **Late evidence.** With the witness and the other site down, nothing shows a restore, and the command waits. If the operator then starts them, the verdict `behind` arrives
  while a request is valid for up to 3 s. So the request lists the nodes that the check relied on, and each node drops it once one of them is `behind`.
- **The recovery changes the evidence.** It replaces the groups that the check counts. A running request is therefore renewed without a check while its nodes stay connected.
- **No command at all.** Machines that were restored whole, to a log that the other site disproves, retired and were seeded unaided, although the witness showed an open grant.
  Only an intact anchor file made them wait. `TestRecoveryOfRestoredMachinesStopsAtLateEvidence` had 4,265 violations, 1,918 of them changed seals, with the check alone.
  Such a group now also waits if the witness's grant, the peer's open mirror or its own private envelopes show that it ran alone. The recovery model found the last case.

## Cost and limits

Most process tests of lost disks now need the flag. Those of a power loss, a halt, one dead node, a late voter, and replaced machines that were in sync do not.
The check asks for the flag whenever it cannot exclude a loss: a single surviving replica, or three damaged ones, may well have everything.
It first reads only stored states, and replays logs only for the shards that those leave open, because a replay can take seconds.

A verdict on the *other* site's disks that arrives during the command does not end it. That needs both sites restored whole, and the witness started during the command.

## Refusals and waits of the commands in release 0.3

While a node that is down may have a copy, the file does not count as lost, and a rebuilt site stays `catching_up` without this finding. The finding `catching_up` then names the node. Start that node, or
[remove it](../docs/deployment.md#remove-a-node) with `--confirm-data-loss`, and then accept the loss again.

The command prints the hashes. The site stops owing the files and returns to `in_sync`, so that cleanup and `site drain` work again. The
envelopes still answer 503, and a later upload still restores them. A node tracks 1,024 lost files, so repeat the command if the finding returns.
It is refused while files are owed and the other site is empty or does not answer. If that site has lost its disks, [declare it destroyed](../docs/runbook.md#destroyed-site), which removes the steps whose files are lost.

The drain fails after 15 s if the other site could not take over, for lack of the witness or of a majority of its members, or because the witness is recovering. It is refused while the site is fenced or the other site is draining.
If the other site fails or is fenced later, a drained site that still runs takes over and passes `/readyz` until that site is ready again. It is then no longer safe to stop, so repeat the drain just before you stop it.

Never confirm a disk that may come from a backup or a snapshot: an envelope could be sealed twice. The command refuses an empty or damaged disk,
and an old one if its anchor file or a node has seen a later state. Repeat it after each start of the witness.

The command rebuilds each stuck shard from the other site and all copies that are left, and ends a fence that the site has set for lack of quorums.
It also waits until every file group accepts uploads.
It deletes no copy, gives up after 30 s without progress, and can be repeated. It then says whether the other site needs the command too.

The command exits with status 1 and names the nodes if a shard may have acknowledged steps that no present copy has. That is so if most of the shard's disks are
empty, old, damaged or on nodes that are down, unless the other site and the witness show that the other site has every step. Start those nodes on their newest disks.

While a node of the site still runs `04f48ff`, the command always needs the flag.

A site that was in sync returns unaided. One that had lost the other site first looks like one whose machines were restored from snapshots, and may lack its last steps.
Once the other site and the witness answer, both sites refuse only the [open envelopes that it may have served alone](../docs/recovery.md#doubted-envelopes), and its unknown ids.
They return to `in_sync`, and serve and take over everything else. Lists are incomplete, and cleanup waits. Unknown files answer 503, as do [marked repeats](../docs/api.md#repeating-a-create-at-the-other-site) of unknown create keys.

That holds even if the site wrote nothing, because a restored disk would not show its later writes either. While the witness is down, a site that lost power on most nodes of a shard
may also have forgotten a takeover. All open envelopes of that shard then wait, and clients must create at the other site.

On restored machines the first command gives up all later steps. It refuses only if another process has seen a later write.

After a power loss of both sites, a site that returns alone cannot prove that its disks are the newest. If they are, and the other site stays down, start the
witness and run `serafin site recover SITE`. The site then takes over, and reports [possible loss](../docs/runbook.md#lost-steps). If the disks come from a backup or
a snapshot, wait for the other site instead: an envelope could be sealed twice.

A restore undoes no change of the members. Start the current ones, on empty data directories if they have no copy. A node that was decommissioned
after its snapshot is refused, so take new snapshots after a decommission. The site removes it again like any [node that is down](../docs/deployment.md#remove-a-node),
or without the other site during `site recover`, once all current members run. Afterwards check `serafin node list`: repeat a decommission that had not ended,
and `node add` for a machine that had not joined, which keeps its name.

The node compares each replica in `quarantine/` with the live shard, restores the steps and uploads that only the replica
has, and then deletes it. Restored steps keep their hashes, seals, idempotency keys and event ids, and appear in the feed again. Until
then the state is `catching_up`, and cleanup deletes no file. A damaged replica gives what is readable, with single flipped bits in `records/` corrected, and is kept until the site is
repaired and has no unacknowledged [loss](../docs/runbook.md#lost-steps). Reads that fail with an I/O error are repeated every 5 s, and the replica is merged again once
one succeeds. Until then only `site acknowledge-loss` deletes it, so repair the disk first if you can.

A site fences itself when over a tenth of its shards have had no leader for 30 s, or a file group no write quorum, while the other site is healthy and has caught up.
The other site takes over. It also does so when its [disks are full](../docs/runbook.md#full-disk). Either fence ends by itself about 10 s after its cause. The fence for a file group also ends once its dead nodes are being decommissioned. The log line
`fencing this site` names the cause. A site needs the other's consent, so the two never both fence themselves.
`serafin site fence` is refused if the other site, or the witness, says that the other site is fenced, or if neither answers.
It succeeds once a majority of the site's nodes, and every node that one of them reaches, has stored the fence. Otherwise it names the nodes that
may still acknowledge writes. A request that is running at the fence gets 503, unless both sites have its write.
A fence needs no quorum of the site map, but `serafin site resume` needs it, and half of the site's nodes.

Declare the site destroyed, best before you start its new nodes. Afterwards it affects only the shards that wait for it. This cannot be undone. Every `two_site` write
survives. `single_site` writes that only the destroyed site held are lost; the command prints those that the survivor knows of,
and prints them again when repeated, until you [acknowledge the loss](../docs/runbook.md#lost-steps). If there may be others, the status shows `steps_lost`.
The command names the shards that have no leader. They follow once they have one; repeat it then.

The command needs the witness, and is refused while that hears a node of the site, even a fenced one. A site that is cut from both looks
destroyed, so make sure that it is. If the witness has restarted, the takeover also needs [`confirm-disk`](../docs/runbook.md#witness).

It is also refused if all running replicas of one of the survivor's shards are on disks that are known to be old. If no newer copy exists at either site,
add `--accept-old-disks`, which also gives up `two_site` writes, and then run `serafin site recover` for the survivor.
