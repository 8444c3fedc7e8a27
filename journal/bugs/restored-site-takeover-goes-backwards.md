# NI2: a read goes backwards after the takeover of a restored site

**Found by** the recovery model, whose invariant 10 had excluded the trace.

**Symptom.** Site a mirrors a step of site b and shows it. Site b loses power, site a's machines are restored to before that step, and site a takes over. It then reads the envelope without the step, and no loss is reported.

**Cause.** Site b has not committed the confirmation, and site a has forgotten it. Only the disk counters that other processes have seen show that, and in this trace none has.

Two unconfirmed groups compare their logs without shipping any, so site a was confirmed before its mirror had reached the end of site b's log.

**Fix.** From cluster version 6, a group records that it was confirmed without a report of loss on disks that may lack their last writes. Until its mirror has reached the end of the log that the peer had at the comparison, it takes nothing over.
The peer's return ends that. So do `site recover --confirm-newest-disks` and the declaration, and both report possible loss. Invariant 10 now excludes such a takeover only after that report.

**Rejected on paper.** Taking over with a doubt of the peer's envelopes serves nothing more, and that doubt would need an operator although the peer returns.

**What the model showed.** Its new scenario also read the envelope under a lease. The real leader already waits for the peer's log before it uses one, which the model lacked.

**Cost.** Both sites lose power with steps in flight, both return, and one fails again before it has shipped them. Its open envelopes then wait for it or for the operator.

**Tests.** `TestReadDoesNotGoBackwardsAfterTheTakeoverOfARestoredSite`, the mutation `rebooted-site-takes-over`, and `TestRebootedSiteTakesOverAnUnmirroredLogOnlyAfterAConfirmation` on a whole cluster. The backward read was not reproduced on processes.
