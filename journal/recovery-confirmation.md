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
