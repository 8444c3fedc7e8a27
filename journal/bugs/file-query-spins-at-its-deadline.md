# NI4: a file query spun at its deadline in virtual time

**Found by** the model that wrote the test of SX1.

**Symptom.** With `slow b 300ms`, a virtual-time test hung: 100 ms of virtual time took over a minute of CPU time.

**Cause.** A query expired only after its deadline, and set its timer to the time that remained. At the deadline that was 0, and a virtual clock does not advance while a timer is due. A real clock does, so no user was affected.

**Fix.** A query expires at its deadline.

**Test.** `TestUploadsToASlowSiteGetNo429ForTheLink` hung without the fix, in its one run.
