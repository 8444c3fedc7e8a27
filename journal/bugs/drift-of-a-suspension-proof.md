# QJ1 to QJ5, QY1 to QY4: the proof of a suspension drifted with slewed clocks

**Found by** an independent tester of the fix of [PU4](suspension-of-three-of-five-nodes-and-the-witness.md), a model, on processes. That fix caused QJ1 to QJ5 and QY3.
The tester found QY3 by reading. A new random test found QY1, QY2 and QY4, in the simulation only. Their tests also fail before the fix of PU4.

**Cause.** A node carries each lead on its own steady clock. After a forward slew, the lead is no lower bound of the time, and the fix of PU4 spreads it to other nodes.

| Id | State | Faults | Result |
| --- | --- | --- | --- |
| QJ1 | open | a1, a2 and the witness are suspended, site b is lost, and the three clocks slew to the right time. | Steps answer 503, also after a rolling restart. |
| QJ2 | fixed | The same, and a3 is down. | Four silent processes counted as a majority, and steps were dated 7 s ahead of every clock. |
| QJ3 | open | While site b is down, the witness is suspended and site a slews ahead. Site b returns. | Steps answer 503 at both sites until site a's clocks are set. |
| QJ4 | fixed | Without the witness, site a is suspended and slews. Site b has a rolling restart. | Site b dated steps 4 s ahead. |
| QJ5 | fixed | Site a is isolated, a1 is suspended, and the site slews 8 s ahead. The witness fails, the link heals, and site b has a rolling restart. | Envelopes expired 5 s early. |
| QY1 | fixed | Without the witness, three of five nodes of a site are suspended for different times, and the site slews ahead. | The median of the confirming clocks was over 1 s from that site's. The round counted as unconfirmed, so slewed leads raised the time, without a dispute. |
| QY2 | fixed | A site and the witness are suspended, and outvote the other site. The witness fails, and the site slews past the right time. | The right site did not bound the earliest time. Steps mostly answered 503 meanwhile. |
| QY3 | fixed | A node with a lead is decommissioned. | It still counted toward the majority of running machines. |
| QY4 | open | In sites of five, a site slews 6 s ahead. Two suspensions, one with the witness, make most of its wall clocks agree with the witness's. | A node keeps the slewed time, and no location disputes it, so envelopes can expire 6 s early. |

**Fix.** A lead that may have drifted can dispute a time, but raises it only with new evidence.

- A node takes a reported lead beyond its time only as a dispute (QJ4, QJ5). A restarted node still takes a later confirmed time that no drift explains.
- Silent processes count toward the majority only if they are members (QY3), and two wall clocks show the time (QJ2).
- Each round that confirms a time contradicts the leads beyond it (QY1).
- An outvoted location that has measured a suspension still bounds the earliest time (QY2).

**Tests.** They are in `slewed_proof_test.go`, one for each id, and those of the fixed bugs fail without their fix. `TestRandomSlewsCutsAndRollingRestartsAfterSuspensionsExpireNoEnvelopeEarly` combines the faults.
The package passes with 200 seeds, and the tester's scripts of QJ2, QJ4 and QJ5 pass.

**Cost.** If a1, a2 and the witness were suspended and site b is then lost, steps answer 503 until the clocks are set, as before the fix of PU5. The faults of QJ2 now end as QJ1.
While a proof lasts and no time is confirmed, an outvoted location that is behind can delay expiries.

**Open.** QJ1 ends when site b returns, or when all nodes of site a restart at once. In QJ1 and QJ3, the leads have gained what the slew added.
Subtracting the possible drift from them was not tried: it would erase the proof of a suspension after ten times its length, while the stopped clocks can still confirm an early time.
QY4 needs two locations that are wrong by the same amount. By reading, they outvote the right site, and a node whose sample confirms no time takes that verdict from its neighbors.
Its test failed in 30 of 30 runs, and in 2 of 3 before the fix of PU4, at later seeds. The random test met it once in about 2,400 schedules with other seeds.

A further tester, a model, showed the cost above with a link cut, in which site a then refuses creates (QZ6). That is open, because it reaches only one wall clock with the proven time, and trusting one was QJ2.
`TestSiteAppendsStepsInACutAfterASuspensionOfTwoNodesAndTheWitness` is expected to fail. That tester's 18 schedules on processes had no step time that was over 2 s off.

**Suspicions.** By reading, a forward jump of a node's steady clock inflates the leads that it carries, and a decommissioned node's lead can still dispute a time.
An isolated site that slews has no dispute until its first complete round after the link heals, so the random test omits it until then.

**Tried, and failed.** For QY2, the outvoted location at first counted only while the node had a disputed lead. A second suspension of that node ended its dispute, and the random test failed again.
