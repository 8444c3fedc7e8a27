# NI2: a read goes backwards after the takeover of a restored site

**Found by** the recovery model, whose invariant 10 has excluded the trace since `63860a37`.

**Symptom.** Site a mirrors a step of site b and shows it. Site b loses power, site a's machines are restored to before that step, and site a takes over. It then reads the envelope without the step, and no loss is reported.

**Cause.** Site b has not committed the confirmation, and site a has forgotten it. Only the disk counters that other processes have seen show that, and in this trace none has.

**Open.** No fix has been tried. No rule is designed. A [doubtful takeover](../doubtful-takeover.md) could keep the peer's open envelopes in doubt, but it would then stop signing after a power loss of both sites.

**Test**, expected to fail. `TestReadDoesNotGoBackwardsAfterTheTakeoverOfARestoredSite` replays 11 actions of the model without the exclusion. Two of three searches with 60,000 walks found such a trace. It was not reproduced on processes.
