# A resumed site backdated its steps (LE2, partly open)

**Found by** a model, in a [search for uses of elapsed time](bug-all-clocks-stopped.md#other-uses-of-elapsed-time).

**How it showed.** Site a is paused for 4 s with all its clocks, and is taken over. The envelopes that it creates after it resumes have a `time` that is 4 s early.
By reading, an action can thus also pass an `expires_at`.

**Cause.** The agreed time advances with the node's own clocks until the next round, up to 5 s later.

**Fix.** A leader that finds both sites detached, as after the peer's takeover, appends no step until a new round has ended. The takeover has voided those that it appended before.
A node also starts a round when it becomes a leader. Steps do not wait for that one, since a dead node would add 0.4 s to each failover.

**Test.** `TestSiteThatWasTakenOverDuringASuspensionBackdatesNoStep` fails without the fix. Its first version passed, because the emulation did not stop the round's timer.

**Cost.** At a site's return or a heal, steps wait for one round of clocks: a round trip, or 0.4 s if most clocks are silent. It was not timed.

**What remains.** Without the witness there is no takeover, and three clocks stand against three. That is the same evidence as a time server that is ahead at the other site, which
must expire nothing, so no rule is right for both. The site keeps its time until its clocks are set or the witness returns: `TestSiteThatResumesWithoutTheWitnessBackdatesNoStep`, expected to fail.
A single resumed node accepts a token that expired during the pause until its next round, and can backdate steps in its first round trip as a leader.
