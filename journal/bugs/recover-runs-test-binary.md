# CI11: `TestRandomFaults` ran the test binary in place of `site recover`

**Found by** a model that ran the fault tests on an overloaded machine.

**Symptom.** `site recover a` did not end in 2 minutes and printed nothing, although both sites reported `in_sync`.

**Cause.** The test, not the server. The injector runs the operator's commands with the running program unless `trial.Options.Executable` is set, and the test did not set it.
A test binary ignores the arguments `site recover a` and runs all its tests. Only a site that waits for 8 s triggers the command, so only slow runs met this.
The saved log agrees: the process died of SIGTERM without output, whereas `serafin` handles that signal, prints its waits and gives up after 30 s without progress.

**Fix.** Both tests that call `trial.RunLocal` set `Executable`. Within a test, a local trial refuses to start without it.

**Cost.** The program now links the package `testing`.

**Test.** `TestLocalTrialInATestRequiresAnExecutable` fails without the fix. `TestRandomFaults` passed once as it is, without needing the command,
and once with a temporary patch that forced it after each node fault: all three commands completed.
