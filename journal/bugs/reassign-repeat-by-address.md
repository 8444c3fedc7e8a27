# N32: `reassign` by address could not be repeated

**Found by** an independent tester of the Go client and the CLI, a model. After a lost response, the repeat with its key failed with "no party has the address".

**Cause.** The address was looked up in the current parties, which the first attempt had changed. Any action by address had this fault after a later reassign.

**Fix.** If a step has the key, the address is looked up in the parties as they were before that step. Another address with the same key is still refused.

**Test.** `TestCommandsInScripts/RepeatByAddress` fails on `05315de`. **Rerun.** `reassign_repeat_fails.py` passes. **Cost.** None.
