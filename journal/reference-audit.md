# The audit of references, and when a node that is down may be removed

## Problem

`04f48ff` removed a stopped node if the other site "had all files". It never looked at a reference: it inferred that from signs of loss. Three rounds of fixes had added a marker file for a lost store,
exhaustive certificates with their renewal, and the peer's tokens in the site map ([TE1, TF1](bugs/sites-vouch-for-each-other.md), [TN2](bugs/in-sync-despite-known-losses.md), [TG1](bugs/planned-changes-end-the-proof.md)).
A loss without a sign still passed ([EA1](bugs/store-loss-without-a-sign.md)): with a4 stopped and `files/` put back on the other nodes, a4 was removed with 21 of 21 files while the status said "Healthy".
A sign without a loss stalled a decommission for good ([TX1](bugs/new-node-killed-at-registration.md)).

## Decision

Check the property itself. A site needs a file if an envelope lists it, or if it was uploaded within the grace period. The audit proves the first by a merge of two sorted indexes. Waiting proves the second.
The markers, exhaustive certificates, renewals and peer tokens are deleted.

| Question | Chosen | Rejected, on paper |
| --- | --- | --- |
| How to compare | A merge. The reference index holds 16 bytes of the hash and the tenant, in the order of the pack index | One lookup per reference: 10 billion random reads on each of two nodes |
| Who merges | Each node takes a share of the hashes, and asks every node for a page. A page of a small site spans many file groups, and misplaced copies count without a special case | One pass per file group: 1,024 x 40 calls however few files there are. The leader alone: 1.3 TB of keys through one machine |
| Where progress lives | In the memory of the site map's leader. It tells the other nodes of each finished pass | In the site map: a commit per page, and a restored map would bring back an old proof |
| The whole hash of a missing file | Read from the envelope's steps, which also shows that the reference outlived the listing of the copies | A longer index key: a migration of every reference |
| `in_sync` after a cold start | Waits for the pass only if a node is down, and for at most 30 s | Always waiting: hours at full size. Never waiting: TE1's test sees `in_sync` before the first page |
| The grace period | Skipped if the moves proved that other members had every file, and the leader has run since the failure | Always waiting: each dead machine would take 24 h, which teaches operators to pass `--confirm-data-loss` |
| A group whose absent member may have a last copy | Stays moving until the grace period has passed and an audit is clean. Unknown files of it answer 503 | Completing on the peer's word, as before: without the markers it would answer 404 for an upload that only the absent node has |

A cold start now cancels unfinished decommissions ([DM2](bugs/restore-revives-decommission.md)), since no rule tells it from a restore.

**Cost.** One dead machine plus one restart in its file groups, as after a power loss that a machine does not survive, used to end within minutes. It now takes the grace period, or the flag.
Signing continues, and the groups have three copies meanwhile. A dead node is no longer removed without the flag while the other site is down.

## Measurements

`scripts/measure-audit ./serafin 500 50000 500000` at `b576f20`: 2 x 4 nodes on an idle 32-core machine, 500 actions/s of 4 KiB for 10 s, three alternating runs. No action failed.
The load adds files, so a row's count rises from run to run.

| Referenced files | Files/s per site, under load | p99 idle, ms | p99 with back-to-back passes | Largest node's peak memory, idle | With passes |
| --- | --- | --- | --- | --- | --- |
| 50,000 to 70,000 | 74,000 to 88,000 | 72.1, 72.1, 71.9 | 74.0, 71.7, 72.5 | 161 to 168 MiB | 179 to 186 MiB |
| 520,000 to 537,000 | 68,000 to 73,000 | 70.4, 71.9, 71.9 | 74.4, 74.0, 74.2 | 208 to 211 MiB | 229 to 232 MiB |

Continuous passes cost at most 1.06 times the p99, and about 20 MiB at either size. The idle runs include the one pass after their start, so the 45 MiB between the sizes, presumably caches, is not separated from it.
The budget sets the rate, about 17,000 files/s per node. At that rate 40 nodes would take 4 h for 10 billion files. That is an extrapolation from cached indexes, and a page there calls 40 nodes instead of 4.
The largest cluster that ran a pass had 2 x 8 nodes and 256 shards: a dead node was removed 15 s after its kill, with a `replace_after` of 5 s.

## Beside `04f48ff`

The audit's calls only read, and an old node refuses them. So they need no cluster version, and a dead member that holds the version back can still be removed.
An old leader must get no false evidence: below version 5 a new node always counts as one that may have lost copies, and gives the other site no tokens.

Reading the old code showed a trap: its `safe-to-stop` refuses while the node holds a group's last exhaustive certificate, which the last old replica of each group would do for good.
New nodes therefore report the checkpoints of comparisons without an absent node as exhaustive (`blob/previous_release.go`). With a dead node at the other site the refusal remains, from old nodes only.

## What went wrong

- A decommission that was requested 170 ms before the first map after a cold start was accepted and then canceled by that map. The leader now refuses such a proposal, and the command repeats it.
- The tests of TE1 destroyed every copy of about a quarter of their files, and then expected `in_sync`. The release gave it, because nothing had asked for those files. They now upload them again.
- `TestRemovalOfADeadMergingNodeReportsLoss` removed a node with unmerged steps without a flag. It now needs one.

## The replacement of the site map's leader

A reader who followed the runbook on a new cluster lost a1, added a4, and waited ten minutes for the decommission. It would have taken the grace period of 24 hours. For a2 and a3 it ended within seconds.
The short path needed the leader of the site map to have seen the node up. But a4 takes a1's position in that group, and with it the leadership, and had never seen a1. **Wrong guess:** that a first start counts as a restart.

Any replica of the site map could be the leader, so the leader now asks them, and one process that has run since before the failure suffices. The answer is neither stored nor passed on, so a rolling restart of all of them still
means the long wait. Keeping the leadership away from the new node was not built: it would add a rule to every choice of a leader. `TestNodeThatReplacesTheFailedMapLeaderRemovesItWithinTheGracePeriod` covers the case.
