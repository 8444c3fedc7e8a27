# Independent check of cluster version 5

The tester is a model that wrote none of the changes since `04f48ff`, except the fixes of its own findings. It ran the real program on one shared machine, whose load
average was 30 to 200 on 32 cores. So it judged no latency. Its scripts and its checker are in Python, share no code with the project, and are not in the repository.

## Promises

| Promise | How the record of requests and answers checks it |
| --- | --- |
| A `two_site` write survives either site, and a `single_site` write any one machine | Each receipt's step is in the final record, read at each site with the other killed |
| A returned record's files are served byte-exact; a referenced or recently uploaded file never answers 404 or 422 | Every download, and every file of that audit |
| One order at both sites, a fixed seal, no going backwards | Hash chains, seal signatures, and each read against all earlier answers |
| In a link cut both sites accept creates, and neither acts for the other before a handoff | Receipts against the times of the faults |
| A returning site catches up, and `in_sync` owes nothing | Convergence within 75 s, then the audit |
| A repeat applies nothing; a refusal is right and not applied; a purge is final; expiry is on time | A model of the envelope rules, written from the manual |
| The feed has each step once and in order; a complete list has all; tenants are separate | Every page |
| Cleanup deletes unreferenced files | They answer 404 after the audit |
| `single_site` needs an outage, 429 a blocked link, and one failed machine stops nothing | Checks of timing, which only warn |

## Attempts to break the fixes

| Fix | Variations | Result |
| --- | --- | --- |
| Z1 | Nine and seven nodes on three hosts; two nodes or a host killed | **IC3**: [two dead nodes stopped both sites](bugs/replicas-share-a-host.md#ic3-two-dead-nodes-of-three-hosts-stopped-both-sites). Fixed |
| EE7 | Two operator machines, a link cut, a partial copy of the directory, a sequence one year ahead, the old program | **IC1** and **IC2**: [the wrong keys were retired](bugs/retired-key-returns.md#ic1-and-ic2-a-second-operator-machine). Fixed. The old program in an outdated directory makes a rejected key; the changelog now says so |
| Z2 | 18 commands behind a proxy with ten false answers: redirects, 202, HTML, `{}`, `null`, no body, the answer to a GET | None of 180 reported success |
| Z4 | By hash, multipart, bulk with and without row 0, a manual seal; at both sites and in a cut | None was accepted |
| Z6 | Damaged, truncated, prefixed, doubled and retired tokens | Each was refused |
| K45, TE2 | 3, 4 and 5 nodes. A node of each site misses the deletes; files are uploaded or referenced again while alone; then nodes and whole sites are wiped | No purged file was served. Every referenced or recent file was, also by each site alone |
| U3 | 28 random mixes of empty, old, replaced and absent disks after seals while alone; the witness up, down, wiped or old | No wrong answer. `site recover` refused 18, succeeded in 6 with every seal, and still waited after 15 s in 4, where the witness and the other site or most nodes were absent or old |
| Doubted envelopes | 22 random sequences of outages. All machines of site a are copied at one point, and restored | No wrong read. In 2, the repeat of a forgotten create got a new id: see below |
| EA1, TX1, DM2 | 9 runs: packs or indexes old, deleted or truncated on all other nodes, at once or in turn; the decommission before or after that | No file was lost. The 5 runs with the last copies on the stopped node kept it, and reported `files_unavailable` |
| `serafin migrate` | Release 0.1 killed in a cut, with a stale node; a running node; one node migrated late | All 72 seals and files at both sites. With a second disk wiped as well, the site waited with `disks_missing` |
| Upgrade | A dead node at each site throughout | Version 5 once their decommissions began; all 72 seals |
| `strict` | The recorded runs below, with that value in each repeat at the other site | No second envelope in 6 runs |

Another model, which wrote none of these fixes, checked the rest.

| Fix | Attempt | Result |
| --- | --- | --- |
| Z3 | 120,000 walks of the scenario "1 fault" with two new seeds | No violation in 9.0 million states |
| Z5 | `mincore` after an eviction from seven unaligned offsets | No page stayed cached |
| TM2 | A reading of the rule, the same walks, and both `TestLateVoter*` tests three times. No new scenario | No loss |
| IC1 to IC3 | A reading only | No finding |

**A forgotten create.** A site accepts a create in isolation, and its machines are then restored from before it. The first id answers 503, but a repeat of the key makes a second envelope,
because a doubt blocks no new key. `04f48ff` does the same in one of the two sequences, and answers 503 in the other. The limit of the `idempotency` guarantee covers it.

## Recorded runs

Each run has about 60 s of load at 60 to 100 tasks per second on 3 to 7 nodes per site, and then the audit. The count of faults includes the audit's two kills.

| Commit | Runs | Operations | Faults | Kinds of faults |
| --- | --- | --- | --- | --- |
| `ef72624` | 6 | 111,112 | 148 | Kills, pauses, cuts, wipes, rollbacks, rebuilds, fences, changes of members |
| `b576f20`, with the fixes of IC1 and IC2 | 3 | 34,244 | 109 | The first three, and two rolling upgrades from `04f48ff` with failovers |
| `e3567a4` | 6 | 94,310 | 121 | Slow nodes, pairs of nodes, power cuts, damaged packs, interrupted rebuilds, destroyed sites |
| `e462db1` | 8 | 123,079 | 153 | Mostly power cuts |

No run showed a lost write or a wrong read. Five were reported as failed:

| Runs | Report | Cause |
| --- | --- | --- |
| 1 | One key made two envelopes | The [assumption](../docs/guarantees.md#assumptions) about repeats: site a was paused and then isolated with the create, and site b got `Serafin-Tried-Other-Site: true` after its takeover |
| 1 | An unexpected 400 | The checker did not know Z4. It now requires that answer, and the record passes |
| 2 | Envelopes answered 503 in the audit, so their steps counted as missing | The driver ran `site recover` only if a site was not `in_sync`. A site can now be `in_sync` with doubted envelopes. The driver now reads the findings, as an operator must |
| 1 | Unreferenced files stayed | The driver did not acknowledge the loss of a destroyed site, for which cleanup waits. A run that does so passes |

## Repeat after the last fixes

On `18c8e6e`: 7 runs, 102,660 operations, 174 faults and no violation.

| Faults | Nodes per site | Operations | Count of faults |
| --- | --- | --- | --- |
| Rolling upgrade from `04f48ff`, with failovers, a cut and a wipe | 3 | 8,319 | 14 |
| Power cuts, with the two seeds that had failed above; `strict` | 3 | 29,469 | 44 |
| Nodes, sites, the link, the witness and modes; `strict` | 3 | 19,493 | 47 |
| The same with wipes, pairs of nodes and changes of members, without `strict` | 7 | 14,124 | 35 |
| Interrupted rebuilds | 3 | 15,397 | 19 |
| Slow, killed and wiped nodes | 5 | 15,858 | 15 |

Both runs with power cuts needed `site recover`, without the flag, and then had every step. One had the only warnings: 28 answers 503 and 4 incomplete lists while
envelopes were doubted. No run had a `single_site` receipt or a 429 that its faults do not explain. A power cut here is a kill that invalidates the anchor files; it drops no unsynced write.

## Throttling of tenants

A third model tried it on `66852cb`, with its own HTTP client: 2 x 3 nodes, 6 s per flood, one run unless noted. The other tenant sent about 125 creates and views and 6 lists a second.
The load average was 13 to 80, so the target for the p99 was not judged. **The other tenant got no error and no `single_site` receipt in any run.**

| Flood | Its answers |
| --- | --- |
| 64 readers of the feed, or of lists (three runs); 96 uploaders of 900 KiB; 24 of 4 MiB | The excess got 429 with `Retry-After: 1`, at a median of at most 3 ms |
| 40 bulk sends at one node | 429 beyond the tenant's share, at once |
| 128 downloaders of 400 KiB | No 429 |
| 256 clients that ask for absent files, absent envelopes or empty lists of one row | **No 429.** They cost little or nothing of a rate. The empty lists raised the other tenant's median from 33 to 61 ms |
| 600 stalled bodies: uploads of 1 MB, of 100 MB, or JSON of 1 MB | All held; 512 held and the rest refused at once; 429 after 2 s |
| 300 clients that do not read their pages; 200 long polls | No effect |
| Polls, lists, downloads and bulk sends that disconnect within 60 ms, 10,549 in all | No permit or memory stayed in use, and 1,000 polls and 4 bulk sends were then admitted |
| A lone tenant: 64 list readers or 1,000 long polls at one node | No 429. With 200 list readers the wait exceeds 2 s, and the documented 429 follows |

Two of 70,975 random envelope ids got 503 `envelope_missing`, as the [16-bit check value](issued-ids.md) predicts.
The check found [IC4 and IC5](tenant-floods.md#corrections). The tester fixed both, and nobody else has checked those fixes.

The same tester found two more defects:

- A site that is restored to a time after it had detached, with no grant and no private envelope, had no doubt. A forgotten create's file answered 404, a list without it was complete, and
  a strict repeat made a second envelope. This is RD7 in the [list of bugs](bugs.md). After its fix, the same steps gave 503 twice, and an incomplete list.
- The log lines of internal errors and refusals had neither the answer's `X-Request-Id` nor the client's. They now have both.

## Faults of `serafin check`

Slow nodes, two failed machines and the rebuild of a site were there. Floods of one tenant and staggered boots are new. A slow disk is still absent.

The command did not run `site recover` for a site that is `in_sync` with doubted envelopes; `TestInjectorDetectsDoubtedEnvelopesOfSiteInSync` failed before the fix.
It now reads the findings. It still runs the command only if the faults allow that wait, so a needless doubt is not hidden.

| Seeds | Nodes per site | Operations | Faults | Floods | Violations | Missed time limits |
| --- | --- | --- | --- | --- | --- | --- |
| 101 to 105, `--rate 60` | 3 | 258,916 | 313 | 20 | 0 | 0 |
| 201 to 203, `--rate 40 --partition-sites=false` | 7 | 115,332 | 79 | 4 | 0 | 4, at load averages of up to 289: two late `single_site` answers, and two statuses that lacked a running node |

Seed 203 had a staggered boot. No run is known to have drawn the gap of 40 s.

## Review of changed tests

Between `274852e` and `9a08561`, 100 test functions were deleted or renamed, and 219 changed. The tester read each change, and judged most deletions by their name, their mark as a known bug and their replacement.

| Group | Verdict |
| --- | --- |
| Cluster versions 1 to 3, leases, tombstones, loss markers, certificate renewals | The subject is gone. The leases, the missed deletes and the upgrade with a dead node have replacements |
| DR2, FN1, K15, LE2, U4's fork, AV3, K43 | These were expected to fail, and are now assumptions. The last two keep a test of what does hold |
| `--confirm-data-loss` added to recoveries | As strict. U3's test requires the refusal, and the tests of power losses have no flag |
| Tests moved to virtual time | The assertions are the same, and time limits are now enforced |
| Two unit tests of a revived file | Weaker: they now poll for the verdict. The process test still requires the first final answer to be 404 or 422 |
| TX1's test | Its limits of 12 and 20 s became the usual 2 min, and its grace period is short, as the new removal rule needs. It checks no speed |
| `TestActionsAvoidSlowNodes`, new since `04f48ff` | Its case of a delayed node went from three nodes to five when it gained uploads, so it no longer covers a delay in a site of three. That case passed one run |
| Decommissions beside destroyed stores (TE1 and its variants) | They upload only files that the test destroyed everywhere, and still download the others. Two assertions say less: those lost files alone prevent `in_sync`, and the long grace period alone keeps the node. `TestAuditKeepsTheStoppedNodeWithTheLastCopies` and the nine runs above isolate the audit |
| Decommissions with a grace period of 1 s | They follow the new rule. With the default, the same unconfirmed removals now take 24 h |
| `TestDecommissionWaitsForTheNodeWithTheOnlyCopies` | As strict: it has a long grace period again, as in `04f48ff` |
| The check `creates_accepted` | It now exempts a key that is sent with `Serafin-Tried-Other-Site` even if the reported attempt was never sent. The API prescribes that 503 |
