# Confirming a shard after a cold start

**Problem.** With two or three nodes of a site restored from copies, `05315de` served the old state: false 404s, backward reads and
second seals, also with the other site up. Raft cannot notice, because a majority agrees. When the logs then differed, both sites
halted, including the one that was right, and nothing ended a halt.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| Who detects a difference? | The site that is right tells the other; or each checks itself. | Each checks itself against the peer's header. Positions never decrease, so even a stale header is valid evidence, and the right site needs no state change. |
| The hash at a trimmed position | Store it in the header; or verify the next record with it. | The next record. Storing costs a read per confirmation on every replica. |
| Shipments of the run before the restore, still in flight or at the gate | Ignore; or fence. | A random run id in every report. Without it the peer can ingest, and show, an entry after the comparison has passed. |
| A group that is behind | Send it the missing suffix; or retire, seed and merge. | Retire. Confirmed records are trimmed, and one path serves every case. The cost is a full copy of the shard's records. |
| Scope of the hold at the survivor | Everything; or by grant. | Under a grant the witness excludes a takeover by the lost group, so the survivor's homes stay available. A re-seeding therefore waits up to 2 s for a grant. |
| Forgotten detach numbers | Jump by a constant or by the clock; or ask the witness. | Each leader asks once. A constant fails after a forgotten re-seeding, which adds 2^40. |
| `declare-destroyed` without leaders | Refuse; store it in the site map; or keep it in memory. | Memory of each node, because the site map may have no quorum either. After a restart the operator repeats it. |

## Wrong guesses

- **"If the logs agree and no grant is open, old disks may go on."** The simulation failed the feed's checks in 24 of 6,000 seeds: the
  group reused the positions of lost private steps, which a cursor had passed. Retiring only when no voter was intact left the same
  fault after `site recover`, which the storage sweep found. Now every group that is known to be old retires, so its positions jump.
- **"Always wait for the peer's whole log."** With site b restarted and site a restored, b waited for a's `Detach`, which a would not ship
  before b was confirmed. The simulation missed it, because its operator ends every wait. The test on real processes found it. Only a
  confirmed peer's log is awaited now; with any other peer the proof is the counters.
- **"An emptied voter is a missing voter."** An isolated site that restarted with one wiped disk stayed detached for good. A node that is back
  has no disk left to wait for, so `compared` on the two others suffices if the peer covers the shard.
- **"A hold ends when the peer has merged."** After two empty groups, the merge at a can create envelopes of origin b. The model gave
  a 404 at b before its mirror had them. A hold now also waits for the mirror.
- **"Any comparison may set the peer's run."** A delayed call from an earlier run moved the fence back, in 1 of 2,500 seeds. A call now needs a
  higher restart epoch; otherwise the receiver asks, and trusts the answer.

## What the evidence cannot show

At first `compared` confirmed any group whose peer was gone. If both sites lose the witness at once, go on together, and one is then
restored while the other is down, that looks exactly like a power loss of both. A test on real processes got second seals from it, also over
`two_site` ones, with the other site down and with it unmounted.

| Rule without the peer | Result |
| --- | --- |
| `compared` suffices | The second seals. |
| Require `current` | Every power loss of a lone site waits for an operator. |
| Require `current` unless the state holds a grant (chosen) | A site that returns alone after a power loss of both needs `site recover`. A kill or a graceful stop that the witness observes does not. |

An empty peer counts as silent unless its nodes have compared the counters, which needed the verdict `compared_by_witness`. Treating every empty peer as silent
would make the right site wait for an operator whenever the restored one retires first. The model's mutation `unobserved-stop-is-trusted` removes the rule.

A copy that holds a grant still passes, and can seal twice. If the peer returns with later steps, the comparison retires the restored group, and the merge keeps
both branches as a fork.

If site a is an old copy and site b has run unmounted, b's original disks return as `behind`, and the shards wait for `site recover b`. The first version
of the test expected them to recover unaided, and timed out without a wrong answer.

A restored group that `site recover` confirms while its peer is empty or destroyed gets new positions only at the re-seeding or
the declaration. A feed reader between the confirmation and the re-seeding sees no events, because the shard is held.

## Mutations

Within 1,500 seeds the simulation detects the removal of the admission check (seed 63), of the hold (seed 12) and of the retirement of old
disks (seed 8). It misses a comparison that ignores express copies, because its disk counters never fail, so a unit test covers that.

## A lease after both sites have restarted

Two unconfirmed groups confirm each other without waiting for each other's logs. The storage sweep (1 of about 1,700 cases) then read an old version
under the peer's lease: site a had answered from its mirror just before b died, and was restored to a moment before that. A lease assumes that a site
remembers what it has shown. After a cold start it now counts only once the mirror has reached the end of the peer's log.

## New envelopes during a hold

After a plain power loss a follower's uncommitted tail goes to the quarantine. With the peer and the witness both away, the shard could not be confirmed, so the merge
never ran, and its hold refused every create (1 of about 170 random-fault seeds). Envelopes of the unconfirmed run have a fresh id epoch that no quarantined
replica knows, so the hold now spares them.

## All rules of recovery in release 0.3

S and T are the two groups of a shard, as in the [record protocol](../docs/protocol.md). [Recovery](../docs/recovery.md) explains the mechanisms.

### Disks that return empty or old

A restarted replica is *unverified*: it takes no part in its group, and `/readyz` fails. It resumes, and then supports only the best
log that it was told of, with one of these proofs:

| Proof | Usual case |
| --- | --- |
| Every other voter has described its log, or has that replica in its quarantine | A node or a site restarts |
| A majority of the voters has, and most of the site heard this disk's write counter until the node stopped | A node restarts while another is dead, in a site of five or more |
| A majority of the voters has, the other site has the shard, and the witness shows no open grant for this site | A site restarts and one machine stays dead |
| A majority of the voters has, and `serafin site recover` runs | The missing disks are lost |

If most voters were unverified at once, or one is missing, a committed entry may be forgotten, so the shard then [checks itself](../docs/recovery.md#cold-starts). Under the second proof,
a replica counts as verified for this if its disk provably has its [last writes](../docs/recovery.md#anchor-files). A replica with
entries that the new leader lacks goes to the [quarantine](../docs/runbook.md#quarantine), as do those of a disk that the site map no longer lists.

A shard without a majority, or a site on empty disks, is seeded from the other site only if that has every acknowledged step, if all
replicas are there to be merged, or at the operator's request. Until then it answers 503. An open grant counts as a missing step, and so
does a `Detach` whose `Resync` the other site lacks. A failed fsync stops the node.

### Disk counters

Within 100 ms of a write, a node sends its disk's count of writes to nodes of both sites and to the witness. Each site relays the other's counters to the witness.
After a start, `internal/cluster/rollback` compares what they have stored with the counter that the node found, and logs a verdict.

| Verdict | Meaning |
| --- | --- |
| `unknown` | Neither the other site nor a confirmed witness has compared the counter. One that has no counters of the disk does not count while the other may have some and is silent. |
| `behind` | The disk is an old copy. |
| `stale` | Only the witness has compared the counter, and the disk shows that the node ran on after it had lost the witness. |
| `compared` | Nobody objects, but the last writes may have gone unseen, as in a cut or a power loss. |
| `compared_by_witness` | The same, but the other site has not compared the counter. It counts as `compared` below. |
| `current` | Nobody objects, and the node was heard until it stopped. Or its replicas have been checked since. |

A running node that an observer shows a later write of its own was restored with its memory. It stops, and is `behind` at its next start.
Each counter also carries a *marker*, whose number rises only when that observer has echoed it. An echo that the node has not sent has the same effect, whatever the counters are.

### Anchor files

Before it acknowledges a write, a node records its counter in the file `anchor`, outside its data directory. A directory that lacks that write is
`behind`, with no observer. The file also holds each shard's last detach number under which the node took entries. If that disk is gone, the number is above T's `closed`,
and most voters are not `compared`, then S *may lack its backlog*: it is not seeded, retired or covered by T before `site recover`.
The witness records its ledger's counter likewise. A missing or damaged anchor proves nothing.

A machine that is restored whole has an old anchor too. So the file also holds the kernel's boot id, its own inode number and the time of its last write.
If one of them is unreadable or does not match at the start, and no observer has the final counter of a graceful stop, the disk *may lack its last writes*. That is also the state after a power loss.
The file remembers such a start. If the disk goes to the quarantine before it is checked, even after runs on another disk, its replicas are merged but do not count towards an unaided rebuild.

### Replacing a lost group

An empty group learns the peer's `closed`, commits a request id, and asks for a snapshot. The peer adopts its express
copies, raises its mirror position and `closed` to the next multiple of 2^40, which makes every number of the lost group
obsolete, and serves its state page by page. All files go on the new group's owed list. If both groups are empty, site a
starts the shard and seeds site b.

A peer that still owes files of the lost group refuses until it has them, or until an operator declares the site destroyed.
After that declaration an empty group starts alone. Positions and detach numbers end above those of every quarantined replica and of the witness.
The declaration looks up the owed files in pages of 64 records, and removes each envelope's steps from the first that lists an absent file.
The leader parks writes to a page's envelopes from the lookup until the removal has applied, because a client may upload such a file in between.

While the new group's site has unmerged [quarantined](../docs/runbook.md#quarantine) replicas, the shard is *held* and its homes do not move.
The new group answers 503. The peer serves new envelopes and, if it had the witness's grant at the re-seeding, those whose home it is.
The hold names the nodes with those replicas, and lasts while one is down. `site recover` gives up on such a node after 10 s, and reports possible loss.
If the lost group may have appended a `Takeover` that no available replica has, the seeding itself waits for the nodes that are down, or for `site recover`.

### Cold starts

After a majority of its voters has stopped at once, or one has resumed on an unproven disk while another was missing, a group is *unconfirmed*: it may be an old copy. It exchanges no entries, and uses no grant or lease.
Old envelopes, unknown ids, lists and the feed answer 503. If T is gone, it detaches and accepts new envelopes, whose ids have a new random epoch.
A create with a key first waits for one query of the witness. It gets 503 if S has run alone, and the counters or a forgotten grant show that S is old.

The groups first compare positions and running hashes of both logs, and from then on refuse messages from before the start. The first matching row applies.
T *covers* S if the logs agree, S has no open grant, and T is confirmed or most of S's [counters](../docs/recovery.md#disk-counters) are `compared`.

| Evidence | Result |
| --- | --- |
| T knows an entry or a confirmation that S has forgotten, now or later | S *retires*: its replicas go to quarantine, and it is replaced. If both have forgotten something, site b retires. S first waits for `site recover` if most disks are not `compared` and an anchor file shows a backlog, or its machines may be restored and it has an open grant or private envelopes. |
| Most disks [may lack their last writes](../docs/recovery.md#anchor-files), and T is silent or empty, or the witness does not show that S has no open grant | Unconfirmed until that changes, or until `site recover` as in the last row. If T covers S, only S's private envelopes wait, and S stays detached. From cluster version 5, S is confirmed as soon as it can name the [doubted envelopes](../docs/recovery.md#doubted-envelopes). |
| Most machines have rebooted, the witness has not compared their counters, and T is unconfirmed or empty | Unconfirmed until that changes, or until `site recover`. Both sites may be restored copies. |
| No voter is missing, and most are `compared` | Confirmed, unless the witness has a grant that S has forgotten. If T is silent, or empty without counters of S, S must also hold a grant on disks that have their last writes, have most voters `current`, or have declared T destroyed. After a reboot of most machines, only the declaration counts. |
| Most voters are `current`, and none is missing while a grant is open | Confirmed, unless S has forgotten a grant. A site whose majority has kept running may also have an open grant. |
| The counters or the witness show that S is old | S retires if T covers it and it was attached, or if no voter is missing and most are `compared`, counting quarantined ones. Otherwise it retires after `site recover`. |
| T covers S, and no voter is down | Confirmed. If S was detached, most voters must be `compared`. |
| T covers S | Confirmed, except for private envelopes and unknown ids of origin S. The same holds for a group that was seeded while a voter was down, and after further restarts without that voter. The first group since S was declared destroyed is exempt until its first cold start. Lists are incomplete, and cleanup waits. |
| `site recover`, with T's answer, `compared` or `stale` counters or `declare-destroyed` | Confirmed, and [possible loss](../docs/runbook.md#lost-steps) is reported. If S is known to be old, only T's answer or a declaration since the start counts. |

An empty witness cannot show that S has no open grant. The rows in which T covers S then report possible loss, unless most disks have their [last writes](../docs/recovery.md#anchor-files).

Without `--confirm-data-loss`, `internal/recovery/lossguard` admits `site recover` only if one of these holds for each shard, and no hold waits for a node that is down.
The request ends as soon as a disk that the first rule has counted is `behind`.

- Every quorum of its voters includes a running or quarantined replica that is neither damaged nor `behind`, and the witness has granted no `Detach` that all replicas lack.
- T's replicas are intact likewise, and T has mirrored the end of every detachment that the witness, a replica or an anchor file shows.
- S was declared destroyed.

Before it serves, S ingests the log of a confirmed T, up to T's open `Detach`. Until then it sends confirmations but no entries, unless its mirror waits for T's decision on a create.

Until its mirror has reached T's log as compared, S may have forgotten a confirmation that T had not committed, so its `Takeover(p)` is *doubtful*.
T then voids nothing of envelopes born after `p`. S stays detached until T's next `Detach`, and appends each skipped step that extends its chain.
If S has reported possible loss or may lack its last writes, a skipped purge takes effect too, and a conflicting step forks unless its request has another step.
If S is replaced before its `Resync`, T does this merge.

### Doubted envelopes

If most disks [may lack their last writes](../docs/recovery.md#anchor-files), the logs agree, the witness has compared the counters and no disk is `behind`, S is confirmed with a *doubt*: ranges of births, by origin.

| Evidence | Doubted |
| --- | --- |
| S has no open grant, or its log has the `Resync` that ends it and T has mirrored no later `Detach` from before the cold start | Its private envelopes |
| S has an open grant. The witness shows no takeover above `closed`, or S is still skipping after its `Takeover` | The envelopes from before the cold start whose home is S by either site's watermarks. Only T's count if S has committed no grant and has yet to ingest a `Takeover` of T |
| Otherwise | S stays unconfirmed, since it may have forgotten a `Takeover` |

S's next `Resync` carries the ranges, and T can serve none of those envelopes before it. Both sites then answer 503 for the open ones and for unknown ids of origin S, also after a takeover or a seeding.
So do unknown files, and unknown create keys if the repeat is strict or [says](../docs/api.md#repeating-a-create-at-the-other-site) that S may have them.
S has a doubt even with empty ranges if it has the witness's grant, or had committed under its open `Detach` that T was gone.
The creates that a `Takeover` voids need no doubt. A detached site that has not found T gone defers its first create until its `Resync`, for at most 2 s after an election. Behind a backlog of T, it does so only until its leases expire.
If both groups are rebuilt from quarantined replicas with a doubt, it covers every restored envelope.
`site recover` at S, or the declaration that S is destroyed, ends the doubt and reports possible loss. After four doubts, a further one widens the last range.

### Merging

Once the live shard is confirmed, a node compares each quarantined replica with it, envelope by envelope. Intact replicas go first, by descending Raft term and position.
Beside a damaged replica, each first gives only its final steps, and all are compared again afterwards. A damaged one with the latest term gives all its steps in its first pass.
A private envelope that waits for a missing voter is not extended. It skips the log prefixes
whose running hashes are equal. The envelope's home appends what is missing as backlog entries, with unchanged hashes. An unknown envelope
counts as born at position 1. The replica is deleted once a comparison finds all its needed steps final.

| The replica has | Result |
| --- | --- |
| Steps after the live chain's last | Appended. One is left out if a takeover voided it, or if it cannot have been acknowledged and its files are gone. |
| A different step that it shows as final | A fork. |
| Another different step | A fork only if the live chain has no step of the same request, and the step may have been acknowledged: the shard has since reported a loss that concerns the replica's group, or the step needed only a commit by a group that was replaced, or confirmed without `compared` counters. |
| A create whose key has another envelope | Restored as a second envelope only if it or a later step may have been acknowledged. Both sites record each withdrawn or voided create. Only a later step, or a replica that proves the create final, overrides that record. A `Detach` of a group that retired unconfirmed is no proof. |
| Another create that cannot have been acknowledged | Restored only after the peer has [denied](../docs/protocol.md#denials) its key. If the peer is absent, the merge waits only for a key that the home has denied or has an express copy of. A hold lasts for that wait. |
| A final purge | The envelope is purged, or forks if the live chain is another branch. |
| Steps of an envelope that is purged | Nothing. |

A reported loss does not concern the steps and purges that the live group itself ordered and now lacks, since those were never committed. It does if that group was since replaced, or confirmed
without `compared` counters or by `site recover`, or if it also lacks a mirrored or restored step of the envelope. For a replica from before cluster version 5, only the loss that `declare-destroyed` reports is exempt.
The records of voided creates in all intact replicas are merged before the envelopes of a replica that was unconfirmed.

A mirrored step or an express copy that contradicts a final step also makes a fork, and so does a takeover that voids a granted step.
Both sites store every branch, and only the home closes the fork, on the [operator's order](../docs/runbook.md#fork).
