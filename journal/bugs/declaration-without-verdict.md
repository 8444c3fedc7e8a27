# U1: `declare-destroyed` is refused for a site that is gone

**Found by** CI, in `TestLastSiteRecoversAfterTheOtherIsDestroyed/rollback/declaration_first`.

**How it showed.** The command got 409 "site b still answers", although b was wiped and stopped.

**Cause.** A process that has never reached the other site casts no vote on it for 5 s. A shard took the missing verdict for a live peer. The test's command
usually arrived just after those 5 s, and on an idle machine just before.

**Fix.** A shard that has not heard its peer answers 503. So does the coordinator for every refusal, if neither it nor the witness hears that site. The client
repeats a 503. A 409 now needs an answer from the site.

**Tests.** `TestDeclarationRightAfterARestartSucceeds` got that 409 in 3 of 3 runs on 6375e6b, and passed ten times with the fix.
`TestDeclarationReportsOnlyWhatEveryShardHasDone` covers the rule. The test that CI failed is unchanged.

**Cost.** The command waits for the verdict, about 5 s after a restart.
