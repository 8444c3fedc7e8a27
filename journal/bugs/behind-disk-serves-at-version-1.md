# TH1: at cluster version 1, nodes served from disks with the verdict `behind`

**Found by** an independent tester of the recovery code and upgrades, a model.

**Symptom.** One node of site b still ran `05315de`. Site a completed 24 envelopes alone, and its data directories were restored.
Its nodes logged `verdict=behind` and served: 24 of 24 reads went backwards, and all 24 envelopes got a second seal.

**Cause.** At cluster version 1 no replica verifies itself, and the admission ignored the verdict. The second fix of RE2 waited for an answer, but used only its version.

**Fix.** At version 1 the admission waits for the first call to each observer, and refuses a disk that is `behind`. If all other nodes of the site are admitted, the node quarantines its replicas
and rejoins as an empty disk. Otherwise it answers 503 and keeps its replicas until the version rises, which needs no admitted node. The ordinary recovery follows. A verdict that arrives after the admission restarts the node.
`site recover` is no override, because version 1 would then seal twice without a report.

**Cost.** A site with several restored disks can be unavailable until the upgrade is finished. At version 1 a silent observer delays a start by the call timeout of 1 s.

**Limit.** If the anchor files were restored too and no observer answers at the start, the verdict is `unknown`, and the node serves until one answers.
Refusing `unknown` would stop an ordinary upgrade with an old witness while the other site is down. Nodes that run `05315de` have no check. The fix of [TS1](old-copies-vote-at-version-1.md) has since narrowed this limit.

**Tests.** `TestSiteRestoredDuringTheUpgradeSealsNothingTwice`, `TestLateBehindVerdictDuringUpgradeRestartsAndQuarantinesOneNode`.
