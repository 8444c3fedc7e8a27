# JN4: a read checked a document once per step that listed it

**Found by** an independent tester of budgets and the file channel, a model. Before the fix of [K15](damaged-file-answers.md), reused checks hid it.

**Symptom.** With 100 steps that attested to one document of 64 MiB, a read checked it up to 64 times.

**Cause.** `checkStepFiles` concatenated the files of all steps.

**Fix.** It lists each file once.

**Test.** `TestFileThatSeveralStepsListIsCheckedOnce`. In the tester's script the site reads the document once.
