# OU4: `site recover` could wait without end, and did not name the other site's recovery

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** The command did not give up after 30 s without progress. When it waited for a site that needed `site recover` itself, it did not say so.
The tester's script is lost. A developer, a model, reproduced the second part on processes: during a link cut both sites stop, site a is restored, and two or all disks of site b are wiped.
The command then advised only `declare-destroyed b`. The endless wait was reproduced only against a mock of the API.

**Cause.** Any change of the text counted as progress, also two waits that alternate. The shards of one site cannot tell why the other does not answer.

**Fix.** Progress is a wait that the command has not seen, or fewer waits than at any time since the last new one. Numbers count only if they name a node or shard, or count work.
On giving up, the command reads the status, and names `site recover` for the other site if that waits for it or for disks. It did so in both cases on processes.

**Tests.** `TestRecoveryEndsIfItsWaitsOnlyAlternate`, `TestStalledRecoveryNamesTheRecoveryOfTheOtherSite` and, against an early end, `TestRecoveryOutlastsItsTimeoutWhileItProgresses`.

**Cost.** A recovery that only repeats earlier stages for 30 s ends the command, which can be repeated.
