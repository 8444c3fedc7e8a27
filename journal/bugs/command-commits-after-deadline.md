# A command that got 503 committed after its deadline

FE4, a remainder of N8. Found by an independent tester of the fence fixes, a model.

**Symptom.** A drain sent just after two of three nodes were paused got 503, and applied when they resumed, 3 s after its `Serafin-Deadline`.

**Cause.** The deadline was checked before the proposal. The proposal then waited in the socket or the Raft log of the site map's leader.

**Fix.** Every operator's change of the site map (mode, fence, add, decommission, its cancellation, giving up files) first commits an unchanged map
(`internal/sitemap/commands.go`). Without a quorum only that map waits in the log. If the quorum fails between the two commits, the answer has
the reason `outcome_unknown` and says that the command can still take effect. The Go client and the command line report that answer, even if later attempts fail otherwise.

**Why that case stays unknown.** Some message makes the change durable at a majority. If the replicas fall silent as it is sent, the node cannot tell
whether they have stored it, and it must answer within 4 s. A further phase only moves that message. An expiry that the replicas check does not help
either: they may have stored the change in time, and been paused before their replies. Such a change never commits after a later one, because both take the same map version.

**Test.** `TestProposedCommandDoesNotCommitAfterItsDeadline`, and `TestDrainThatGot503DoesNotApplyWhenTheQuorumReturns`, which is the tester's case on real
processes: it failed 3 of 3 runs without the fix and passed 10 of 10 with it. `TestQuorumLossDuringCommandIsReportedAsUnknownOutcome`,
`TestLaterAttemptDoesNotHideUnknownOutcomeOfCommand` and `TestLaterFailureDoesNotHideUnknownOutcome` cover the report.

**Cost.** One more commit of the site map per command.
