# A refusal hid an earlier attempt (N23)

**Found by** an independent tester of the Go client and CLI, a model.

**How it showed.** `seal` reported a plain 409, and its first attempt, which had waited in a paused node, then sealed the envelope. `send` reported a plain 401 for an envelope that existed.

**Cause.** The client returned only its last attempt's error.

**Fix.** A write records what each failed attempt may have done, and `WriteError.IsOutcomeUnknown` reports it. The CLI then prints the key.
An attempt without a connection does not count, nor does a 503 with the new member `not_applied`.

**Tests.** `TestRefusalAfterAnUnansweredAttemptHasAnUnknownOutcome`. Each fails without the fix.

**Rerun.** `refused_action_applied.py` and `applied_write_reported_as_401.py` pass.

**Cost.** Some true refusals are reported as unknown.
