# A drain reported a safe stop without a witness

N6. Found by independent testers of records and of the operator's tools, both models.

**Symptom.** With the witness down, `site drain` said "safe to stop". After the stop every open envelope answered 503.

**Cause.** The command never asked whether the other site could take over.

**Fix.** The status of a draining site has `takeover_obstacle` unless a majority of the other site's members answer and that site reaches the witness.
The command prints it, and fails after 15 s. A first version waited without end, on which one script timed out.

**Test.** `TestSiteDrainWaitsForEveryCondition` fails without the fix.

**Rerun.** Both scripts pass.

**Cost.** No drain completes without the witness.
