# One create at both sites made two envelopes (K16)

**Found by** an earlier tester, a model. The gaps that U4 names were found by reading and by the simulation.

**How it showed.** On `05315de`, 98 of 100 keys made two envelopes. The [tie-break](../simultaneous-creates.md) ended that only while both sites are attached.

**Cause.** During a catch-up a site only looked the key up at its peer, which could create it a moment later. A detached site also used its lease, although its creates
cannot be withdrawn, and an answer stayed valid across a takeover.

**Fix.** A lookup commits a [denial](../../docs/protocol.md#denials). A detached site always asks. A create applies only if no `Detach` or `Takeover` came after its decision.
The simulation allows a duplicate only if a site was cut off; its new check fails 48 of 300 seeds on the old code. `internal/model` has no denials.

**Tests.** `TestDetachedSiteAsksForAKeyDespiteItsLease`, `TestSeedsSatisfyAllChecks`. Each fails without the fix. `TestLookupBarsTheKeyAtASiteThatThenLosesItsPeer` and `TestSimultaneousCreatesMakeOneEnvelope` cover the denial and the tie-break.

**Rerun.** `duplicate-create.py` passes: 100 keys made one envelope each.

**Cost.** During a catch-up, a create at either site takes one more round trip and a commit at the peer, which keeps one small row for good. Once a shard has a denial,
each create reads storage once more. None of this was timed.

**What failed.** Letting a detached site use its lease once its own had expired: the peer's create can wait at the gate for longer (1 of 6,000 seeds). Treating an empty peer
as destroyed: it is seeded and can then be cut off.
