# A resumed site backdated its steps (LE2, partly open)

**Found by** a model, in a [search for uses of elapsed time](all-clocks-stopped.md#other-uses-of-elapsed-time).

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

## An expiry that is over 1 h away

**How it showed.** Site a misses 3 h while the witness is down. It then accepted a signature on each of 12 envelopes that had had 2 h left.

**Cause.** Only a deadline within 1 h made an action wait for a round.

**Fix.** Every action on a `sent` envelope with `expires_at` waits. `TestResumedSiteAcceptsNothingThatExpiredDuringItsSuspension` has such envelopes, and fails without the fix.

**Cost.** Those actions have the waits above at any time, so at least 50 ms. The witness's reply usually ends the round. Without the witness it takes a second round trip between the sites,
so promise A11 yields to O9 for these envelopes. Other envelopes, creates and reads are unchanged. It was not timed.

## A site that is paused together with the witness

**How it showed.** Four of seven wall clocks agreed on the early time. The paused site kept it, and by reading the running site adopted it.

**Cause.** Such a majority discarded every measured suspension, because one site whose clocks all jump forward gives the same readings, and must expire nothing.
The majority also ended the paused site's rounds before the other site's replies, which then only replaced the baselines.

**Fix.** No time is right for both cases, so steps answer 503 once two processes of the outvoted site have measured the difference. A late reply with a new lead makes the next round wait for all replies.
The dispute ends when a majority of two locations includes that site. A first version let a later round without the witness adopt the contradicted time, which would have expired envelopes after a jump.

**Tests.** `TestSiteThatWasSuspendedWithTheWitnessStopsBackdatingSteps`, whose wait for the dispute timed out without the fix. `TestLateRepliesDisputeTheTimeOfASiteAndTheWitness`,
`TestSuspensionOfASiteAndTheWitnessDisputesTheTimeUntilClocksAreSet`, `TestSiteWhoseClocksAllJumpOnlyDisputesTheTimeOfASiteAndTheWitness`.

**Cost.** If the wall and steady clocks of a whole site jump forward, both sites refuse steps, and tokens that expire within the jump get 401, until those clocks are set. If that site dies first,
the dispute lasts until it returns or the other site's nodes restart. A wrong time server moves no steady clock, and still changes nothing.

## What remains

| Case | Twin with the same memory and messages | What a fix breaks |
| --- | --- | --- |
| A step before the first round after the pause is backdated, and a token with over 1 h left works | The site was never paused | The time is hashed into the step before it leaves the site, so an outside reply must precede each request. Without the witness that is a second round trip between the sites: A11. |
| The witness was paused too, and its reply ends the first round, so an action can pass an expiry | Neither was paused | Only the other site's reply can tell: A11 also with the witness, and A1 if that site is dead. |
| No reachable process kept running | An isolated site that was never paused | It would refuse creates: A2. |
| Most clocks stopped, at both sites | The clocks of the few other machines jumped | A minority of machines could stop both sites, against the guarantee that the median decides. |

The first row was tried: with a round before every step and every token, `TestSiteThatResumesWithoutTheWitnessBackdatesNoStep` and `TestResumedSiteRefusesATokenThatExpiredLateInALongSuspension` pass.
It was not kept, because it ends A11 for every action, and stops every request for up to 3 s when a site becomes isolated. Both tests are expected to fail.
`serafin bench --rate 100` for 5 s without the witness, in alternate runs at a load average of 400 to 600 on 32 cores:

| p50 in ms | Without it | With that round |
| --- | --- | --- |
| Create or signature | 132, 78 | 221, 376 |
| Read | 57, 43 | 101, 149 |
| Download | 14, 7 | 64, 90 |
