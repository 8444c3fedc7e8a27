# Upgrade from 17d4e36

## Problem

The write-ahead log changed the data directory, and several messages gained fields, while the ALPN name stayed `serafin/1`. So old and new
processes connect to each other, but no test or page said whether they work together. Only the opening of old data had a test.

## Method and result

`serafin init` of the old program made a cluster on loopback, with 3 nodes per site, 12 shards and no delay. Under
`serafin bench --rate 300 --retries --audit`, the witness and then each node was restarted after `serafin node safe-to-stop`. The machine was
busy with other work, and the data was in memory. No fault was injected, so a failover between different versions is untested.

| Run | Actions | Failed | Longest wait | Wrong answers |
| --- | --- | --- | --- | --- |
| Old to `2183c80` | 22,601 | 0 | 0.26 s | 0 |
| Old to `06534f6` or a little later, and back with each node wiped | 31,694 | 0 | 1.26 s | 0 |
| The same with `ca72f53` | 31,678 | 0 | 0.10 s | 0 |

The old program refuses a converted directory and names both versions. That is necessary: it would ignore `commit.log`, and so lose
acknowledged writes. A new ALPN name would have forced a stop of the whole cluster, and these runs gave no reason for one.

The two programs' answers to 10 paths and 5 request forms differed only for unclean paths and `/debug/pprof`: 404 instead of 307.

## Equal writes of 0.2 and 0.3 at cluster version 4

Replicas compare a hash of the writes that they issue, not of the rows that result. So a change that leaves the same rows can still
quarantine healthy replicas in a mixed group. Two unreleased commits made such a change, and the mixed-version process tests passed with both.

| Id | Commit | Difference | Effect in a mixed group |
| --- | --- | --- | --- |
| MV1 | `54138da3` | A list row was deleted once. 0.2 deletes it once per pending party with that address. | Two parties with one address, then a void, quarantined replicas. The [independent check](independent-check-of-release-0.3.md) found it. |
| MV2 | `9c13a164` | The start of a seeding deleted four more ranges, which are empty at version 4. | A wiped site of one new and two old nodes had not recovered when the test timed out after 100 s, and logged a divergence 816 times. With the fix, 3 of 3 runs recovered with none. |

### Method

Temporary builds linked the shard packages of both releases into one program. Before each command, the other release's machine applied it
to the same rows with an empty cache. The comparison covered each write with its count, the header and the leader's outcome.
A generator drew shared, mixed-case, non-ASCII and empty addresses, up to 100 parties, all step types, duplicate files, bulk rows, reused keys,
purges, markers, express copies, merges, truncations, cleanup, restarts and seeding.

| Source of the commands | Applied by 0.3, compared with 0.2 | Applied by 0.2, compared with 0.3 |
| --- | --- | --- |
| That release's leaders in the shard simulation | 2,306,000 | 1,081,000 |
| Whole nodes in virtual time | 45,000 | |
| The generator | 771,000 | 1,236,000 |

The counts include each replica's application of a command. After the two fixes, none differed. Before them, the simulation showed only MV2,
and the generator, which ran after that fix, MV1. The runs covered 1,324 of the 1,438 statements of the machine's files that exist in 0.2, the
protocol's transitions and the envelope's state. The rest is code of other cluster versions, errors, code that only a leader runs, and a few
branches that were only read: the limits of an envelope, the choice of a purged branch, and a skipped step that repeats a request.

The site map's group was only read. It compares no digest, stores each command's bytes, and has the same `Apply` and validation in both releases.
The unit tests were no use as a source: some store no steps, so the machine with an empty cache differed in either direction.

### Guard

| Option | Result |
| --- | --- |
| More inputs in the process test | It finds only what its workload and its faults reach, and a run takes tens of seconds. |
| Keep both machines in the repository | It needs a copy of 22 packages of 0.2, whose protobuf names conflict with the present ones. |
| Replay recorded commands against the digests of 0.2 | Chosen: `TestRecordedCommandsGiveTheDigestsOfRelease02`. |

The 19 files have 1,467 commands in 171 kB. They were chosen by coverage from 544 recorded streams, and reach 1,217 of the 1,242 blocks that all
of them reach. The same test passes in a checkout of `04f48ff`. With MV1 restored, 4 files fail, and with MV2 all 19.
The files contain only commands of the simulation's 0.2 leaders and of the generator, so they cannot show that a new leader proposes a field that 0.2 ignores.

## Every change of behavior up to release 0.2

### 0.2: from `e7c7479` to `04f48ff`

Release 0.2 is commit `04f48ff`, and release 0.1 is `05315de`. An upgrade from 0.1 needs all three sections of 0.2.

| Change | Action |
| --- | --- |
| New replicated rules apply once the witness and all nodes run this release. The [cluster version](../docs/upgrade.md) then rises to 4, and earlier releases are barred for good. | Upgrade every process, decommission dead nodes, and check for `Cluster version 4` in `serafin status`. |
| Every action on a `sent` envelope with `expires_at` waits for a [comparison of clocks](../docs/deployment.md#clocks), at least 50 ms. Steps answer 503 after a site and the witness were paused together with their clocks. | Allow for that latency. Set the clocks of machines that were paused. |
| From cluster version 4, a site with two nodes down, or one down and one on a lost or old disk, [relies on the other site](../docs/deployment.md#remove-a-node) only if that has kept its files since. After two nodes there restart at once, the decommission waits, and the state can stay `catching_up` with `files_uncovered`. A node that fails while it hands off the files of a returned disk is not removed either. | Start the nodes that are down, or add `--confirm-data-loss` for each. |
| A site that re-creates its site map after the loss of most of its replicas cancels unfinished decommissions. | Repeat `serafin node decommission`. |
| A bulk send whose [`Serafin-Rows`](../docs/api.md#repeating-a-create-at-the-other-site) omits row 0 gets 503 at a site that lacks that row and cannot ask the other, also after a takeover and with `Serafin-Tried-Other-Site`. | Continue the send at the site that has row 0, or once that site is back or declared destroyed. |
| After a reboot, a disk that is mounted only after its node has started may be a restored copy. If the other site lacks steps of a shard that needs it, that shard is no longer rebuilt unaided. | Mount the data volume before the node starts. Otherwise see [Missing disks](../docs/runbook.md#missing-disks). |
| From cluster version 4, new events have a longer `id`. Earlier events keep theirs. A feed cursor that would skip steps which a merge has recovered gets 400. | Allow 100 characters for an event `id`. After a 400, read the feed again without a cursor, and drop known ids. |
| `bulk-send` refuses a name, role or order column whose party is unclear, such as `Recipient Role` beside `Email`, or `Role (optional)`. Before, it became metadata. It also refuses `Order #`, `Expires At (UTC)`, `External ID (optional)`, and an expiry such as `2030-01-31 09:00-11:00`. | Pass `--column HEADER=role` or `--column HEADER=metadata:KEY`. Write an offset as in `2030-01-31T09:00:00-11:00`. Finish an interrupted send with the program that began it. |
| After an error of its callback, `SendBulk` reads a response with `single_site` receipts to its end, so the site creates the remaining rows. | Cancel the context to stop a send at once. |
| Once row 0 of a bulk send is purged, its missing rows get 503 `key_in_doubt` at both sites of a link cut. | Repeat the request after the cut. |
| If a site returns after a takeover and is lost again during its catch-up, a create with `Serafin-Tried-Other-Site` gets 503 `key_in_doubt` at the other site. Before, it could make a second envelope. | Repeat the create at the first site, or once that is back or declared destroyed. |
| A create or bulk send with an `Idempotency-Key` gets 503 if its client has closed its side of the connection, unless it uses no TLS, has a body of at most 32 KiB and starts within 0.5 s. | Do not half-close the connection before the response, as `nc -N` does. |
| A site also fences itself if a replaced disk, together with a dead or [full](../docs/runbook.md#full-disk) node, leaves its shards without a quorum. | Free space, or start the node and [resume](../docs/runbook.md#fenced-site) the site. |
| `SerafinFilesUncovered` is a new warning. | Install the new `deploy/prometheus/alerts.yml`. |

### 0.2: from `fa3a08f` to `e7c7479`

| Change | Action |
| --- | --- |
| `fa3a08f` can drop a `single_site` envelope whose key the other site accepted too, if a restored node starts before the intact one. | Until all nodes are upgraded, start intact nodes before restored ones. |
| From cluster version 3, each site serves its own open envelopes if the witness starts during a link cut, if a cut interrupts a catch-up, and during a catch-up without the witness. | None. |
| A site that loses its disks while it sends a backlog counts as having had a grant, even if the witness gave none. It waits for those disks, and giving them up reports possible loss. | See [Lost steps](../docs/runbook.md#lost-steps). |
| A bulk send whose [`Serafin-Rows`](../docs/api.md#repeating-a-create-at-the-other-site) omits a row 0 that does not exist gets 400, or 503 if the other site cannot be asked. | Include row 0 until it has a result. |
| After a failed `SendBulk`, the next call of that Go client with the same key and request reads the envelopes of the earlier `single_site` receipts. It delivers those receipts again, or creates the rows that were lost. It fails while no site can answer for one. A read of an envelope that was lost with a destroyed site gets the reason `origin_destroyed` instead of `home_unreachable`. | Repeat the call once that site is back or declared destroyed. To learn the rows' current durability, call it again after it has succeeded. |
| With over 614 shards, a node accepts more than 64 KiB of request line and headers, so that every feed cursor fits. | Allow 16 KiB plus 80 bytes per shard in proxies. |
| `serafin check` also injects partitions inside a site and power losses, destroys sites and reuses the keys of bulk sends, so a seed draws other faults. | To repeat an earlier seed, [turn those off](../docs/testing.md#history-checker). |
| Reads [depend on no clock](../docs/deployment.md#clocks). A list, `cursor=now`, and a read or rejection of an open envelope take one round trip between the sites. `disable_leader_lease` is ignored, and `disable_peer_lease` only slows creates. | Allow for that latency, and remove both settings at cluster version 3. A node serves stale reads after a pause of all its clocks until it is upgraded. |
| A request whose token or envelope expires within 1 h waits for a [comparison of clocks](../docs/deployment.md#clocks). Steps answer 503 while only one process has measured a pause of the other clocks. | Renew tokens 1 h before they expire. Set the clocks of machines that were paused. |
| A link that drops only large packets counts as a link cut, and gives `single_site` answers instead of 503. Each node sends up to 90 KB/s more inside its site. | If both sites are `alone` although `ping` works, check the path's MTU. |
| An overloaded link that drops packets gives 503 and 429 instead of `single_site` answers, while messages still cross it. | Reduce the load, or fence one site. |
| A node whose disk takes over 2 s for a synced write is [degraded](../docs/runbook.md#degraded-node) as `disk_slow`, fails `/readyz` and counts as down. If most of its site is then down for 4 s, the other site takes over. | Repair the disk. The node returns by itself. |
| A change of the mode or the members that gets 503 no longer applies when the quorum returns, unless the [reason](../docs/api.md#timeouts) is `outcome_unknown`. From cluster version 3, a change of mode needs half of the site's nodes. | After `outcome_unknown`, repeat or reverse the command until that succeeds. |
| A fence, declaration, acceptance of lost files or release of damaged replicas that may have taken effect on some nodes answers 503 `outcome_unknown` instead of `no_quorum`. So does a decommission that has started without its `confirm_data_loss`. | Repeat the command. |
| A site that loses power while it runs alone answers 503 for old envelopes, because restored machines look the same and could seal an envelope twice. So does a site that reboots whole while the other is down, and one that returns from a power loss while the witness is down. | Run [`serafin site recover`](../docs/runbook.md#restored-site) if `serafin status` names it. Keep each node's configuration directory writable. |
| An operator's write without `Serafin-Deadline` takes 100 ms longer, and gets 503 if it has waited at a paused node for 5 s. Any operator's write gets 503 if its sender has closed the connection, even for writing only. | Keep the connection open until the answer arrives. |
| After a reboot of both sites, even a graceful one, the cluster answers 503 until the witness has answered. A node that finds that it was restored with its memory stops. | Start the witness with the sites, or run `serafin site recover`. |
| A site whose machines were replaced, with their `anchor` files, is no longer rebuilt by itself. A `bootstrap` file is ignored on a node that has run before. | Run [`serafin site declare-destroyed`](../docs/runbook.md#destroyed-site) before the rebuild, or `serafin site recover` during it. |
| A [restored site](../docs/runbook.md#restored-site) keeps the nodes that were added after its snapshots, and refuses those that were decommissioned. | Take new snapshots after a decommission. If `fa3a08f` has readmitted a node after a restore, decommission it again. |
| A node that has been down for `replace_after` no longer holds the cluster version once its decommission has started. | Upgrade it before you start it again. |
| `serafin site recover` no longer waits for the replicas of a full node. At a fenced site it asks for `serafin site resume`. | None. |
| A site that is [rebuilt](../docs/runbook.md#rebuild) without some of its nodes places all replicas on the others, if those are at least three. | Give them the space for that. |
| `bulk-send` refuses an address in an unknown column such as `Email ID`, if that header names a party or an email, or the only email column is one such as `Manager Email`. | Pass `--column HEADER=email` or `--column HEADER=metadata:KEY`. |
| `bulk-send` reads joined [headers](../docs/cli.md#headers) such as `Signer2Email`, `FinalApprover::Email`, `ManagerEmail` and `EmployeePIN` as it does with spaces, and `Emails` as `Email`. A party such as `NonApprover` needs a `Role` column. | Check `--dry-run`, and pass `--column HEADER=metadata:KEY` to keep a column as metadata. Finish an interrupted send with the program that began it. |
| `SerafinClusterDown` is a new critical alert, and `SerafinKeysDiffer` also compares `serafin_key_changes_digest`. A node without a majority of its site omits `serafin_peer_site_reachable` instead of reporting 1. | Install the new `deploy/prometheus/alerts.yml`. |
| A feed page that omits acknowledged steps for over 1 s, as behind a file that cannot cross, has `has_more` true, and the next read gets 503. | Repeat the read with the last cursor, or use a long poll. |
| While a replaced node that is down may have the only copies of files, the state is `catching_up` with `files_uncovered`. That persists if two nodes of the other site restart before the files are fetched. | Start the node, or [remove it](../docs/deployment.md#remove-a-node) with `--confirm-data-loss`. |
| From cluster version 3, the decommission of a dead node waits if each site has two nodes that are down or have lost their disks or `files/`. After such a loss neither site is `in_sync` meanwhile. | Start the nodes that are down, or add `--confirm-data-loss`. |
| From cluster version 3, a [deleted file](../docs/files.md#limits) that a returning node brings back answers 404, and a reference to it 422. A node adds `deleted-files` to its data directory. | Upload the file again to use it. |
| `sign` and `approve` read the envelope's files at both sites, and answer 503 if one has no intact copy. | Upload the [lost file](../docs/runbook.md#lost-file) again. Allow for the additional disk reads. |
| From cluster version 3, the status counts a node as up if the answering node reaches it through another node, and lost routes of one node no longer fence its site. | To find a lost route inside a site, read `down_nodes` in `/v1/status` of each node. |
| A site that is [out of space](../docs/runbook.md#full-disk) fences itself at once if the other site has ample space, even with one full disk there. It also fences itself for one full and one dead node. | None. |
| `node safe-to-stop` exits 1 if the stop would leave a file group, a shard or the site map without a quorum of nodes that have space, and while the node has an unmerged quarantine or stray files. | Free space on the [full node](../docs/runbook.md#full-disk) first, or wait for the merge, which may need the other site. |
| `site recover` waits until every file group accepts uploads, and exits 1 after 30 s without progress. `site drain` exits 1 after 15 s while the witness is recovering. | Follow the command's message, and repeat it. |
| A restart of most of a site ends the effect of `node decommission --confirm-data-loss`. A restore from old data directories cancels unfinished decommissions. | Repeat the command. |
| `site drain` exits 1 while the other site is draining, and after 15 s while that site is down. A drained site passes `/readyz` while the other site is lost or has no ready node. | Resume one site before you drain the other. To keep all requests from a site, fence it. |
| On a saturated link, a create or an action with over 8 KiB of JSON can get [429](../docs/api.md#overload). A download of a file over 1 MiB that its site lacks gets 503 until the file has crossed, if that takes over 3 s. | Repeat the request after `Retry-After`. |
| `POST /v1/files` refuses every `multipart/` type with a `boundary`, and checks repeated `Content-Encoding` and `Content-Range` headers. Before, it stored the framed, encoded or partial body as the file. | Send the file's bytes, for example as `application/octet-stream`. Check documents that were uploaded in those ways. |

### 0.2: from `05315de` to `fa3a08f`

#### Upgrade

| Change | Action |
| --- | --- |
| `05315de` can delete the last copy of a step, or seal an envelope twice, if a disk is old, empty or damaged. The new rules apply once the witness and all nodes run this release. The [cluster version](../docs/upgrade.md) then rises, and `05315de` is barred for good. | Upgrade every process, decommission dead nodes, and check for `Cluster version 4` in `serafin status`. |
| A site starts from nothing only with the file `bootstrap`, which `serafin init` writes, and once the witness and half of the other site have answered. | Start all processes. For a cluster that was generated earlier and never started, create that empty file in each node's configuration directory. |
| Step times, expiry and tokens follow the median of the cluster's clocks. | Correct a clock that is reported as [`clock_wrong`](../docs/deployment.md#clocks). |
| A failover takes 0.4 s longer after the loss of a site, and 1.4 s longer after a link cut. Short stalls no longer give `single_site`. | Allow each request at least 4 s. |
| A node that is starting answers `/healthz`, and 503 to tenants, instead of refusing connections. | Route requests by `/readyz`. |
| A node and the witness ignore SIGHUP. After SIGTERM a node waits up to 25 s for running requests, instead of 5 s. | Stop them with SIGTERM, and allow 30 s before SIGKILL. |
| A node exits if its [disk hangs](../docs/runbook.md#disk) for 10 s. Before, it kept running and its shards answered 503. | Repair the disk, and start the node. |
| `/readyz` also answers 503 while a node is [degraded](../docs/runbook.md#degraded-node) by a lost route or a full disk. | Do not restart a node because of it; use `/healthz` for liveness. |
| A node sizes its caches and [limits](../docs/api.md#limits) by the memory of its cgroup or machine. | Give each node at least 2 GiB. If nodes share a machine, give each a cgroup limit or `GOMEMLIMIT`. |
| There are new [alerts](../docs/monitoring.md#alerts) for lost steps, forks, quarantined replicas, and nodes that are degraded or not scraped. | Install `deploy/prometheus/alerts.yml` again. Add each new node to the scrape targets. |

#### Recovery

| Change | Action |
| --- | --- |
| A restarted node waits for the other nodes of its shards, and empty disks no longer replace missing ones, unless the other site has every acknowledged step. | If disks are lost while a site is alone, run [`serafin site recover`](../docs/runbook.md#missing-disks). |
| After a power loss of both sites, a site that returns alone answers 503 for old envelopes. | If the other site stays down, run [`serafin site recover`](../docs/runbook.md#restored-site). |
| A restarted witness grants nothing until both sites have answered it. | If a site is down then, run [`serafin witness confirm-disk`](../docs/runbook.md#witness). |
| `serafin site declare-destroyed` needs the witness, and is refused while a node of that site runs. `serafin site fence` is refused if the other site is fenced. | Stop the site's remaining nodes, or resume the other site, first. |
| `serafin site fence` exits 1 if a running node has not stored the fence, or if neither the other site nor the witness answers. | Stop the nodes that it names, or the whole site. |
| `serafin site drain` is refused at a fenced site, and waits until the other site can take over. `serafin node safe-to-stop` needs a majority of the members to remain. | Resume the site first. Start the witness. Start or decommission the nodes that are down. |
| A declaration names the shards that have no leader in `pending_shards`, and the Go client then returns `ErrDeclarationPending`. | Repeat it once they have one, for the complete list of lost steps. |
| Each process writes the file [`anchor`](../docs/recovery.md#anchor-files) to its configuration directory. `declare-destroyed` is refused on disks that are known to be old. | Make that directory writable, keep it on another volume than the data, and exclude the file from restores. If no newer disks exist, add `--accept-old-disks`. |
| A node adds `inventory` to its data directory. It exits if a file in use is deleted, and [quarantines](../docs/runbook.md#disk) records whose files do not agree. | Copy a data directory only as a whole, from a stopped node or a snapshot of the volume. |
| Known or possible [loss](../docs/runbook.md#lost-steps), as after `declare-destroyed`, stays in `serafin status`. An envelope with [conflicting histories](../docs/runbook.md#fork) answers 503 `forked`, and a lost one 503 `envelope_missing`. | Clear them with `serafin site acknowledge-loss` and `serafin fork resolve`. |
| Cleanup deletes no file, also of a purged envelope, while either site reports `steps_lost`. | Return any earlier disks, and then run `serafin site acknowledge-loss` at both sites. |
| `serafin node decommission` no longer gives up the files of a node that is down. If that node may have the only copies, the command [waits](../docs/deployment.md#remove-a-node) for it or for the other site. | If neither will return, add `--confirm-data-loss`. |
| `serafin site accept-lost-files` is refused with 409 while files are owed and the other site is empty or does not answer. | Restore that site, or [declare it destroyed](../docs/runbook.md#destroyed-site). |
| A [lost file](../docs/runbook.md#lost-file) that an envelope lists answers 503 instead of 404 or 422, and so do that envelope's actions. | Watch `files_lost`, and upload the file again. |

#### Keys and tokens

| Change | Action |
| --- | --- |
| `token revoke` and `keys retire-token-keys` exit with 1 until a majority of each site has the change. | Repeat the command when the named site is back. |
| A starting node answers 503 to every token until half of its site runs. | Ask a node of the other site for the status. |
| `keys rotate-seal-key` encrypts the key, and so needs every node upgraded. | Finish the upgrade first. If you have rotated behind a TLS proxy, rotate again. |
| An operator token can be read-only. Issued tokens keep their rights. | After the upgrade, give Prometheus a token from `serafin token --operator --read-only`, and revoke its old one. |

#### API and CLI

| Change | Action |
| --- | --- |
| `POST /v1/files` refuses `multipart/form-data`, `multipart/mixed`, `Content-Encoding` and `Content-Range`. Before, it stored the framed, encoded or partial body as the file. | Send the bytes, as with `curl --data-binary`. Check documents that were uploaded as forms. |
| A create or bulk send that began at one site gets 503 `key_in_doubt` at the other while that can neither reach nor take over the first. Before, it made second envelopes. | Repeat it at the first site, or later. Upgrade the Go client; other clients should send [two new headers](../docs/api.md#repeating-a-create-at-the-other-site), which proxies must pass. |
| `bulk-send` with more than four documents derives its key from their sorted hashes. It still resumes a send of `05315de`. | Do not use `05315de` to resume such a send of this release. |
| A refusal such as 409 can follow an attempt that still takes effect. | In Go, test `WriteError.IsOutcomeUnknown`. |
| A bulk send gets 413 if its title, documents and metadata exceed 4 KiB plus 64 MiB divided by its rows. | Split such a send, and finish an interrupted one before the upgrade. |
| Tenants get shares of a node's [limits](../docs/api.md#limits), and of a [saturated](../docs/api.md#overload) link. Uploads, downloads, lists, feed reads and bulk sends can get 429 where they used to wait. A node that is short of connections closes idle ones. | Repeat any request after `Retry-After` or a closed connection, with the same idempotency key. |
| `verify` without `--keys` exits with 1, because it cannot detect a forgery. | Pass `--keys`, or `--integrity-only` for the former check. |
| `verify` refuses a repacked export that ZIP readers could extract differently, or whose files were renamed. | Verify the original export, or the extracted directory. |
| A flag with an empty value is an error. Before, `list --external-id ""` printed every envelope. | Omit the flag, as with `${CURSOR:+--cursor "$CURSOR"}`. |
| `feed --cursor-file` waits until its pipe or socket has been read. An envelope command whose pipe is closed exits with 1 instead of by SIGPIPE. | Read the output while the command runs. |
| A feed page that omits a silent shard has `has_more` true, and a long poll gets 503 once a shard has failed its reads for about 3 s. Before, `feed` could exit with 0 before the last event. | Repeat the read with the last cursor. |
| `export` and `download` fail if a different file appears at the output path while they run. Before, they replaced it. They also need `/proc`. | Give each command its own path, and mount `/proc`. |
| `serafin check` exits with 1 if the surviving site refuses uploads, creates or listed files for `--recovery-timeout` during an isolated site fault. Before, it only warned. | On a slow machine, raise `--recovery-timeout`. |
| `bulk-send` [refuses](../docs/cli.md#bulk-send) more damaged cells and secrets, conflicting names, and headers such as `Contact 1 Email` beside another email column. `--sequential` puts a party without an order after all earlier ones, and also sorts numbered parties beside others. | Follow the message. Finish an interrupted `bulk-send` with the program that began it. |
| `reassign` without a name keeps the party's name, or gets 413 if that exceeds 1 KiB. | Send the name if it changes, or is that long. |
| A command that names a party by its address sends `expected_version`. | Repeat it by address and with this release; a repeat by party id gets `idempotency_key_reused`. |
| `cursor=now` gets 503 while the other site is down, cut off or sending its backlog. Before, that cursor later delivered old steps. | Store cursors. To start during an outage, read without a cursor until `has_more` is false. |
| While the other site is unreachable, a repeat gets `single_site` even if its first receipt was `two_site`. | Do not compare `durability` between repeats. |
| A time that is not RFC 3339, such as one with an hour of one digit or a decimal comma, gets 400. | Correct its format. |
| A feed cursor that follows lost events gets 400. | Read the feed from its start. |
| CSV headers such as `CC::Email` set the role. Names keep quotes and spaces such as U+3000. | Finish an interrupted `bulk-send` with the program that began it. |
| `--party` keeps the name in `email=Name <address>`, and refuses a second name or a second line. | To repeat an earlier command, omit what it ignored. |
| A single-valued flag, such as `--data-dir`, is an error if given twice with different values. | Remove all but the last, which used to apply. |
| `send` and `bulk-send` refuse an expiry in the past. | Pass `--allow-past-expiry` to repeat an earlier command. |

### 0.1: from `17d4e36` to `05315de`

| Change | Action |
| --- | --- |
| `17d4e36` can lose committed Raft entries if a node crashes while its disk stalls during an election, and certain messages are lost. | Upgrade every node. |
| A node converts its data directory at its first start, and adds `commit.log`. `17d4e36` then refuses the directory: `records DB has Raft format version 2`. | [Upgrade one node at a time](../docs/upgrade.md). To go back, wipe the node. Never copy or delete `records/` or `files/` without `commit.log`. |
| A site with [full disks](../docs/runbook.md#full-disk) fences itself, and resumes when it has space. Before, writes stalled at both sites until an operator fenced it. | Expect `single_site` receipts and the alert `SerafinSiteFenced`. This and `serafin site accept-lost-files` need all nodes upgraded. |
| A site whose nodes are short of CPU waits [up to 1.8 s longer](../docs/protocol.md#timing) before it finds the other site gone. | Let clients retry for at least 5 s. |
| `/readyz` answers 503 for up to about 5 s after a start or a fence. | Do not use it as a liveness probe; use `/healthz`. |
| A path with `//`, `/./` or `/../`, and `/debug/pprof` without its last slash, get 404 instead of a 307 redirect. | Remove the trailing slash from a base URL to which you append `/v1/...`. |
| There is a new alert, `SerafinFilesLost`. | Install `deploy/prometheus/alerts.yml` again. |
| `serafin check` takes 3 to 5 nodes per site from its seed, and has more faults and requests. | Pass `--nodes-per-site 3` for the former size. An old seed does not repeat its run. |

## Every change of behavior in release 0.3

### Upgrade

| Change | Action |
| --- | --- |
| New replicated rules apply once the witness and all nodes run this release. The cluster version then rises to 5, and release 0.2 is barred for good. | From `Cluster version 4`, do a [rolling upgrade](../docs/upgrade.md#rolling-upgrade), and check for `Cluster version 5` in `serafin status`. |
| Cluster version 4 is the minimum. A node or the witness exits on data of release 0.1, or of an unfinished upgrade to 0.2. So do those of `serafin dev`. | Stop the whole cluster, and run [`serafin migrate`](../docs/upgrade.md#migration) for each process. Or first finish a rolling upgrade to 0.2. |
| A node that went back from a later program to release 0.1 has an `anchor` file that names its wiped disk, so its present disk counts as an old copy. | Delete `anchor` from its configuration directory before you migrate it. |
| A process with neither data nor `cluster-version.json`, such as an added node, waits for a running member. | Start another member first. |
| Cluster version 5 marks the [copies that repair makes](../docs/files.md#missed-deletes), and `deleted-files` is no longer read. Until that version is active, cleanup keeps the files of a node that is down. | Start the upgrade one grace period after the last return of a node; otherwise files whose delete it missed are served until cleanup deletes them again. Then delete `deleted-files` from each data directory. |

### Recovery

| Change | Action |
| --- | --- |
| [`serafin backup`](../docs/backup.md) copies a running cluster to a directory or an S3 bucket, and restores from there. | At cluster version 5, run `backup init`, keep `backup run --follow` running, schedule `backup prune` daily, and load the alerts `SerafinBackupOld` and `SerafinRestoring`. |
| At cluster version 5, each node [erases](../docs/erasure.md) the bytes of purged envelopes within 30 days. Its first pass starts within 10 minutes, and compacts its records and packs in the background. | Load the alert `SerafinErasureLate`. Set `erase_within` for another deadline. |
| The copies on a [restored disk](../docs/files.md#restored-disks) no longer bring a purged file back. It answers 404, or 503 for up to one grace period. A node can add `files/restore-watermark` to its data directory. | Upload the file again to use it. |
| `site recover` exits with 1, and its endpoint answers 409, if the site may have acknowledged steps that no present copy has. | If the disks that it names are lost, add [`--confirm-data-loss`](../docs/runbook.md#missing-disks), `confirm_data_loss=true`, or call `RequestRecoveryWithDataLoss`. |
| The target of a leadership transfer compares its state with the leader's last results before it serves. | None. |
| A shard that runs without the other site answers only after a majority of its replicas has computed the same result. That adds one round trip inside the site. Until cluster version 5, a majority only receives the hash to compare. | None. |
| From cluster version 5, a replica that computes another step than its leader predicted stops, even if that leader has failed. Concurrent actions on one envelope can wait one more round trip inside the site. | None. |
| A site that ran alone and is known to be restored refuses creates with an unknown key. After any power loss of such a site, so does the other site if the request has `Serafin-Tried-Other-Site`. Before, a repeat could make a second envelope. | Run [`site recover`](../docs/runbook.md#power-loss), and repeat the create. |
| A power cut in the first 0.7 s of a site's return needs no `site recover`, also under load. | None. |
| A site that has fenced itself for lack of shard leaders resumes by itself once it has them. | To keep it out, run `serafin site fence`. |
| After a [power loss](../docs/runbook.md#power-loss) of a site that ran alone, the sites return to `in_sync` while some envelopes still wait for `site recover`. | Load the alert `SerafinShardsInDoubt`. If you never restore machines from snapshots, set `trust_anchor_after_reboot` after the upgrade. |

### Nodes and placement

| Change | Action |
| --- | --- |
| Each site can move finished envelopes to an [archive](../docs/archive.md) in an object store, which frees their hot files. A download takes the hint `?envelope=ID`. | Optional: at cluster version 5, run `serafin archive attach` for each site, and load the new alerts. After a site was wiped, attach its archive again. |
| A host is a [failure domain](../docs/deployment.md#failure-domains). A site with several nodes per host moves the replicas that share one, and `serafin status` reports `shared_host` until then. | Leave disk space for the moves: with three hosts, each stores all data. Give each site three hosts. |
| At cluster version 5, each shard of a site with seven or more nodes grows from three [replicas](../docs/deployment.md#replicas) to five. | Before the upgrade, leave room for two thirds more records on each node. Files take no more space. |
| `init` and `node add` refuse a host that is in two racks or both sites, or that runs the witness. `node decommission` refuses to leave fewer than three hosts. | Correct the list of machines, or add `--allow-rack-loss`. For a trial on one machine, use loopback addresses. |
| A node that is down is [removed](../docs/deployment.md#remove-a-node) only after a clean [audit of references](../docs/files.md#audit-of-references). That needs both sites in sync, and this release on all running nodes of its site. If other nodes have failed or restarted too, the node must also have been down for `--file-grace-period`. | Decommission dead nodes before the upgrade. Later, wait, or add `--confirm-data-loss` if the disk is lost for good. |
| A restart of most of a site cancels its unfinished decommissions. | Repeat `serafin node decommission`. |
| A disk counts as [full](../docs/runbook.md#full-disk) 128 MiB earlier. Beside a full site that cannot fence itself, only new files are refused. | None. |
| The audit reports lost files that no request has needed, so a site can leave `in_sync` after the upgrade. | Follow [Lost file](../docs/runbook.md#lost-file). Load the new alert `SerafinFilesUnavailable`. |

### Keys and tokens

| Change | Action |
| --- | --- |
| A tenant's token has [scopes](../docs/keys.md#scopes). New tokens of `serafin token` and `serafin init` have `read,write`, and cannot purge. Issued tokens keep `read,write,purge`. | Add `--scope read,write,purge` for a program that purges, and for every token that you issue while a node of release 0.2 runs: it rejects a narrower one. |
| From cluster version 5, purges and operators' commands go into an [audit log](../docs/audit-log.md). A purge takes up to three more round trips between the sites. | To keep the rate of a mass purge, send more purges at once. |
| A process [reloads its certificates](../docs/keys.md#renew-certificates) within 5 s. The status warns before certificates and tokens [expire](../docs/runbook.md#expiry). | Load the alerts `SerafinCertificateExpiring` and `SerafinTokenExpiring`. |
| If the API ports use your own certificate, `node add` no longer issues another. | Pass `--api-certificate` and `--api-key`. |
| After `token revoke --tenant`, nodes reject every token that the program of release 0.2 issues for that tenant. | Issue tokens with this release. |
| Behind a proxy that redirects with 301, 302 or 303, `token revoke`, the `keys` commands and `node add` reported success without a change. They now fail. | If you ran them through such a proxy, put its final URLs in `cluster.json`, run `keys rotate-token-key`, and repeat them. |
| `keys retire-token-keys` retires all earlier keys, also those that no reachable node knows. `former-token-keys.json` is no longer used. | Delete that file. If you retire keys while nodes of release 0.2 are down, repeat the command or upgrade them when they return. |
| After such a retirement, `keys rotate-token-key` of release 0.2 in an outdated operator directory makes a key that the nodes reject. | Install this release on every operator machine, and repeat that rotation with it. |

### API and CLI

| Change | Action |
| --- | --- |
| Cluster version 5 adds [legal holds, retention and quotas](../docs/custody.md). Once one is set, a purge can answer 409 `retained`, and a create or an upload 403 `quota_exceeded`. | Handle both codes before you set one. Neither is retryable. |
| Cluster version 5 adds [imports](../docs/import.md). An imported envelope has a step and an event of type `import`, and `import_seal` in place of `seal`. The Go client and `serafin verify` of release 0.2 reject it. | Before the first import, update verifiers, and make feed consumers that act on `status` skip that type. |
| Lists take [`party_email`](../docs/api.md#lists). Such a list is incomplete until the upgrade has indexed the stored envelopes. | Wait for `complete: true` before you answer an erasure request. |
| Cluster version 5 adds [download links](../docs/api.md#download-links) for browsers. A rotation of the seal key ends all links. | To use them, let browsers reach `/v1/downloads/`, and keep that path out of a proxy's log. |
| After the upgrade each shard counts its stored envelopes in the background, and `serafin tenant list` shows `usage_incomplete`. A tenant appears by its hash until its next request. | Set quotas once the count is complete. `serafin tenant set NAME` records a name. |
| An upload that is repeated within 1 s no longer gets `two_site` from the first confirmation, which the other site may have lost. | None. |
| A request that needs an absent site gets its 503 up to 2.3 s sooner if the witness is silent too, or the takeover is complete. | Repeat it at the other site, as the Go client does. |
| A shard leader that runs but answers too late gives the reason `timeout` instead of `no_quorum`. | None. Both are retryable. |
| The Go client sends each file to a configured node that [stores it](../docs/api.md#file-placement). | None. Other clients can use the same table. |
| While another tenant's steps are slow, a tenant's lists, feed reads, downloads and uploads above its [rates](../docs/api.md#overload) slow down or get 429. | Wait for `Retry-After`, or use fewer concurrent requests. |
| `serafin check` also injects floods of one tenant and staggered boots, so a seed draws other faults. | [Turn those off](../docs/testing.md#history-checker) with `--flood-nodes=false` and `--power-loss=false`. |
| The log lines of internal errors and of refusals have the [ids of the request](../docs/monitoring.md#slow-requests). | None. |
| The commands use `HTTP_PROXY` and `HTTPS_PROXY`. | Add nodes that must be dialed directly to `NO_PROXY`. |
| The Go client takes only a 204 as the confirmation of a purge, a mode change or `ConfirmWitnessDisk`. | Make test doubles answer as the API does. |
| An upload takes [`?envelope=ID`](../docs/api.md#signed-documents), and answers 400 for a malformed id. | If you upload signed documents before their action, add it, so that only their appended bytes cross the link. |
| An empty file as a document of a create, a bulk send or a `seal` gets 400. A repeat of a request that was accepted before still gets its receipt. | Send the document's bytes. |
| At cluster version 5, a file of an action takes [`replaces`](../docs/api.md#signed-documents). | Send it if parallel signers sign the same file. |
| At cluster version 5, `void` succeeds in `awaiting_seal`. The Go client and `serafin verify` of release 0.2 reject such a record. | Upgrade them first. A sealer must accept 409 `invalid_transition`. To void only before the last signature, send `expected_version`. |
| A bulk send with `Accept: application/json` and no wildcard gets a [JSON array](../docs/api.md#bulk-sends). | If you send that header and parse lines, send `Accept: application/x-ndjson`. |
| At cluster version 5, [`serafin void --bulk-send-id`](../docs/api.md#voiding-a-bulk-send) voids a whole bulk send, also one of an earlier release. Events have `bulk_send_id`. | None. |
| A read takes [`consistency=session`](../docs/api.md#reads-without-a-round-trip), and answers 400 for another value of that parameter. `Prefer: return=representation` adds `record` to a receipt. | None, unless a program sends either by accident. |
