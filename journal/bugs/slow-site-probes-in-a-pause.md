# NI6: a uniformly slow site probed its nodes in every pause of the load

**Found by** the test suite.

**Symptom.** `TestUniformlySlowSiteSendsFewFurtherMessages` counted 3,525 echoes, above its limit of 2,800. Twelve further runs had 1,172 to 2,777, against 0 to 1,823 in release 0.3.

**Cause.** An observer skips its probes if its own recent calls are as slow as the suspect's, and it forgot calls after 1 s. The [freshness round](../freshness-rounds.md) made the test's load last longer,
which moved the nodes' examinations, one every 3 s, into its pauses.

**Fix.** Calls count for 3 s. The test is unchanged, and 24 runs had 452 to 1,836 echoes.

**Cost.** After a slowdown of the whole site has ended, a node that stays slow can be excused for up to 2 s longer.
