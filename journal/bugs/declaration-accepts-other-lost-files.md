# JR3, JB8: `declare-destroyed` hid lost files that envelopes still list

**Found by** a reviewer of the operator's confirmations, a model, by reading. Another model reproduced it on processes. An independent tester of backups, a model, found it as JB8, with the files of missing bundles.

**Symptom.** All copies of an envelope's file are damaged, and the status reports `files_lost`. After the other site is declared destroyed, the finding is gone and the command has printed nothing, while the envelope answers 503.

**Cause.** The declaration accepted every lost file of the site, on the assumption that it had removed the steps that list them.

**Fix.** It accepts only the files that no envelope of the site lists any more, and logs each. The others stay in the status until an upload or `accept-lost-files`.

**Cost.** One search of the references per declaration.

**Test.** `TestDeclarationAcceptsNoLostFileThatAnEnvelopeStillLists`.
