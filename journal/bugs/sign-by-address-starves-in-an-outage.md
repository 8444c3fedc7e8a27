# HE2: in an outage, `serafin sign` by address uploaded its file without end

**Found by** an independent tester of the fixes of erasure and the clients, a model. The fix of GC13 had caused it.

**Symptom.** While others acted on the envelope, the command had no receipt after 60 s and 29 uploads.

**Cause.** After a `single_site` receipt the file stayed inline, so its transfer again lay between the read and the conditional action.

**Fix.** The file always becomes a reference. The upload names the envelope, and so reaches both sites if the client does.

**Test.** `TestUploadAfterAVersionConflictNamesItsEnvelope`. The finder's script passes, with two uploads.
