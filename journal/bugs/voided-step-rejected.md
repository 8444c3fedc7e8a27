# HI1: a signature that got 409 was applied

**Found by** an independent tester of client histories, a model.

**How it showed.** A site restarted and took over while the home was paused. A signature at the home got 409, and later sealed the envelope.

**Cause.** The takeover voided the step, and its request was judged again as if it had never been appended. A doubtful takeover restores such steps.

**Fix.** An action or purge whose step was voided is ambiguous, also for the site that forwarded it. A rejection that a later step could lift becomes 503 `outcome_unknown`.

**Tests.** `TestRequestWhoseStepWasVoidedIsNotRejected` fails without the fix. The tester's script passes.

**Cost.** Such a request needs one repeat to get its 409, also after a takeover that is not doubtful.
