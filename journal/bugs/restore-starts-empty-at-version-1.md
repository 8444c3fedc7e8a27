# TK3: the restore of staggered snapshots of `05315de` never ended, and then answered 404

**Found by** an independent tester of recovery and upgrades, a model.

**How it showed.** Site a was restored from snapshots that were 1 s apart, and the destroyed site b held the cluster version at 1. `site declare-destroyed` and `site recover` failed without naming the upgrade.
After site b was rebuilt on two of its three machines, all shards started empty, and 24 of 24 completed envelopes answered 404.

**Cause.** That of [TK2](recover-replaces-replica-at-version-1.md). The two older disks were quarantined at their start, `site recover` quarantined the third, and the seeder ignored the quarantine.

**Fix.** That of TK2. The error of the declaration names the upgrade too, and so does the runbook.

**Tests.** Those of TK2, and `TestDeclarationAtTheInitialVersionNamesTheUpgrade`. The tester's script now gets only 503, also with two new machines at site b.
After the start of the third and `site recover` for each site, both serve 24 of 24.

**Cost.** Such a restore serves only once the version can rise, which needs the machines of the destroyed site.
