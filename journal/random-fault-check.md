# Random-fault check

A model that wrote none of the server extended `serafin check`, from the requirements, the API contract and the docs alone.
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

## The first attempts at an hour

Models that wrote none of the server ran `serafin check --duration 2m --rate 200`, up to four clusters at a time on 24 cores of the shared
machine, and two more on the other 8. Time limits were not enforced, and a stray process took one core during most runs after 29de694.
The plan was one hour on one commit, and no run got that far.

| Commit | Seeds | Operations | Faults | Violations | Timing warnings | Remarks |
| --- | --- | --- | --- | --- | --- | --- |
| 29de694 | 700000 to 700039 | 7,651,822 | 3,040 | 4 | 1 | The takeover bug. Stopped after 28 min for its fix |
| 29de694, with medium files | 720000 to 720007 | 1,213,588 | 560 | 0 | 0 | |
| 4f3a393 | 800000 to 800023 | 4,473,644 | 1,504 | 0 | 6 | The timeout bug |
| c6906b4 | 900000, 900001 | 382,913 | 72 | 0 | 378 | Beside the test suite |
| 4f3a393, c6906b4 | 800024 to 800031, 900002 to 900005 | 2,338,933 | 915 | 4,970 | 369 | The wall clock stepped |
| 4f3a393, c6906b4 | 800032 to 800034, 800069, 900006, 900007 | 798,736 | 57 | 16,852 | 124,546 | It stepped again, and the disk was full |
| 08fc0fb | 1000000 to 1000003 | 689,411 | 200 | 244 | 542 | The wall clock gained 0.36 s. Load average up to 240 |
| 08fc0fb | 1000004 to 1000031 | 5,385,967 | 2,040 | 0 | 1,644 | All warnings in the first four, while the whole machine stalled |

Seeds 800035 to 800068 could not start on the full disk, and the seeds that were running when a run was stopped have no result.

The workload had no file between 8 KiB and 1 MiB, although the typical document has 400 KB and takes its own paths through the server.
Since 4f3a393 one file in 8 is in that range.

### Fixed: a second takeover under an old grant

In seed 700029, site a ordered steps of four envelopes of site b while the witness reached b. No history forked, and nothing was lost.

| Time | Shard 6 |
| --- | --- |
| 19.8 s | b is cut off from a and the witness. a takes over with a grant for its detach number 3 |
| 24.9 s | The witness reaches b again. The link is soon cut again |
| 34.2 to 35.0 s | The link is up. b attaches, but a does not get that far, so its grant stays valid |
| 37.3 s | a has mirrored b's `Resync`, and finds b gone. It appends a second `Takeover` under grant 3, without asking |

The protocol allows that, and it is safe: a grant lasts until its site attaches. But the API promises that the witness never hands off a site
that it can still reach. Since 6d41037 a leader appends a `Takeover` only together with a new grant (`TestSecondTakeoverNeedsTheWitnessAgain`).

| Earlier test | Why it missed the bug |
| --- | --- |
| The protocol's model | Its invariants hold for any verdict of the witness, so it leaves out the condition that the site is gone |
| The simulation | It injects wrong verdicts on purpose, and checks only that a grant's detach number was granted at some time. Grant 3 was |
| The scenarios | The link that flaps has no takeover before it, and those with a takeover let both sites attach afterwards |
| The first checker | It compared handoffs with a site's first outage only |
| This checker | It takes a heal of under a second in which one site attaches and the other does not: 1 of 48 seeds |

A second model reviewed the fix. It only removes a transition, so the safety invariants hold as before. The three on progress hold too:
attaching never depended on a takeover; the witness grants the new request whenever the lost site was attached and fully mirrored, since
a repeated detach number is no obstacle; and solo grants are unchanged. 4,000 new seeds of the simulation passed on 4f3a393.

The fix has a price. The witness still refuses b a solo grant while a's takeover is open, so in the case above the few envelopes that b created
since its return wait for the link, where a used to take them. A second takeover now also needs the witness to be up. The regression test
starts from a committed grant and does not replay the sequence. The simulation does: it now demands for each `Takeover` a grant since the site's
last one, given while the witness called the peer gone. 7 of its 300 default seeds reach a second takeover of one detach. With the fix
reverted, seeds 26, 83, 95, 135 and 144 fail, at which the search stops.

### Fixed: a fetched file restarted the timeout

Seeds 800008 and 700038 had seven `no_hang` warnings, of up to 5.5 s. Each was a JSON action that named a file under 1 MiB and was sent while
files were held back. In seed 800008 the hold ended at 67.4 s and the answers came at 70.5 to 71.1 s: the fetch from the other site restarted the
progress timer, and the step then had its own 3.4 s. It is the bug of seed 310 on another path. That fix and its test covered only files that
arrive in the request, and this one needs a second fault that stalls the step just after the hold. 08fc0fb fixed it, and interim responses have [replaced that rule](bugs/slow-node-fetch-timeout.md).

### Fixed: the checker trusted the wall clock and the disk

The VM was suspended three times. Each time its wall clock stepped against its monotonic clock, by 21.7, 17.5 and 13.9 s, and all six running
clusters failed in `feed`, `lists`, `justified_rejections` or `purge`. The checker converted `expires_at` to monotonic time with one offset, so
to it envelopes expired early. `expiry`, which compares the steps' own times, passed. Each history shows the step as a change in the difference
between a step's `time` and its receipt. With `StartTime` moved by that amount, `serafin check --history` finds no violation in the first 12.
That recheck is more lenient, by the step, about envelopes that expired before it. Seeds 1000000 to 1000003 failed in the same way
when the wall clock gradually gained 0.36 s, against an allowance of 0.25 s, and pass the same recheck. [The clock's steps](#steps-of-the-wall-clock) are
now recorded.

Those 12 seeds kept 57 GB of disks, which filled the machine's disk for two minutes. After the same correction, the six seeds that ran then have
no wrong answer. They have four exits, three procedures that did not end, and 16,540 `single_site` answers while every node of the other site
refused connections. The checker had not seen those nodes exit, probably because it reads process ids from `cluster.json`, which could not be
written. These recoveries were not analysed further. Now a seed that only missed time limits keeps no disks, and after a failure a series
starts no seed that would not fit.

Seeds 900000 and 900001 ran beside the whole test suite, and the recorder itself stalled many times. They have 358 `no_hang` warnings, of up
to 6.1 s, and 20 of `single_site_ends`. In the same minutes, at a CPU pressure of 85% and an I/O pressure of 88%, `TestCheckCommandRepeatsSeeds`
once had both sites detach for 2 s with no fault. The process that runs the simulated link probably stalled; that is not proven.
Seeds 1000001 to 1000003 had 326 `no_hang`, 168 `no_false_overload` and 48 `single_site_ends` warnings, in a run in which all four recorders
stalled at the same times. They were not analysed one by one. Seeds 1000004 to 1000007 had no violation and 1,644 warnings. Their silences and 429 answers
all fall in the same 25 s, in which the median time of a 404 rose from under 50 ms to 1.7 s or more in each of the four independent clusters. So the
cause was the machine. The next four seeds had no warning.

## Steps of the wall clock

The recorder reads both clocks every 20 ms, and records each change of their offset of 10 ms or more, with the interval between the two readings.
Within that interval either offset may apply. The first idea was an offset per operation, but an envelope expires between operations. Without a step
the checks compute the same times as before.

| Question | Offset that answers it |
| --- | --- |
| Can the envelope have expired by now? | Any since its create began |
| Can this 409 be for an overdue envelope? | Any during that request, so a backward step ends the excuse |
| Must it have expired by the audit? | The lowest since its create. The leader's timer is monotonic, so after a forward step it fires up to 1 min late |

Reading the server for the last row showed a hole. The home raises the time of an `expire` step to `expires_at`, so comparing the two could never
find an early expiry. Only an event or a list item would have; `expiry` now refuses such a read too.

No process may set this machine's clock. So a build with `go build -overlay` made `time.Now` add 0, 22, 23, 3, 4 and 2 s in turn, for 9 s each, in
all processes. Seeds 1200000, 1200003 and 1200006 (60 s at 100 tasks/s) had no violation. Without its 12 recorded steps, the history of the first has 26.

## A second reading of the contract

| Gap | Why no check saw it | Now |
| --- | --- | --- |
| `two_site` during a cut, or before a file has crossed | `two_site_durability` needs the loss of a site, and the random series wipes one only in sync, when the write has crossed after all | `other_site_confirms` |
| A purge that succeeds during a cut | The other site's 503 is allowed | The same |
| Uploads, bulk sends, and writes that name a file by its hash could be refused throughout an outage | The checks of availability took only requests that carry their files | They take a write whose files are known to be at its site |

A server that was changed to answer every step as `two_site` passed seed 1200000 (30 s at 50 tasks/s) with no violation. With the new check it has 366.

The first version of `other_site_confirms` was wrong. It reported 50 answers in two histories, during held files and a one-way cut. A client that
sends one request to both sites delivers the data itself, and then one direction of the link, or its records alone, can confirm both copies.
With that excused, none of the 50 remained.

The destruction of a site that is ahead is still in scenarios only. Each event, list item and create key that depends on a lost step would need an
excuse, and a wrong excuse hides real losses.

Two fixes of the file backlog had no regression test: pages of the owed list take turns, and the throttle admits them in order. The tests in
`internal/blob/drain_test.go` failed 10 of 10 times each without their fix.

## Runs with time limits enforced

`serafin check --parallel 2 --duration 2m --rate 200 --enforce-timing` on 10 cores, which it kept about 65% busy. The machine's other cores and
its disk had other load. Seeds that were running when the commit was changed have no result.

| Commit | Seeds | Clusters' disks | Operations | Faults | Violations |
| --- | --- | --- | --- | --- | --- |
| 2183c80 | 1100000, 1100001 | Disk | 359,076 | 125 | 0 |
| 2183c80 | 1100002, 1100003 | Disk | 409,809 | 77 | 5,181, all of time limits |
| 2183c80 | 1100010 to 1100013 | Memory | 768,505 | 253 | 0 |
| 47a89f7, with the checks of a2ce1dd | 1100020 to 1100031 | Memory | 2,302,727 | 848 | 0 |
| 3d7bca4 | 1100040 to 1100045 | Memory | 1,099,042 | 346 | 0 |
| a2ce1dd | 1100060 to 1100067 | Memory | 1,552,993 | 682 | 0 |
| c9e9976 | 1100080 to 1100087 | Disk | 1,535,380 | 549 | 57, all `no_false_overload` in seed 1100085 |

Seeds 1100002 and 1100003 failed in the same three minutes, at a load average of over 300. Nodes of both clusters logged stalled disks, also after
their workloads had ended, and both recovered within a second of each other. So the cause was most likely the shared disk.

**Fixed: 429 on a free link.** In seed 1100085 site a restarted empty at 42.6 s and was fenced at once, and a cut lasted from 42.9 to 44.1 s.
For the next 4 s, some writes with files at b3 and b4 waited 2 s and got 429, while others there were `two_site` within about 50 ms. No refused write was applied.

The first guess was the node that had been decommissioned during the cut. The code has a simpler path. A link counted as congested while any write was
pending and the last answered one had taken over 1 s. A fenced node drops a write without a reply, so that one stays pending for its timeout of 20 s.
A write that the cut delays then sets the latency to 1.2 s, and no further write is admitted that could lower it. The logs do not show the link's state, so this
is the cause by inference; `TestLostWriteDoesNotKeepALinkCongested` reproduces the state. Now a pending write counts only until a later one has ended,
or until the node has been silent for one latency. Earlier tests had lost writes and slow writes, but never both on one connection.

Longer searches of the simulation found one wrong answer in 6,000 seeds ([simulation.md](simulation.md#forwarded-bulk-rows)). After its fix, seeds 200001 to
220000 and 300001 to 312000 passed.

## The last runs

All ran `serafin check --duration 2m --rate 200 --enforce-timing`, four clusters at a time on the 32-core machine, or one on each of five 8-core VMs.
None lasted an hour. The first ended when its parent process exited, and the runs of 1ad84fa were stopped for the next fix. Seeds that were running then have no result.

| Commit | Machine | Seeds | Minutes | Operations | Faults | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| ff455d2 | 32 cores | 60, from 1300000 | 39 | 11,624,378 | 4,605 | 1 |
| 1ad84fa | 32 cores | 16, from 1500000 | 12 | 3,072,054 | 1,208 | 0 |
| 1ad84fa | Five VMs | 10 each, from 1400000, 1401000 and so on | 26 | 9,527,955 | 3,751 | 1 |
| c95575d | 32 cores | 32, from 1600000 | 20 | 6,083,968 | 2,470 | 0 |
| c95575d | Five VMs | 8 each, from 1700000, 1701000 and so on | 21 | 7,613,085 | 2,848 | 1 |

**Fixed in 1ad84fa: a decommissioned node reported `alone`.** In seed 1300052 a status request reached a3 94 ms before its site removed it. Every process
refuses a removed node, so a3 got no summary from site b, and after 2 s it answered 200 with `alone`. It now answers 503. The check is marked *timing*, but the
cause was the server. The membership tests poll the status through a load balancer, which has dropped such a node long before.

**Fixed in c95575d: a read was silent for 4.251 s.** In seed 1403003, during a series of cuts, a read needed two small files from the other site. By the timing
and the code, the first arrived after 0.45 s and restarted the request's timeout, and the second never came. This is the third place with
[the same mistake](#fixed-a-fetched-file-restarted-the-timeout): `runFlights` reported every finished file as progress. It now does so only once the files add up to over 1 MiB.
It needs a link that works for the first file and fails for the second, and the check allows 250 ms, so the first must also be slow.

**Not fixed: a silence of 4.312 s, probably the checker's.** In seed 1700000 a signature named a file of 1,050,551 bytes by its hash, while files were held
back, and then waited for a handoff. The server counts the fetch of over 1 MiB as progress, as documented. `no_hang` skips a request that carries so much,
but not one that names it. That the fetch ended during this request is inferred from the faults' times.

A second reading of ff455d2, with no experiment, found no way to a wrong answer, since the fix changes only when a write is admitted. Two paths
to a 429 on a free link remain. Lost writes count toward the 16 MiB of pending bytes until their timeout of 20 s. And if the newest write is lost
after one that took over 2 s, the link stays congested for that latency, which is longer than a write waits for admission.

## Power loss and clock skew

Two clusters ran side by side on VMs with 4 cores: 3 nodes per site with 12 shards, and 5 with 256 shards and `--replace-after 10s`. Sites and
witness were 30 ms apart, with a grace period of 60 s and cleanup every 2 s. The checker ran with `--fence-for-audit --rate 150`, beside
`serafin bench --retries --audit`, on a machine without faults. Each server's clock, the witness's too, was set to a new offset of up to 9 h
either way at the start, and then every 8 to 37 s while its process ran. Each round began with empty disks. Pairs are for the two clusters.

| Commit | Checker | `serafin bench` | Power losses: one node, two, a site, everything | Partitions: in a site, of the link | Clock steps | Operations | Actions | Longest wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c6906b4 | 270 s | 1,000/s, 4 KiB | 1, 6, 10, 6 | 8, 1 | 43; 78 | 377,862; 363,897 | 235,009; 239,254 | 16.1 s; 11.4 s |
| c6906b4 | 270 s | 150/s, 100 KB | 5, 0, 6, 4 | 7, 2 | 73; 108 | 349,200; 306,177 | 35,392; 35,648 | 14.7 s; 14.2 s |
| 08fc0fb | 230 s | 700/s, 16 KiB | 2, 2, 6, 5 | 4, 1 | 59; 114 | 299,872; 271,827 | 136,892; 135,750 | 12.7 s; 12.3 s |
| ff455d2 | 300 s | 700/s, 16 KiB | 4, 2, 6, 6 | 4, 4 | 74; 102 | 377,960; 380,213 | 178,463; 177,878 | 14.3 s; 15.8 s |
| 1ad84fa | 285 s | 700/s, 16 KiB | 2, 2, 6, 5 | 4, 1 | 213; 312, with idle time | 382,968; 347,756 | 171,968; 170,302 | 11.4 s; 11.4 s |

**No round had a violation, a failed action, a wrong answer, or a process that exited or logged an error.** Every checker reached its verdict.
The waits include the times in which both sites had no power. The first two plans were drawn at random, and the second then got
its losses of everything by editing; the third was written out. The fourth was drawn at random, and chosen before the run because it has every kind of fault.
In the first, third and fourth, everything lost power again within a second of a restart. In the fourth, the faults took 240 s and `serafin bench` 255 s.
Both its copies warned that they lacked CPU or had reached `--concurrency`, so the waits include up to 0.6 s of their own lag.

What this does not show:

- **The flush of `commit.log`.** The simulated power loss drops unsynced buffered writes, but keeps direct ones, and the log was open with
  `O_DIRECT`. It tests the log's replay and the loss of unsynced Pebble and pack writes. No block is ever torn.
- **The checks that need the list of faults**, which include all time limits and `no_unauthorized_handoff`.
- **Clock rates.** Only offsets changed.

## A degraded node beside a stopped one

Both seeds ran on `4e98128`. Their reviewer wrote neither the server nor the checker.

**Fixed in the checker: seed 2313000.** Site b had three nodes. Node b2 was killed while the traffic from site a to b1 was cut. Site a found b gone
from 3.1 to 6.0 s, which is 0.2 s after b2's start. There were 1,492 `single_site` answers, and two keys made two envelopes each.
The contract allows both while the other site cannot be reached. It does not define that for part of a site, and the detector asks for a majority.
Site a reached one node, which cannot be a write quorum. Relaying through b3 to b1 could keep `two_site` under these two faults, and was not built.
Site b gave 23 of those answers. They were not traced one by one.

The checker now treats such an overlap as a link cut, only in a site of three nodes and only for a cut from the whole other site.
Counting it as a site outage was rejected: that would also excuse a handoff and refused creates, although the site has its quorum and the witness reaches it.
The saved history now has no violation and no missed time limit. `TestNodeCutSeparatesSitesOnlyIfMostNodesAreUnreachable` fails without the change,
and has six similar cases that remain violations.

**Not fixed: seed 2310004.** An upload at b2 got 503 `no_quorum` after 4 ms. Of four nodes, b3 was stopped for a rollback, b4 was being decommissioned,
and b1 was so slow that b2 had marked it down 0.2 s earlier. A write goes only to nodes that count as up, so with the list b1, b2, b3 it stores one copy and fails at once.
That this file's list lacked b4 is inferred. The answer was retryable, and nothing was lost. The server could try nodes that are marked down when it lacks a quorum,
but that delays each refusal when they are dead, and was not tried. The checker was not relaxed: a `slow` fault does not record its delay,
so the excuse would also cover 10 ms. `creates_accepted` can report this again.

**Review of `5baf5da`, which lets the checker run `site recover` in more cases: justified.** In seed 2211000, b's logs show a `Takeover` of shard 0 and no `Resync`.
The site was then killed, and b1 was wiped 0.2 s after a cut ended. The limit of `convergence` and the rule for a missing voter with an open grant both predate the commit.
The command still needs a lost disk, a restart, a possible grant and a wait of 8 s, and no check of the history changed. The new scenario passed in one run.
Two weaknesses remain. `serafin status` names the command also for a shard that may only be waiting for the witness, so the checker can run it before it is needed,
and so hide a failure to recover unaided. And `IsRecoveryAdvised` matches the finding's text.

## Runs of the unreleased recovery code

**`4e2ecc6` has had about 8 minutes on each of 7 VMs with 8 cores, not a full hour.** The journal has the other runs of the
[random faults](random-fault-check.md#the-last-runs) and the [storage sweep](storage-sweep.md#runs).

```sh
serafin check --storage --seed 2509000 --repeat-for 420s --parallel 4 --rate 100 --recovery-timeout 45s
serafin check --seed 2512000 --repeat-for 420s --duration 1m --rate 200 --enforce-timing --recovery-timeout 60s
```

| Mode | VMs | Seeds | Operations | Faults | Violations |
| --- | --- | --- | --- | --- | --- |
| Storage sweep | 3 | 157, from 2509000, 2510000 and 2511000 | 1,788,622 | 1,710 | 0 |
| Random faults | 4 | 21, from 2512000, 2513000 and so on | 2,220,996 | 1,030 | 2 |

In seed 2512001 one action was silent for 4.7 s before its 503. In 2513002 a status showed two of three nodes up, 3 s after one node's log was replaced
and 0.2 s before its recorded stop. Neither has been traced.

**Real machines**, on `dda4c20`: 3 nodes per site with 256 shards had 22 power losses in 250 s. The 283,653 operations had no violation.
Partitions inside a site and clock jumps were last [checked on real machines](random-fault-check.md) with `1ad84fa`.

The power loss is simulated, and keeps direct writes. So it tests the replay of `commit.log` and the loss of unsynced Pebble and pack
writes, but not that log's own flush.

**Under CPU or disk overload, faults break the time limits.** On an overloaded machine the check has found silences of 6 s, after which
it abandons a request, late `single_site` answers, and 429 for a saturated link.

**CPU starvation that [silences a site](../docs/guarantees.md#known-limits) gives `single_site` answers.** On real VMs with 2 cores, two copies of `TestOverloadGivesNoSingleSiteAnswer` at
once got them in 1 of 79 runs (`c33f5e8`), when a site was silent for about 1 s at the onset of the load. That commit
allowed 0.6 s, and today's limits were not measured there. With three clusters on 2 cores of a larger VM, and heartbeat replies up to 2.8 s late, 48 runs
had none (`17a42b0`).
