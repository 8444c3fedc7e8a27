# Whole clusters in virtual time

## Problem

The site map, the file channel, liveness and real Raft were in no simulation. They ran only as processes against real timeouts, so 7 of the 31 history checks
were warnings: a busy machine could break them. No test lost unsynced data in a whole cluster, since `power-off` only gave the anchor file a new inode.

## Decision

`node.Run` takes a `node.Environment`. `test/virtualcluster` supplies one per machine and runs them all under `testing/synctest`. The existing recorder, workload,
injector, checker and `Scenario` drive it. [Testing](../docs/testing.md) describes its use. On the path of a request the product gained one atomic load per
queued job; everything else is at start-up, at a dial, or was already a call through `vfs.FS`.

| Question | Options | Choice |
| --- | --- | --- |
| The event loop waits in epoll, which stops a bubble's clock | A global switch; a loop in the `Environment`, passed to four packages; start it with the first watched descriptor | The last. Jobs already ran on their own goroutines when slow, so no switch is needed. The loop and the polled transport remain covered only by unit and process tests. |
| Goroutines cannot be killed | Block all their I/O for ever; let them run on; detach them and let them shut down | The last. A goroutine that blocks under a mutex stops the clock. A kill closes the sockets, clones the disk and cancels the context. After a run with 10 restarts, no goroutine of an ended process was left. |
| Many tests in one binary | One bubble after another; a child process per test | A child. The logger and libraries' pools are global, a bubble must end all its goroutines, and a panic would end every test. Children also run in parallel. |
| Which node wrote a log line | A logger passed to every package; goroutine labels | Labels, which `GODEBUG=tracebacklabels=1` prints in stack traces. The product is unchanged, and hang dumps name the node too. |
| Disk latency | On all I/O; on none; on the commit log and the stall probe | The last. Pebble and the inventory sync under a `sync.Mutex`. With no latency, a power loss could never fall between a write and its sync. |
| Pause | Stall a node's I/O; omit it | Omitted. The node's timers would go on, so it would be a cut under another name. |
| Bandwidth | A router queue with blocking writes; none | None. `crypto/tls` writes under a mutex, and without CPU cost an overload would be unrealistic anyway. |
| Detecting a hang | A real-time limit; idle samples and CPU time | The latter, which machine load cannot trip. The runs below saw load averages up to 490 on 32 cores. |

What Pebble's `MemFS` needed, from reading its source:

- `Sync` copies the whole file. The commit log therefore passes on only synced writes, and is synced once, at the power loss.
- `CrashClone` at 100% is no exact copy: it revives entries whose removal is not synced. A kill syncs the directories first.
- `Link` and `ReuseForWrite` take the clone lock twice, so they can deadlock with `CrashClone`.
- A clone is fully synced, so a power loss after a kill loses nothing that was written before the kill.

The network at first delivered the bytes that a cut had stalled even if their sender had lost power meanwhile. The witness then learned a counter that no real one
could have, and a scripted test of a restored site failed now and then. A power loss now drops those bytes; a kill does not, since the kernel would still send them.

Three mutexes were held across a wait, and are now a `syncutil.ChannelMutex`: that of the merge's source query, that of snapshot installation (3 of the first 12
schedules hung on it, and the dump named the holder), and that of loss announcements (found by reading).

## Cost

CPU time of one test on a loaded machine, so the figures are rough.

| Test | CPU seconds |
| --- | --- |
| A schedule with the full workload and audit of `serafin check` | 21 |
| Bulk sends of about 50 rows in place of 1,500, fewer large sites, and no audit beside a killed site | 13 |
| Also an eighth of the medium files and status reads (`CostDivisor`) | about 10 |
| The same with `-race` | about 70, and 3 GB |

The profile is flat. Before the last step `MemFS` copies took about 15%, and the file summaries behind `/v1/status` 13%. Half the heap was the shards' envelope
filters. Virtual time is only about three times as fast as real time, since heartbeats and TLS are real work. Its gain is that load cannot change a result.

## What the schedules found

1,335 schedules ran on eleven successive builds, with 4.7 million requests and about 14,100 faults. 1,329 passed, among them all 308 after the last fix. None lost data, gave a wrong answer, crashed or hung.
A batch was stopped whenever a newer build replaced it, so the seeds are parts of the range 1 to 10,000. The six failures, and two findings outside them:

- **A product bug,** in 1 schedule: a shard waited for the operator after a power loss of its site ([VT2](bugs/stale-answer-repeats-cold-start.md)).
- **A schedule outside the fault model,** once: a site lost power 109 ms after a wiped witness had started, and correctly waited for the operator. `in_sync` does not imply
  that the witness can grant, so a round now waits for that too.
- **A product bug,** found by a moved test and not by a schedule: [VT1](bugs/failed-segment-counts-as-progress.md).
- **A wrong check,** in 4 of the first 220 or so. `creates_accepted` took a create with `Serafin-Tried-Other-Site` for the first with its key. Two racing creates
  start at the same virtual instant, so either may be sorted first. Two of the four were reproduced and showed that. In a third, the other site had a dead node, and
  the refused create was a repeat, which fits an attempt that was reported but never sent. The check now exempts a key for which the site got the header, which is the documented `key_in_doubt`.
  The same ties made a request concurrent with the answer that preceded it, which weakened the order checks. The recorder now sleeps 1 ns before each request.
- **A wrong schedule,** in an earlier trial: 188 violations after `kill a`, `start a1`, `start a2`. The checker holds a site's fault to be in force until the whole site starts.
  A site that returns one machine at a time is now recorded as one fault per machine.

The schedules avoid Z10 to Z14 by construction: a site's machines return at most 8 s apart, a site loses power only from `in_sync` and with its links intact, and only one site or one
machine per site loses it. They also omit two failed machines in a site of seven, member changes, drains and damaged files. `serafin check` has the last three.

## Removed safety rules

`scripts/check-mutations` tries seeds in order. The seed can differ between runs.

| Removed rule | First detecting seed | Violated checks |
| --- | --- | --- |
| A step is final only at both sites, or with a grant | 24, in both runs | `one_order`, `single_site_durability`, `no_going_backwards` and others |
| An open envelope is read without the other site only if that cannot have a later step | 1, in both runs | `no_going_backwards` |
| The witness grants a takeover only of a site that it has lost | 1 | `no_unauthorized_handoff` |

These schedules did not detect two further mutations:

| Removed rule | Seeds tried | Likely reason, not verified |
| --- | --- | --- |
| The commit log is synced before an acknowledgement | 70 | Within the fault model another replica or the other site has the write. Only a power loss of a site that ran alone would show it. |
| A site commits the other's entry only when it holds the files | 13 | The home also waits for its own push of the file before it answers `two_site`. |

Each now has a schedule of its own, and is in the script. Seed 1 of `TestPowerLossOfBothSitesAtRandomTimes` detects the first: every node refuses its disk, because writes below its stored progress are missing.
Seed 2 of `TestSiteLossBehindAStalledFileChannelAtRandomTimes` detects the second, by `convergence` and `other_site_confirms`. Its first version healed the link as the site died, which delivered the held bytes and hid the mutation in six seeds.

## Time limits and moved tests

`TestEveryTimeLimitIsEnforced` breaks each of the seven timing checks with an unrecorded fault, and requires a violation.

18 tests of `test/faults` now run in virtual time, with unchanged bodies; 180 of 180 runs passed. Their load is 30 tasks per second, which a process test has on one core, in place
of up to 150. They hold no cluster slot and run at low priority. Each took 2 to 20 s on the loaded machine; the long cut took 5 s, where the process test slept for 35 s. The gain of the whole suite was not measured.
Kept as processes are the tests with a pause, a bandwidth cap, a real disk or the CLI, and at least one for
a dead machine, a dead site, a cut, a lost witness, a catch-up and a rebuild.

## Helpers and schedules in release 0.3

| To | Use |
| --- | --- |
| Send recorded requests | `s.CreateEnvelope`, `s.SendOnce`, `s.WaitForSuccess`, `s.StartLoad` |
| Use the Go client | `s.NewClient`, `s.NewSiteClient`, `s.GetOperator` |
| Run an operator's procedure | Package `cli/admin` with `s.GetOperator()`, or `clusterclient.NewAdminClient(s.File, ...)` |
| Send raw HTTP | `http.Transport{DialContext: s.File.DialContext}` |
| Read or damage a disk | `s.Virtual.AccessDisks` |
| Check the history | `s.FinishScenario`, `s.AuditSite`, `s.CheckHistory` |

A failed test prints the end of `cluster.log`. Each line has the time of the history, and a label such as `a1#2` for the second run of a1. Goroutine
schedules, jitter and lost blocks are random, so use `-count` to repeat a failure.

A test that hangs fails with its stacks: after 2 s if the clock has stopped, after a minute of CPU time if a loop spins, or after an hour of virtual time.


### Random fault schedules

`TestRandomFaultSchedules` runs the workload of `serafin check` on 3 to 5 nodes per site, through three rounds of overlapping faults. Both sites must return to
`in_sync` without an operator after each round, and the witness must be able to grant. The audit and all history checks follow. A seed fixes the faults and their durations, but not the interleaving.

| Round | Faults |
| --- | --- |
| Routine | One machine per site is killed, stopped, wiped, rolled back, unmounted, slow, without power or without some routes. The witness may fail, and the link may be delayed. |
| Site outage | A site is killed or loses power, and its machines return together or one by one. A machine of the other site may fail. |
| Link outage | Routes between the sites and the witness are cut, in one or both directions, or files are held. A machine may fail. |
| Rebuild | All disks of a site are wiped. |

```sh
SERAFIN_TEST_SEEDS=1-1000 SERAFIN_TEST_LOG_DIR=$PWD/bin/logs go test -timeout 0 ./test/virtual -run TestRandomFaultSchedules
scripts/check-mutations
```

With `SERAFIN_TEST_LARGE_SITES=1` a site has seven nodes, of which a routine round fails two.
`TestHoldsRacePurgesUnderRandomFaults` adds legal holds to the workload, by default for seeds 4 and 5.
The default is seeds 1 to 4. A schedule takes about 10 s of one core and up to 1 GB, or 70 s and 3 GB with `-race`.
`scripts/check-mutations` removes one safety rule at a time, and fails unless a schedule detects that.

### Stages

`scripts/test` runs three groups of [stages](../scripts/stages.sh) in turn, and prints each stage's duration. `.ci/run` adds the linter, `go vet`, the release
archive and the installation of missing tools to the first group.

| Group | Stages, which run at once | Race detector |
| --- | --- | --- |
| No real timeouts | `models`; `programs`, `race-build` and `unit-build`, which compile for the later groups; `virtual`, which continues beside those at the lowest priority | The random fault schedules |
| Unit tests | `unit`; `components`, the four packages whose tests run many sites in one process | `unit` |
| Process tests | `processes`, with one cluster per two cores | No |

The virtual-time tests of `test/faults` belong to `processes`. To run a package of `components` with `-race`, add `-parallel 2`.
