# PC1, PC2, PC3, PC4, PC6, PJ1, PJ2: one location's wrong clocks became the agreed time

**Found by** an independent tester of holds and clocks, a model. The randomized test of the fix showed PJ1 and PJ2; the tester had read PJ2 as a lead. Release 0.3 has the first five.

| Id | Trigger | Symptom | Cause |
| --- | --- | --- | --- |
| PC1, PC2 | A cold start without the witness, site a a day ahead, one pause of b3 | Envelopes expired and were purged 12 h early. Or site b kept answering 401 and 503. | The unconfirmed time jumped with the clocks that answered. Baselines from both sides of the jump looked like a suspension. |
| PC3 | Site a is slewed by 8%, without the witness | Deadlines passed 7 s early or late. | A slew also changes the steady clocks. Site b adopted their time, which then replaced its wall clocks in the vote. |
| PC4 | Site a is suspended without the witness, while site b's nodes restart | Signatures were accepted 35 s after `expires_at`. | A restarted process has no baseline, and a confirmed time ignored every lead. |
| PC6 | Site a and b3 are a day ahead | Envelopes expired 12 h early. | The first reply of site b counted as that site's vote. |
| PJ1 | A node with a wrong clock pauses during a round | It confirmed a time that was wrong by the pause. | The late replies had bounds as wide as the pause. |
| PJ2 | An unconfirmed site that was contradicted is left alone | A valid token counted as expired. | The round forgot the other location's report. |

**Fix.** A confirmed time has the time of its confirmation, and may since have drifted by a tenth of its age. The rest follows from that bound.

- A wall clock within the bound is a vote, and disputes the time, also for tokens. One outside it was stepped, and its location is outvoted until it shows the time again.
- A confirmed time that is ahead by more than both bounds proves a suspension. It survives restarts, so it needs no baseline.
- A node keeps its own confirmed time unless another has a newer confirmation and is not behind it ([PR2](isolated-site-adopts-suspended-time.md)). A restarted node takes that of its site. That of the other site is only a guess, unless its own site's wall clocks show it.
- A site votes by two of its three selected clocks. A location's dispute lasts until such a majority votes again, or two locations agree.
- No suspension is measured against an unconfirmed time, and a reply that took over 1 s is ignored.

That replaces the median of confirmed times, the second kind of majority, the rule for an outvoted witness, and the spreading of `isAfterSuspension`.

| Rejected on paper | Reason |
| --- | --- |
| `CLOCK_MONOTONIC_RAW` | No daemon corrects its drift, so an isolated site with right clocks would dispute its time after some hours. |
| A restarted site inherits the other's confirmed time | That time may have been suspended or slewed, and both sites would then agree on it. |
| Every disagreeing location contests tokens | A wrong witness and the loss of a site would refuse all requests. |

**Tests.** `fault_schedules_test.go` has PC1 to PC6, and `random_faults_test.go` starts, pauses, restarts, steps, slews and suspensions. All but the test of right clocks fail without the fix, and the random ones passed 3,000 seeds each.
They cover the rounds, not the network. A first version let one clock of a location end its dispute, which seed 1954 showed.

**Cost.** All of it needs a wrong clock and a silent location.

- While one site is slewed, purges and the deadlines between the two times get 503.
- A site that restarts as a whole with wrong clocks stays disputed until it reaches the witness. The other site is too, unless it had outvoted that site.
- A witness that is ahead, and was neither outvoted nor seen to step, disputes the deadlines of envelopes while a site is lost.
- A round that needs the other site waits for two of its replies instead of one.

**Limits.** A site that hears no other location cannot notice its own slew. A witness and a site that are wrong alike are two locations.
After a suspension during which the other site restarted as a whole and the witness was down, the resumed site refuses late actions, but accepts a token that expired meanwhile.
The same readings come from a site that has restarted with a wrong time server, which must not stop the other's requests.
