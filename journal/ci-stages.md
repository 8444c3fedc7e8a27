# Letting CI fail, and its stages

**Problem.** At `04f48ff` CI took 799 s on 32 cores, with every step in sequence, and had four blind spots. The test of a known bug was skipped whatever it did. Nothing ran with the race detector.
Patched and earlier programs were compiled beside running clusters. Missing git history, root or user namespaces skipped tests.

## Tests of known bugs

Each now states its message. A test counts as deterministic only if it has neither goroutines nor real time. The others may pass: that of K38 did in one of two runs.

The rule found one wrong test at once. The test of U4 with three nodes failed in one of 13 runs without its message, after 150 s. Its output was not kept. The likely cause is
a repeated create that waited for the paused processes, so that test now sends each create once.

Eight tests expected the failure of what are now [assumptions](../docs/guarantees.md#assumptions). Two assert the promised behavior instead, and six were deleted.

## The race detector

One run of all unit tests with `-race`, at a load average of 90 to 400, reported no data race. These packages were the slowest; the times are inflated by that load.

| Package | With `-race` | Without |
| --- | --- | --- |
| `files/blob` | 757 s, and 20 tests timed out | 278 s |
| `cluster/sitemap` | 381 s, and over 50 tests failed | 96 s |
| `store/gc` | 355 s | 64 s |
| `multiraft` | 224 s | |
| `domain/placement` | 217 s | |
| `recovery/datadir` | 139 s | |

The guess was that TLS or Pebble caused the cost, and could be left uninstrumented. A profile refuted it: one test of `blob` took 19 s of CPU time, 61% of it inside the detector, and handshakes 6%.

| Option | Verdict |
| --- | --- |
| Every package with `-race` | `blob` alone would need over 1,200 s of CPU time, and its real timeouts would fail at random. |
| Longer timeouts under `-race` | It weakens the tests and is slower still. |
| These six without it | Chosen. The tests of `gc` and `placement` are sequential searches. The code of all six also runs in `test/virtual`, with the detector and without real timeouts. |

A virtual-time test costs about 100 s of CPU time with `-race`, and all of `test/virtual` took 390 s with it on a loaded machine. So only the random fault schedules run with it.

## Stages

Whatever has no real timeout runs at once: the linter's installation and run, `go vet`, the release, the compilers, the models and the virtual-time tests. All suites share one directory of programs, so the server is
linked once instead of once per suite and per test of a known bug. `-trimpath` lets the earlier releases and the clone reuse the compiled dependencies.

The first version waited for the virtual-time tests before the unit tests. On a machine with other load, the rest of that group ended after 136 s and those tests after 503 s: each is one thread, so the longest
left 31 cores unused. They now continue at the lowest priority beside the later groups.

In that run the process tests used 11,000 s of CPU time in their first 1,000 s, with ten clusters at once, while other work raised the load average to 330. So they need about six minutes of 32 cores at best.
Ten clusters used 7 cores in a sample, and all but three tests passed at that load. The whole run took 1,742 s. The limit is now one cluster per two cores instead of three.
The unit stage took 157 s with six packages at once, which mostly use one core each, and now runs eleven. Neither change was timed alone.

With both, `b3ec32b` took 667 s on 32 cores, with a warm build cache and up to three other clusters running: 63 s to build and lint, 117 s for the unit tests, and 487 s for the process tests.
