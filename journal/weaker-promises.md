# Where the docs promise less than the brief

A review of `05315de` listed 14 such places, W1 to W14. Those with a bug were fixed as far as the table says. The rest stays, for the reason given.
[The list of bugs](bugs.md) has the state and tests of each id. This page comes from reading those entries and the docs; nothing was run for it.

| Id | Fixed | Stays | Reason |
| --- | --- | --- | --- |
| W1 | A stall of 0.6 s gave `single_site` (K14). The checker allowed 30 s of it after a return (T3). | A cut, a fence or a silence of over 1 to 2 s gives `single_site`. | A site cannot tell these from its peer's death, and the brief requires that it goes on signing. The receipt says which durability it has. |
| W2 | A declaration omitted possible losses, and could be made while the site ran. | A destroyed site takes its `single_site` steps with it. | No copy of them exists, and the survivor cannot name what it never saw. It reports possible loss. |
| W3 | Two envelopes from healthy sites, or from the client's failover (K16, K17). | Two envelopes if a site accepts the key in isolation and the other has taken over. | The brief requires new envelopes at both sides of a cut. The feed reports the duplicate. |
| W4 | Reads depend on no clock (K18, U4). | Nothing | |
| W5 | A witness that started during a cut granted nothing (K35). | No handoff from a site that may be ahead, or without the witness. | It could fork a history. |
| W6 | | In a cut, the other site's open envelopes and all purges answer 503. Without the witness, so do a site's own. | A read could be stale, and a purge promises removal at both sites. |
| W7 | Creates in flight at a cut were refused (K29). A file that could not cross blocked its shard (K28). | A create fails while its files cannot cross to a running peer, and requests can fail until the cluster has settled. | A record must not point at a file that its site cannot serve, and a fault takes time to detect. |
| W8 | Creates in flight (K29), and a cut during a catch-up (K35). | A purge in flight (K34) and unknown ids answer 503 for the outage. | The other site may have applied the purge, or issued the id. |
| W9 | A lost file answers 503, and gives no `two_site` signature (K15). | A record with over 1 GiB of files relies on checks of the last minute. | The node cannot read more within the time limit of a request. |
| W10 | Old disks, a restored witness and two lost disks are detected and reported. | Restores that leave no trace (U3). | No process can tell them from a power loss. |
| W11 | The size of a bulk send is bounded (K33). A site with full disks fences itself (K36). | Writes fail if both sites fill. There are no quotas. | No site can store them. Quotas would be a feature. |
| W12 | Random faults cover larger sites, partitions inside a site and power loss (T4). | Time limits can fail on saturated cores (K37, K38). They are unchecked on real machines. | A process that gets no CPU time cannot answer. |
| W13 | | No run has moved 10 TB, and the speed goals were missed. | These are matters of speed, and need more machines. |
| W14 | Two ways in which unreferenced files stayed (K45 in part, OT1). | Cleanup is slower than the peak load, and purged bytes have no deadline. | The first is a matter of speed. A deadline needs a forced compaction, which would be a feature. |

## Every known limit in release 0.3

The manual summarizes these tables. They have each case, and the full argument for each assumption.

| Situation | Behavior |
| --- | --- |
| Every copy of a file at both sites is damaged or lost | If an envelope lists the file, its download, that envelope's reads, and its `sign`, `approve` and `seal` actions answer 503. So do its other actions, once the scrub, a request or the catch-up has found the loss. A file that no envelope lists answers 503 while it is owed or a damaged copy remains. Uploading the file again restores everything. See the [runbook](../docs/runbook.md#lost-file) |
| A shard loses two of its three disks at one site | It is seeded again unaided if the other site has all its steps. Otherwise it answers 503 until the disks return or an operator runs `serafin site recover --confirm-data-loss`. The last replica is kept and merged |
| Only a damaged quarantined replica has an acknowledged step, and an intact one has an uncommitted step of that version | The envelope can [fork](../docs/runbook.md#fork). The acknowledged step is merged first, unless the damage has destroyed an earlier step of that envelope that is final in no other copy |
| Most reachable clocks were paused, and only one reachable process kept running | Steps answer 503 until the clocks are set, or a second such process answers |
| A site and the witness were paused equally long, or all clocks of the other site jump forward | The two cases look the same. Steps answer 503 at both sites, and tokens expire by the later time, until the wrong clocks are set and the sites reach each other |
| Two nodes of one file group stay away, or a shard is unavailable | An unknown file (of that group) answers 503 instead of 404, until a node or the shard returns, or the node is decommissioned |
| A node stays down, and a second node of one of its file groups fails, restarts or loses a copy before the group has moved | The first may have the last copy of an upload. An unknown file of that group answers 503, and its [decommission](../docs/deployment.md#remove-a-node) waits, until it returns, until the grace period has passed and an audit is clean, or for `--confirm-data-loss` |
| All copies of a file on the running nodes of both sites are damaged, and no read or scrub has noticed | **Possible loss.** The [audit](../docs/files.md#audit-of-references) reads indexes, not bytes, so a decommission can remove a node that is down with the last intact copy |
| A node is restored from before a delete, and a second node of the file's group was restored too or missed the delete | The purged file can answer 503 instead of 404 for one grace period, because the copies of [restored disks](../docs/files.md#restored-disks) are uncertain |
| A node returns with files of groups that no longer list it, and fails again before it has handed them off | An unknown file of those groups answers 503 until the node returns or is decommissioned. The node records those groups in the site map when it starts |
| A node returns from a power loss, or restarts in a site of under five nodes, while a second node of its shard stalls | This counts as a [cold start](../docs/recovery.md#cold-starts). If its confirmation takes over 1 s, the other site gives `single_site` answers although both sites run |
| A site accepts steps alone, and most disks of a shard are unmounted, lost or restored before the other site has them | The [anchor files](../docs/recovery.md#anchor-files) or the witness show it. The shard answers 503 until the disks return or an operator runs [`serafin site recover --confirm-data-loss`](../docs/runbook.md#missing-disks), which reports the loss |
| A site runs alone, and most machines of a shard lose power, or are killed and lose their [anchor files](../docs/recovery.md#anchor-files) | They look like restored machines. The open envelopes that the site may have served alone answer 503 until an operator runs [`serafin site recover`](../docs/runbook.md#power-loss), unless `trust_anchor_after_reboot` is set. Everything else works once the other site and the witness answer |
| A site has steps that the other lacks, its machines reboot, and a disk that a shard needs is mounted only after its node has started | The disk may be a restored copy, so the shard can answer 503 until an operator runs `serafin site recover` |
| The link is cut while site a asks site b for a [key in doubt](../docs/protocol.md#denials), such as a row of a bulk send that began at site b, or a create with `Serafin-Tried-Other-Site` | If site b has denied the key and its reply is lost, both sites answer 503 `key_in_doubt` until the cut ends, although the witness is up. A repeat then makes one envelope |
| `chmod` or `chown` touches the [anchor files](../docs/recovery.md#anchor-files) of stopped nodes, even without changing anything | It counts as a power loss of those machines. If their site ran alone, old envelopes answer 503 until an operator runs [`serafin site recover`](../docs/runbook.md#power-loss), or after a graceful stop until the other site returns |
| A site has run alone, and restarts on old disks while the other site is unreachable | If the witness or an anchor file shows that, it may have lost any key. Creates with an `Idempotency-Key` answer 503 there until it is [recovered](../docs/runbook.md#restored-site) |
| A site loses power, and returns while the witness is down or has lost its disk | Open envelopes answer 503 at both sites, as do creates at that site, until the witness answers from its own disk, or an operator runs `serafin site recover`. There is no wait if the other site has taken over |
| Most machines of a site reboot at once while the other site is down and not declared destroyed | Old envelopes answer 503 until that site returns, or an operator runs `serafin site recover` |
| Most machines of both sites reboot, and the witness is down | They may be restored copies, so they answer 503 until the witness starts, on any disk, or an operator runs `serafin site recover` |
| A site loses all its disks and its anchor files, as when its machines are replaced | It is rebuilt only after `serafin site declare-destroyed` or `serafin site recover`, because it may have accepted envelopes in isolation |
| An operator gives up a newer copy that still exists: `site recover --confirm-data-loss` while it is unmounted, or after a wrong `declare-destroyed`. Or `site recover` or `witness confirm-disk` runs on old disks that no anchor file or counter shows to be old | The store serves the old state, so reads can go backwards and an envelope can be sealed twice. `site recover` reports possible loss. Conflicts with a returning copy become [forks](../docs/runbook.md#fork) |
| Both sites stop unobserved by the witness, as in a power loss, and only one returns | It accepts new envelopes. Old ones answer 503 until the other site returns, or an operator runs [`serafin site recover`](../docs/runbook.md#power-loss) |
| Most nodes of a site, or the link, stall | A silence of 1 s, or 2 s while the witness hears the site, counts as an outage. The [verdict](../docs/protocol.md#timing) follows about 0.3 s later, and gives `single_site` answers. After repeated shorter stalls, as under CPU starvation, the limit rises to at most 2.4 s for up to 18 s, and a real failover is up to 1.4 s later |
| An overloaded link drops packets | Writes get 503 or 429. It counts as cut only if most nodes receive no message for that silence, no reply for 5 s, or no heartbeat reply from most of the other site for 20 s |
| The link drops only large packets | Writes answer 503 for 15 to 30 s, or longer in a large or idle site. It then counts as a link cut |
| A site restarts while the other is unreachable, and then takes over or answers a restarted witness | Its disks may be old, so the witness grants the other site nothing until that has all its records. In a link cut before then, open envelopes whose home is the other site answer 503 |
| A node's disk hangs | Its shards can answer 503 for about 4 s, until the node is [degraded](../docs/runbook.md#degraded-node) and other replicas lead them. After 10 s it [exits](../docs/runbook.md#disk). If that leaves most of its site down, writes can stall at both sites for about 8 s, until the other site takes over |
| The witness restarts while a site is down | No new handoff until the site returns, or an operator runs [`confirm-disk`](../docs/runbook.md#witness) |
| Full disks leave a file group without two nodes with space, as two do in a site of three | That site [fences itself](../docs/runbook.md#full-disk) if the other site can take over and has space. Until then both sites refuse that group's new files with `disk_full`, and serve the rest |
| One tenant writes too much | Unless it has a [quota](../docs/custody.md#quotas), `disk_full` affects all tenants |
| A node is decommissioned | It still has the seal key. Erase the machine |
| Replicas move between nodes | Latency rises meanwhile, and old copies are deleted slowly. Moves have been measured only with small stores |

| Request in flight when the outage begins | Consequence |
| --- | --- |
| A purge that its home has appended. It does so only once the other site has answered a probe that followed the request | That envelope answers 503, also to reads, until the other site returns |
| A create, at a site that has no grant from the witness | It gets its receipt, but like an envelope from before the outage, it can be read and signed only once the witness or the other site answers |
| A create, at a site that is being fenced | It gets 503, and its repeat succeeds at the other site after the handoff |
| A create with an unknown outcome at one site, repeated at the other | 503 `key_in_doubt` until the first site answers or is taken over. A takeover no longer counts once that site has returned. If it returns before the repeat, and a [doubtful](../docs/recovery.md#cold-starts) takeover lies behind a backlog, both sites answer 503 until the key's shard has caught up |
| A bulk send whose row 0 has a `single_site` receipt, continued at the other site | Its other rows get 503 `key_in_doubt`, also after a takeover, until the first site answers or is declared destroyed |
| A step with a new file | The returning site takes that shard's later records only once it has this file |

| Assumption | If it does not hold | Why no rule can help | What to do |
| --- | --- | --- | --- |
| A restore leaves a trace on a process that the restored machines can reach. It leaves none if both sites and the witness are restored together, if an isolated site is restored to before its cut, or if a lone site is restored with its memory or without a reboot | The old state is served. Later steps are lost unreported, and an envelope can be sealed twice. A node that is restored with its memory does so only until a process that was not restored answers it | Every process that saw the later state has forgotten it or is silent. The machines look as if they had lost power or were paused at the time of the copy, and those must resume unaided | Reboot restored machines. Start them while the other nodes of both sites and the witness are reachable |
| A create that a restore has erased without a trace is not repeated as if it were new | Its key makes another envelope with another id. The lost id answers 503 until an operator acknowledges the loss | The restore looks like a power loss, and the repeat like a new key, which a power loss must not block | Repeat old creates with `Serafin-Tried-Other-Site: strict` |
| Some disk still shows that an unacknowledged step was withdrawn or superseded | An older disk brings the step back, as a second envelope for a key or as a [fork](../docs/runbook.md#fork). Nothing is lost | That disk looks the same if the step was acknowledged, so dropping the step could delete the last copy of a signature | Void the duplicate, or resolve the fork |
| A hypervisor does not suspend a whole site together with all its clocks | Steps of the first second after it resumes can be backdated, and a token that expired over 1 h into the pause works in that second. If the witness was suspended too, such a step can pass `expires_at`. The error lasts until the clocks are set if no reachable process kept running, or if most clocks stopped, at both sites | Only a reply from outside reveals the pause. Waiting for one before every request would add a round trip to each action, and stop an isolated site | Shut machines down instead of suspending them |
| A faulty program or memory that changes a replica's key lookup, its home of an envelope or the inputs of a [prediction](../docs/protocol.md#when-a-step-is-final) does not coincide with both a failure of the shard's leader within 100 ms and an outage of the other site. Below cluster version 5, this covers any fault in computing a step | The next leader can lack a `two_site` step or show another. The other site keeps the acknowledged step | The same Raft entry is harmless after a repeat, a handoff or a concurrent step. Only a further round trip inside the site for every step would distinguish them | Resolve the [fork](../docs/runbook.md#fork), and see [diverged replica](../docs/runbook.md#diverged-replica) |
| The copies of a file do not all rot within 60 s | A record can be served for that minute although its file is damaged. A download never has wrong bytes | Bytes can rot just after any check, and an envelope's files can take longer to read than a request may wait. So a record relies on a check of the last 60 s | Upload the [lost file](../docs/runbook.md#lost-file) again |
| A revocation can reach the processes that it concerns | A process that is down or cut off accepts a removed node's certificate, or a revoked token, until it reaches one that knows | It receives the same messages whether or not anything was revoked, and it must keep serving in a cut | Read which processes the command names. Erase removed machines |
| A create is not repeated at the other site while the first site, cut off or paused, still applies it | One key makes two envelopes. The change feed [reports the duplicate](../docs/api.md#repeating-a-create-at-the-other-site) | A site must accept creates during a cut, and can be paused between any check and its answer | Repeat a create with `Serafin-Tried-Other-Site: strict` or at the site where it began, or void the duplicate |
