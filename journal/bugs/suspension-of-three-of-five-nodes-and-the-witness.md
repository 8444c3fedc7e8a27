# PU4: a suspension of three of five nodes and the witness backdated steps

**Found by** an independent tester of this round's fixes, a model. It is the rest of [LE2](time-after-suspension.md) and [PO3](suspension-at-both-sites.md).

**How it showed.** In sites of five, a1, a2, a4 and the witness were suspended with their clocks for 12 s. Up to 5 of 8 signatures then got a time that was 12 s early, until the four wall clocks were set.

**Cause.** A round samples three clocks per site. A sample with a3 and a5 confirmed the right time, so `correctTime` discarded the leads and baselines that prove the suspension.
In a later round, the suspended majority and the witness confirmed the early time, and no lead disputed it. A round without the witness, and a restart, also discarded the leads.

**Fix,** also of [PU5](suspension-of-two-nodes-and-the-witness.md). The leads are a proof that lasts while the stopped clocks may confirm a time.

- A node keeps it, and reads all clocks, until most clocks of two locations have kept running or been set.
- Each reply carries it. A restarted node takes it without raising its time, as does a node whose time it contradicts. A late reply or an outside round that brings it starts a comparison.
- If most of all machines, from both sites, show the proven time, they override a site's majority and the witness. A silent machine counts by its lead, if two wall clocks show that time. One site alone still only disputes the time.

**Tests.** `TestSuspensionOfThreeOfFiveNodesAndTheWitnessBackdatesNoStep`, `TestRandomFaultsAfterASuspensionWithTheWitnessBackdateNoStep` and `TestOutsideRoundOfARestartedSiteFindsTheProofOfItsSuspension` fail without the fix. The package passes with 500 seeds.

**Comparison.** The old and the new code ran the same 4,000 random schedules of suspensions, steps, slews, jumps, silent processes and restarts, in sites of three and five.
Of 800 that suspended a site's majority and the witness, 799 ended with backdated steps before, and 85 do now. The schedules did not exclude the limits below. None of them newly expired an envelope early, but [a tester's schedule](drift-of-a-suspension-proof.md) did. These got worse:

| Schedules | Faults | Change |
| --- | --- | --- |
| 36 | The wall and steady clocks of a whole site, or of more machines, jump forward | Steps answer 503 until those clocks are set. Mostly, restarts had ended that by losing the proof. |
| 11 | They jump at a whole site and at one more node | Steps take that time, where they answered 503. These are the readings of PU5. |
| 5 | A suspension, a slewed location, and silent or restarted processes | Steps answer 503 until the clocks are set. |
| 1 | Six of eleven machines are suspended, at both sites, and restarts follow | Steps were backdated for longer. |

**Cost.** The table's rows, and [QJ1 to QJ5](drift-of-a-suspension-proof.md). While a proof lasts, each round reads all clocks, and a reply grows by 16 bytes per lead.
If a site dies after its clocks have jumped, the dispute ends only when it returns or all nodes of the other site are stopped at once.

**Limits.** The proof is in memory, so it is lost once no node with a confirmed time runs. In a site of over three nodes that has restarted as a whole, the first samples can miss every node that has it.
`TestRestartedSiteOfFiveFindsTheProofOfItsSuspensionWithoutAComparison` shows that, and is marked with LE2.
A suspension of most machines, at both sites, is not corrected.

**Tried, and failed.** The two changes in [PU5](suspension-of-two-nodes-and-the-witness.md). Also, a node at first kept its leads while its own wall clock was behind.
Restarted neighbors took those, and a later slew of their site turned them into a dispute.
