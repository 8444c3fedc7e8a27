# Random-fault check

A model that wrote none of the server extended `serafin check`, from the brief, the API contract and the docs alone.
[history-checker.md](history-checker.md) describes the first checker, and [final-check.md](final-check.md) its weak spots. The machine
was shared throughout: load average 30 to 95, with the clusters on 14 of its 32 cores and their disks in memory.

## What the first checker could not see

| Gap | Why it mattered | Now |
| --- | --- | --- |
| A process that exited by itself | The next `start` of its site revived it, and the run passed | `no_crash` watches the process ids and reads the logs |
| Rebalancing, drain, fence, the loss of a site's disks, a graceful shutdown | Only scenarios had them, each without other faults | Random series |
| A wrong handoff | It was compared with a site's first outage only | Each move of a home needs its own reason |
| An envelope whose receipt was lost | No answer named it, so a duplicate or a refused create that applied stayed hidden | The feed and the lists name it, and the audit reads it |
| Late `single_site` rows | A row counted from the start of its bulk send, which could lie inside the outage | It counts from at most 4 s before its line |
| A store that refuses everything until the faults end | Only creates had to succeed | `signing_continues`, `no_false_overload` |
| The status, lists, the feed, expiry, manual seals, reassignments | Not in the workload | Five checks, and a wider model |

Each check has forged histories that it must refuse. The scenarios keep their workload, except that a create now has an `external_id`.

## Decisions

**A process per seed.** The checker's process also runs the simulated link, so checking one seed's history in the same process would
stall the other clusters' links.

**`signing_continues` takes the site at its word.** Which requests must succeed during an outage depends on who is ahead, which the
list of faults does not show. The check starts from the site's last `in_sync`, which promises that every shard can be handed off. So
it also tests that status at random times.

**Some site faults are isolated.** The first version of that check was nearly vacuous. In seed 102, with 33 faults in 45 s, it judged 269
of 6,330 actions, and none of the 2,228 that were sent while the other site was down: some fault had always come or gone in the last
3 s. Now one site fault in five waits for the others to end and lasts 6 s, and the seed draws the density of all faults. Two later seeds
of 70 s had 1,518 of 7,313 and 574 of 9,673 actions judged, and of those sent during an outage 247 and none, so the check needs many
seeds. In the same three seeds a handoff was forbidden at 40, 61 and 43% of the status samples.

**A site is wiped only while it is in sync.** Otherwise `single_site` steps may be lost, and every check of the feed and the lists would
need an excuse for them. The scenarios cover the declaration.

**A change of mode goes to one running node, which cannot be paused meanwhile.** A `fence` that waited in a paused node's socket could
otherwise apply after the `resume`. An operator's retrying command has the same hazard; it was not observed.

## Runs during the rewrite of the hot path

One cluster at a time followed the newest commit, from 17d4e36 to 62679d6. Time limits were not enforced. No run is left out.

| Seeds | Tasks/s | Seconds each | Operations | Faults | Violations | Timing warnings |
| --- | --- | --- | --- | --- | --- | --- |
| 101 to 103 | 120 | 45 | 130,997 | 74 | 0 | 34 |
| 200 to 203, 210, 220, 230, 240 to 250 | 120 | 70 | 1,274,156 | 726 | 0 | 1 |
| 300 to 302 | 300 | 75 | 513,053 | 191 | 0 | 0 |
| 310 | 200 | 70 | 114,427 | 30 | 0 | 10 |

33 warnings were the wrong expectation about 429 below. One was a status that lacked a running node, at a load average between 60 and 120.

**Fixed: 11 warnings are `no_hang`, all while files were held back.** In seed 310, ten multipart requests were silent for over 4.25 s and up
to 5.4 s. The times fit a wait of up to 2 s for the saturated link, followed by the step's own 3.4 s, so this is probably not a shortage of
CPU, which earlier runs were blamed on. Those kept no history after a warning, so nobody could see the fault beside it.
Storing a file restarted the request's progress timer, however small the file was. Now only a file over 1 MiB does
(`TestSmallFileAndItsStepShareOneTimeout`). Earlier tests stalled either the file or the step, never one after the other.

## Wrong expectations

| The check expected | What happened |
| --- | --- |
| 429 only with 256 requests in flight, as `docs/api.md` said | With files held back, a node answers 429 after 2 s, because its link is saturated. The contract allows that, so the check excuses it and the guarantees state it |
| No `single_site` and no handoff in `TestOtherMachineDiesBeforeWipedMachineIsRepaired` | Once, under load, the rolled-back node was not admitted before the second node died, so its site did lack two of three. The list of faults had ended the first fault at the start command. The test now records it until the second node returns; the checks are unchanged. A second model confirmed the change, and noted that it also excuses a needless detach if the node was admitted in time |
| The recorded bulk-send race may purge the envelope that holds the files at once | On a slow machine cleanup won, and both bulk sends rightly got 422. The purge now waits for the first row, and every row must succeed |

## The bulk send that got 503 for 30 s

`TestBulkSendsRacePurgesAndCleanup -rows 50000` had once failed with 503 for 30 s, the retry timeout of its client, and did not say which
request it was. `TestRecordedBulkSendsRacePurgesAndCleanup` runs the same race under the history checker, and logs the request that
waited longest. All runs have 50,000 rows per site.

| Server | Test | Link | `in_sync` after the cut | Longest wait | Result |
| --- | --- | --- | --- | --- | --- |
| 17d4e36 | Original, three runs | No cap | | | Passed |
| 17d4e36 | Recorded | No cap | 10.1 s | 10.8 s, a purge | No violation |
| 7b55bc2 without the pacer's fix 0e3da14 | Recorded | No cap | 10.0 s | 9.9 s, a purge | No violation |
| 274cd99 | Recorded | No cap | 5.4 s | 6.2 s, a purge | No violation |
| 17d4e36 | Original | 10 Mbit/s | | Over 30 s | **Failed with 503 for 30 s** |
| 274cd99 | Recorded | 10 Mbit/s | 39.3 s | 39.8 s, a purge | No violation |

A purge waits until its shard's backlog has crossed, so its wait equals the catch-up within 1 s in all four recorded runs. During the cut
the bulk sends write 35,000 to 80,000 `single_site` rows. Whenever those take over 30 s to cross, the original test fails. The catch-up
that [file-cleanup.md](file-cleanup.md#full-scale) measured at the time took 28 s, which makes this the likely cause. It is not proven
for that run, whose logs are gone: removing the pacer's fix did not bring the slow catch-up back here, and it took a capped link. The API
allows the 503, and no file was lost. `docs/guarantees.md` now states the wait.
