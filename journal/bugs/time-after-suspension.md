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
the dispute lasts until it returns or the other site's nodes are all stopped at once. A wrong time server moves no steady clock, and still changes nothing.

## The outside round

An earlier argument said that the rest needs an outside reply before each request, and so a second round trip. Such a round had passed the tests, and was dropped: without the witness and at a load average
of 400 to 600, the median action took 221 and 376 ms instead of 132 and 78. A model that did not write the argument checked it. It holds for the *time of a step*, which is hashed before the step leaves the site.
It does not hold for an *answer*, which can wait for a round that runs beside the request.

**Fix.** From cluster version 6, each request starts an [outside round](../../docs/architecture.md#freshness-rounds). It calls two nodes of the other site, and the witness too after 250 ms, or alone if that site is gone.
So a witness that was suspended too does not end it. A reply whose time is ahead starts a comparison of all clocks, and the token is judged again.

- A write carries the expiry of its token to the leader, which appends no step from that time on. That stops a write that a resumed site forwards, and one that it appends again after a takeover.
- At first an attached leader that reached the witness appended at once, in the belief that the peer takes over during any long pause, which voids the step. Only the other leaders waited for a round.

**Tests.** `TestSiteThatResumesWithoutTheWitnessBackdatesNoStep`, `TestResumedSiteRefusesATokenThatExpiredLateInALongSuspension` and `TestResumedSiteAppliesNoWriteOfATokenThatExpiredDuringItsSuspension`.
The first waits until site a has noticed the loss of the witness. The files `outside_round_test.go` and `freshness/outside_test.go` have the rules.

**Cost.** Two calls cross the link per round, and a node starts at most 250 rounds per second. One more round trip is taken by:

- a step while a site is detached or the witness is out of reach: the longest of 100 views during a catch-up took 67 ms instead of under 50;
- a purge, hold, import, bulk send, request for a link, or operator's command, once per request;
- a default read of a terminal envelope, and a rejection that needed no probe;
- a download through a link, and any other read whose token expires within 8 days.

While the other site is gone, that round trip goes to the witness, however slow it is, up to 2 s (JP6, found by an independent tester, a model). With 150 ms each way, the median action took 346 ms instead of 10.
Skipping a slow witness would let a resumed site that must first reconnect backdate its steps, so that was not done. Reads that do not wait start at most 10 rounds per second, because theirs had filled a witness's link of 1 Mbit/s.

Those requests wait for 250 ms more until a lost site is found gone, and for the verdict when their site becomes isolated. The CPU time was not measured.

**What failed.** The first version made every read wait. A download then took 31 ms instead of about 1, session reads lost their purpose, and a flood got its 429 only after the round.
So local reads wait only near their token's expiry, and the wait follows admission.

## A suspension without a takeover (PC5)

**Found by** an independent tester of custody, a model, on processes.

**How it showed.** Two of five machines of a site were suspended for 20 s. 2 and 3 of 48 signatures got the time of the suspension's start, and their envelopes were purged 4 s into a retention of 20 s.
While site b had no route to the witness, a suspension of site a backdated 12 of 12 signatures.

**Cause.** No takeover follows if only a shard's majority is suspended, if the peer cannot reach the witness, if the witness has just failed, or if the pause ends before the verdict.

**Fix.** No leader relies on a takeover: it appends a step only after an outside round. A forwarded request carries the agreed time of its sender, and needs no round unless that time is over 1 s ahead or the envelope has `expires_at`. Both of the finder's scripts pass.

**Tests.** `TestStepWaitsForAnOutsideRoundUnlessThePeerHasSentTheTime` has the rule; the test that it replaces required the old code to append at once.
`TestSiteThatIsSuspendedAsTheWitnessFailsBackdatesNoStep` is no longer allowed to fail, but it depends on timing, and also passed 11 of 11 runs without the fix.

**Cost.** A create, and an action at its envelope's home, take two round trips between the sites instead of one. So promise A11 holds only for an action that arrives at the other site.
At 200 actions/s and a round trip of 30 ms, on 2 x 3 nodes that shared four cores of a busy machine, the median create took 69 to 72 ms in two runs, against 36 ms in one run before. That of creates, views and signatures together took 66 to 69 ms against 36 ms.
A third run, at a load average of several hundred, had medians near 300 ms. Peak throughput was not measured.

| Rejected on paper | Reason |
| --- | --- |
| A round beside the step's confirmation | The step's time is hashed before it is shipped, and the peer makes it final before the home has the round's reply. |
| The peer refuses a step whose time is old | It cannot tell that from a slow link, and only a takeover removes a shipped step. |
| The home voids its own shipped steps | The peer would have to hold each old step until the home vouches for it, also across restarts and old disks. That is a new rule of the protocol, which was not modeled. It is the only known way back to one round trip. |

## What remains

| Case | Twin with the same memory and messages | What a fix costs |
| --- | --- | --- |
| An upload with an expired token is stored before its round ends. It gets 503, and cleanup deletes it. | The site was never paused | A second round trip for every upload |
| A download or session read accepts a token that expired during a pause of over 8 days, until the first round ends. | The same | A round trip for every download |
| No reachable process kept running | An isolated site that was never paused | It would refuse creates. |
| A majority of one site stopped, with the outside process that answers first ([PO3](suspension-at-both-sites.md)) | Nothing was paused | A quorum of the other site in every round |
| Most clocks stopped, at both sites | The clocks of the few other machines jumped | A minority of machines could stop both sites. |

`TestIsolatedSiteBackdatesNoStepAfterASuspension` shows the third case, and is expected to fail.
