# A resumed site backdated its steps (LE2, partly open)

**Found by** a model, in a [search for uses of elapsed time](bug-all-clocks-stopped.md#other-uses-of-elapsed-time).

**How it showed.** Site a is paused for 4 s with all its clocks, and is taken over. The envelopes that it creates after it resumes have a `time` that is 4 s early.
By reading, an action can thus also pass an `expires_at`.

**Cause.** The agreed time advances with the node's own clocks until the next round, up to 5 s later.

**Fix.** A leader that finds both sites detached, as after the peer's takeover, appends no step until a new round has ended. The takeover has voided those that it appended before.
A node also starts a round when it becomes a leader. Steps do not wait for that one, since a dead node would add 0.4 s to each failover.

**Test.** `TestSiteThatWasTakenOverDuringASuspensionBackdatesNoStep` fails without the fix. Its first version passed, because the emulation did not stop the round's timer.

**Cost.** At a site's return or a heal, steps wait for one round of clocks: a round trip, or 0.4 s if most clocks are silent. It was not timed.

## Without the witness, and tokens

**How it showed.** Without a takeover three clocks stood against three, and the site kept its time for good. It accepted signatures on expired envelopes. Any resumed node accepted expired tokens until its next round.

**Cause.** Rounds compared only wall clocks, on which a pause looks like a time server that is ahead at the other site. The steady clocks tell them apart: they stop, but nobody sets them.

**Fix.**

- From cluster version 3 a reply has the process's uptime. If two uptimes disagree on the time between two rounds, by over 1 s and a tenth of that time each, the longer one bounds the time.
  Two such processes correct the agreed time, also against a majority at one site. A single one makes it uncertain, so steps answer 503.
- A token or an action whose deadline is within 1 h waits for a round that starts after its arrival, and that has a reply from outside the site unless there was none for 3 s.
- Rounds run every second, and ask nodes that seem down too. A leader also doubts its time when it ingests the peer's `Detach`.

**Rejected on paper.** The later estimate in a tie: a site that started alone with a wrong time server would expire the other's envelopes. A round before every step: each action would cost two round trips between the sites, against promise A11.

**Tests.** `TestResumedSiteAcceptsNothingThatExpiredDuringItsSuspension` fails without the fix. `internal/clustertime/suspension_test.go` has the rules.

**Cost.** Within the last hour of a token or an envelope, a request waits for one or two rounds, and an action for at least 50 ms. A round takes 0.4 s if fewer than four clocks agree and one is silent.
Such requests also wait for up to 3 s when a site becomes isolated. Six calls per node and second, five times as many as before. None of this was timed.

**What remains.**

- A step that is appended before the first round after the pause is still backdated: `TestSiteThatResumesWithoutTheWitnessBackdatesNoStep`, expected to fail. The resumed leader has the memory and messages of one that was
  never paused, and the time is hashed into the step before it leaves the site. Only the rejected round before every step would tell. After a pause of over 1 h, that window also admits an expired token or action.
- A majority of wall clocks that spans two locations decides, so a site that is paused together with the witness misleads the other. It has the evidence of one site whose clocks all jump forward, which must expire nothing.
