# PT1: a resumed site trusted an old silence of the witness

**Found by** an independent tester of the fixes, a model. It is the rest of [PA2](resumed-site-trusts-old-takeover.md), and older than that fix.

**Symptom.** Site b took over, saw the witness fail, and was paused. Site a started and accepted 12 keys. After the resume, 10 to 12 of their marked repeats at b made a second envelope.

**Cause.** The absence check was skipped if the peer was gone and the witness silent. Both conditions dated from before the pause.

**Fix.** Such a create waits for a probe of the peer's group that starts after its arrival. It proceeds if the probe fails, or if the group cannot have accepted a key.

**Test.** `TestKeyInDoubtNeedsAProbeOfThePeerWhileTheWitnessIsSilent` fails without the fix. The finder's script passes.

**Cost.** After the loss of both the other site and the witness, a marked repeat or an import waits for up to two probes of 750 ms.
An independent tester, a model, found that a resumed bulk send pays that for each batch (QB1): 3,000 rows took 13.5 s, against 1.8 s in release 0.3. No row failed.
One probe after the request's arrival would do for all its rows, but the shard does not know that time. That was not built.

**What remains.** A running group that does not answer the probe in time counts as absent, even if the witness has just returned. Otherwise repeats would fail after the loss of both.
