# TH2: `site recover` did not name the unfinished upgrade

**Found by** an independent tester of recovery, a model.

**How it showed.** During a rolling upgrade from `05315de`, `shard_halted` recommended `site recover`. The command waited on `is comparing its logs`, and gave up.

**Cause.** A shard compares its logs, and ends a halt, only from cluster version 2. The wait described a comparison that could not start.

**Fix.** At version 1 the waits of serving and of halted shards say that the upgrade must be finished. The action of `shard_halted` says so too.

**Test.** `TestRecoveryAtTheInitialVersionNamesTheUpgrade`, on processes. It covers the serving shards.

**Cost.** None. The command still fails at version 1 while the other site runs, since a leader of `05315de` does not tell its peer that it has halted.
