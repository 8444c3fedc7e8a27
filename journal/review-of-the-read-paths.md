# Review of the read paths

A model that wrote none of this code compared six safety arguments with their code, in about 15 minutes. It found no wrong answer.

| Change | Suspicion, and why it does not hold | Run |
| --- | --- | --- |
| [Surveys](site-surveys.md) | Cleanup uses no survey: `OpenIndexSnapshots` still makes a ReadIndex. A 404 and the list of lost files do, but one unconfirmed claim discards a node's references, and its shards are then called singly. | `TestOneUnconfirmedClaimDiscardsTheReferencesOfItsNode` |
| Relayed probes | A reply from before a cold start could set `requiredMirrorPosition` too low. Its run ids no longer match, so it is refused. | `TestRelayedLeaseMustBeCompleteAndOfTheCurrentRuns` |
| A list's bound | The preview could skip a row. Each shard continues just before the bound. | Once: every page size from 1 to 39 returned all 33 envelopes, beside 7 purged ones. |
| [Session reads](session-reads.md) | A deposed leader could return a purged record. Both the read and the receipt confirm leadership. | Only the fault run below |
| [Clock comparison](clocks.md) | An older round could end a newer comparison. A comparison joins `runningComparisons` only when its own round finishes. | Only read |
| [Forwarded actions and early checks](serial-path.md) | A leader that is deposed after the home's receipt could answer "not applied". `endForwarding` has marked the action ambiguous by then. | Only the fault run below; early checks only read |
| [Standby followers](standby-followers.md) | An append of an old term could leave with a new commit index. A change of term or role drops all deferred messages. | Only read |
| [Predicted steps](bugs/divergence-at-a-transfer.md) | The input hash omits the limits. They change only with the cluster version, which it includes. | Once: 30,000 random appends with delayed applies and warm or cold caches; 13,511 predictions and no divergence |

Each of the two named tests failed with a check removed.

## What remains

**No cluster test that was tried reaches a deposed leader's survey.** A run in virtual time cut, delayed or stalled one node in six ways, with 60 creates each, followed by lists, downloads, session reads and views.
It had no violation, but it also passed when `ConfirmsClaim` accepted every claim, as did `TestListIsIncompleteUntilItsSiteHasThePeersBacklog`. It was therefore not kept.
The probable cause is that the node's timers keep running, so it stops serving before a successor commits. Such a test must stop those timers and cut the node's links too.

**An upload can outlast `expires_at`.** If all clocks of a site stop between a signature's announcement and the end of its upload, the step can get the time at which its request began.
The announcement's lifetime of 1 s does not bound that pause, because the same clocks measure it. [Deployment](../docs/deployment.md) states the effect.
