# HL4: a step at a disputed time ended retention, or made its envelope due

**Found by** an independent tester of the fixes of clocks, a model. Release 0.3 has it, and the fix of [GL1](outvoted-site-decides-the-time.md) left it.

**Symptom.** Site a, with clocks a day behind, restarted while site b was down. The 5 envelopes that it completed were purged a minute into a retention period of 12 hours.
With clocks a day ahead, the 5 that it created expired at their first signature, 12 hours early.

**Cause.** Only the comparison with a deadline respected a dispute, and not the time that a step stores. Retention counts from the last step, and no step is earlier than its create.

**Fix.**

- From cluster version 6, a step that completes an envelope at a disputed time is preceded by a change of the envelope's policy: its retention has an unknown start, which allows no purge.
  Once the sites are attached and a leader's time is undisputed, it stores that time as the start. Copies join to the earliest start, and backups and merges carry it like a hold. An index row finds the unknown starts.
- A new create waits, and gets 503, if its `expires_at` has passed by the agreed time but not by the lower bound. Later steps already waited in that case.
- In its first 10 s a node repeats a round with an unconfirmed time after 50 ms, so that an ordinary start has almost no disputed steps.

The finder's script gets 409 for all 5 purges, with every signature accepted. So does a variant with the witness down too, whose 409 names a time 12 hours after the return of site b. With `--ahead` the 5 creates are refused, so none expires.

**Tests,** which fail without the fix: `TestRetentionAfterDisputedCompletionStartsWithTheUndisputedTime`, `TestCreateWaitsOnlyIfADisputedTimeIsPastItsExpiry`.
A build that treated every step's time as disputed passed the random fault schedules of holds, imports, erasure and backups once.

| Rejected on paper | Reason |
| --- | --- |
| Refuse the completing step | A site that restarts alone would stop signing. |
| Stamp the step, or count retention, with the upper bound | A site that has started alone has none, and a witness that is years ahead would add those years. |
| Start retention at the first purge request | It could double the period. |

**Cost.** Such an envelope is retained for longer, by the rest of the outage and up to a minute, also if the clocks were right. It has a policy row, two or three log entries and a backup object more.
If it has had a hold, reads of its holds get 503 until the other site has confirmed the change. A site that has started alone refuses a create whose `expires_at` is already past.

**Limits.** The step itself keeps the wrong time. Nothing shows which steps of release 0.3 were backdated, so their retention still counts from the stored time.
