# Repeating the test suite on other machines

## Problem

CI failed on a test that had passed locally many times ([ambiguous-attempts.md](ambiguous-attempts.md)). One run on one machine says little about a
failure rate of a few percent, so the whole suite ran 24 times on eight 8-core VMs, and 6 times on 2-core VMs, of which one was stopped early. They had no package registry, so
the tests of the release archive and of the TypeScript client could not pass there.

## What failed

| Failure | Rate | Cause | Fix |
| --- | --- | --- | --- |
| A large upload during a move failed with "node is unresponsive" | 1 of 6 on 2 cores | The server. The repeat of a refused stream reads from its only holder, and gave up after 185 ms of silence, with an error that was no problem document. Tests on idle cores never had such a pause | It waits for 2 s, and then answers 503 |
| The status never became free of findings | Every run | The server. A file system of 252 GB with 22 GB used and 22 GB available counted as 91% full, because the size included reserved blocks. The usual machine has more space available | The size is used plus available, as for `df` |
| `TestDev` could not bind its ports | 8 of 14 | The test. Those VMs' ephemeral ports start at 16384, and it chose ports from 21000 | It starts at 11000 |
| `TestDamagedCopiesAreNeverServedAndAreRepaired` found a deleted pack, or a readable file | 2 of 24 on 8 cores | The test. A compaction moved the copy between the search and the damage | It searches again |
| The same, after that fix | 1 of 133 | The compaction had read the copy before the damage, and wrote it after the second search | A successful read is excused only by an intact copy on a disk, which is damaged in turn |
| `TestOverloadGivesNoSingleSiteAnswer` | 1 of 5 on 2 cores; after the proxy was raised, 1 of 79 with two at once | Site a answered no heartbeat for about 1 s at the onset of the load, with no earlier stall to [extend the verdict](starvation.md) | None |
| `TestDeclarationUnblocksEnvelopesOfDestroyedSite` reported an unjustified 409 | Once, on 2 cores | The checker. A signature was forwarded 25 ms before a cut, became final at site a alone, and was never acknowledged. Site a rejected a later view because of it, and was then destroyed. The checker excused such a rejection only if a client had a receipt for the lost step | It also excuses a rejection at the destroyed site if an action with an unknown outcome can cause that kind of rejection. The first version took any such action, which a second read found too lenient. Random faults destroy no site |

## The remaining false verdict

Both verdicts came about 5 s after the start, which is also the detector's grace period at start-up. That looked like the cause, but the grace period ends
with the first reply, and the test's load begins at that time too. Two ideas were not built:

- Count a reply on any channel as a sign of life. It helps only if the process runs at all, and in one case the node's own site also found it down.
- Wait longer while the witness still reaches the peer. That delays the answer to every cut of the link.

The answers say `single_site` truthfully, and the site attaches again within a second.

## Result

On `ff455d2`, without the two tests that need a registry, the suite passed 10 of 10 runs on 8 cores, and 7 of 8 on 2 cores, in 17 to 25 minutes. The failure is the last row above.

## Random delays

CI failed on `f9a87ee` for [a race](bugs/given-up-files-not-reported.md) that no local run had shown. So the process tests ran with a temporary patch: sleeps of up to 1.5 s around
half of the injected faults, and of up to 0.4 s in a third of the polls, at a load average of 150 to 700.

One such run of `test/recovery` found three races that the plain runs had missed: [CI19](bugs/empty-entry-is-quarantined.md), [CI20](bugs/test-hides-the-exit-it-needs.md) and
[CI21](bugs/forwarded-create-refused-but-applied.md). Two were faults of the product. Reading the whole package beforehand had found none of them.
One run of the other suites failed the test of [DT1](bugs/large-record-after-another-queue.md), and `TestSecondFailuresDuringCatchUp`, whose repair of 10,000 files was still going after 2 minutes beside a cluster of 2 x 40 nodes. Neither was traced further.

After those fixes a second run of `test/recovery` passed. A run of all suites failed only `TestStatusAndExplanationFollowFaults`, whose request must follow a pause of site b by under 1.3 s. That test is unchanged.

## Two setups that depended on chance

Each failed once in a full run on a busy machine, at a check of its own precondition and before any assertion about the store.

| Test | Cause | Change |
| --- | --- | --- |
| `TestFloodOfDownloadsWithoutALeaderGetsNoWrong404` | None of 24 random envelopes was in a shard without a leader. | It creates 192, and still signs at most 24. |
| `TestReturnedDiskDoesNotImposeItsMapWhileANodeIsDown` | The restored site's map had passed two restart epochs, like the abandoned one, so its version was not lower. | The setup is built again, at most five times. The assertions are not repeated. |

`TestWaitForAFirstBootstrapNamesAReadOnlyMarker` passed ten runs and every full run on 32 cores, but failed in 9 of 12 sets of three runs on 2 cores. Its fake peer site let the three nodes bootstrap,
so a node could be admitted before it had recorded a reason to wait. It now starts two of them, which wait for good, and passed 360 of 360 runs on 2 cores.
