# PR2: a site that had been isolated adopted the time of a suspended site

**Found by** an independent tester of the fixes of clocks, a model. The [fix of PC1 to PC6](carried-time-is-trusted.md) made it worse.

**How it showed.** Site b was isolated for 100 s. The witness stopped, and site a was suspended for 8 s. After the heal both sites were 8 s behind, and accepted late signatures and an expired token.

**Cause.** A node adopted a newer confirmation that was behind by up to its own possible drift. But a newer confirmation can precede a suspension.
Also, a site let another contest its tokens only within its own drift, which was small at site a.

**Fix.** A node adopts no time that is over 1 s behind its own. The sites then dispute the time, since a slewed site b gives the same readings.
A location contests tokens within the possible drift of either confirmed time.

**Test.** `TestRandomClockFaultDuringAnIsolationHidesNoDeadline` fails without the fix. The earlier random tests had no partitions, so both sites had confirmations of one age.

**Cost.** A site whose clocks ran fast during its isolation stays disputed until it reaches the witness. If the other site lacks the witness too, both answer 503 to purges, and to deadlines and tokens between the two times.
