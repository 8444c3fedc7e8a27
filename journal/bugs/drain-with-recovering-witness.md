# OT6: a drain waits without a reason while the witness is recovering

**Found by** an independent tester of the operator's procedures, a model.

**How it showed.** Site a had no route to the witness, which restarted. `site drain a` neither succeeded nor failed.

**Cause.** A recovering witness keeps the state at `catching_up`. `canTakeOver` tested for it, but `findTakeoverObstacle` did not, so the drain's timeout never started.

**Fix.** It is an obstacle, whose text names `witness confirm-disk`.

**Test.** A case of `findTakeoverObstacle` in `internal/coordinator/fence_rules_test.go`. In the tester's script the drain exits 1 after 15 s.

**Cost.** None.
