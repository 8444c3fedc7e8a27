# TC2: the repeat of an unanswered create gets 503 for a whole catch-up

**Found by** an independent tester of grants, a model.

**How it showed.** The witness was paused, the link was cut, and site b was killed with unanswered creates. Site a accepted a bulk send and then took over. After b's return,
the first repeats of 20 keys got 503 at both sites for about 30 s. No answer was wrong.

**Cause.** Site b has abandoned such a create, but holds it until it ingests the `Takeover`, which lies behind the backlog. `decideCreate` finds it, also for a's lookup, and the answer waits for its finality.

**Fix.** From cluster version 4, a confirmation says whether its site's `Takeover` voids the creates that the peer has not kept. If `WillVoidCreate` holds for the only envelope
of a key, its origin commits a denial and answers the lookup as if it lacked the key. It forwards its own repeats. The peer then creates the envelope, as it does while the origin is absent.
Nothing is deleted early, and no command applies differently. The abandoned create stops the origin from accepting the key until the `Takeover` arrives, and the denial does so afterwards.

Site b does not create a key that it has denied. So while its peer may hold such creates, it first looks a key in doubt up, and denies it only if it gets no answer.

**Safety.** Invariant 9 of the model `recovery` says that such a create is never shown. It held in 40,000 walks, and has a mutation for three of its conditions. It ends when a group is
replaced: the express copy of the new create then voids the old one, which only the simulation covers. The simulation's oracle allows no second envelope for such a key unless a site was lost.
Its random seeds do not reach this case by themselves. On a throwaway build that adds the scenario to the random faults, 4,400 seeds passed, of which 262 reached it.

**Tests.** `TestUnansweredCreateIsRepeatedWhileTakeoverIsBehindBacklog`, `TestAbandonedCreateIsRepeatedAtEitherSiteDuringCatchUp` and `TestDestroyedSiteRevivesNoAbandonedCreateThatItHasReplaced`
fail without the fix. `TestRepeatsOfAbandonedCreateMakeOneEnvelopeDespiteSecondFault` checks its limits. On processes with 40 unanswered creates, all 133 repeats during the catch-up got 503
before the fix, and `two_site` with it, whichever site had been killed. A further cut and a restart left one envelope per key.

**Cost.** One denial per such key. If site b loses the shard's leader during that lookup, the key is not denied. It is then treated like any key after a takeover, which a site creates while its peer is absent.
The wait remains after a doubtful `Takeover` and while the origin is recovering, because the create may then be kept, so another would be a second envelope.

**Rejected.**

- The origin voids its abandoned creates early. That deletes steps in a new transition, which must agree with the later `Takeover` on id epochs.
- The peer creates the key without a lookup. The origin is running, and may have accepted the same key after its `Detach`, where the `Takeover` voids nothing.
