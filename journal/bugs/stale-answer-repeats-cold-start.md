# A stale answer repeated a cold start (VT2)

**Symptom.** Site a loses power while in sync, and its machines boot 0.5, 1.0 and 2.2 s later. One shard then answers 503 for good, and the status asks for
`serafin site recover a`. The fault model requires a recovery without an operator. Nothing was lost.

**How it was found.** One of about 1,000 [random schedules](../virtual-time.md), seed 4786. The seed failed again in 2 of 6 runs, with debug logs. A script of the same
faults passed 16 of 16 times, and failed in 4 of 8 runs once the route from a2 to a1 was delayed by 18 to 30 ms.

**Cause.** Node a1 asked the other voters for their logs. Node a3 answered "unverified", resumed in the same millisecond, and elected a leader with a2. The answer of a2 came
66 ms later. With one verified voter among its answers, a1 concluded a cold start and jumped to a new restart epoch. Its term deposed the leader just after the shard was confirmed, and
before its `Resync`. A cold start of a detached shard on rebooted machines is the state of Z13.

**Fix.** A replica that would conclude a cold start although another voter is verified first asks all voters again. Groups of five already had that second round. It is the same as a later
start of the verification, so no safety argument changes. The script then passed 28 of 28 runs, 16 of them in that range of delays.

**Limit.** An answer of the second round can be stale too, if its voter resumes during that round and the other answer is late again. No run has shown that.
Preventing every repeated cold start would need agreement among the voters, which is what they lack at that moment.
