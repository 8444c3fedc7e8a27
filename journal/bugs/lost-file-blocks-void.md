# HM4: an open envelope whose lost file was accepted could be neither voided nor purged

**Found by** an independent tester of membership changes, a model.

**Symptom.** After `site accept-lost-files`, a void got 503 `file_unavailable` and the purge 409, so the envelope's names and addresses could never be erased.

**Cause.** Every step verified the envelope's doubtful files, whatever the operator had accepted, and only a terminal envelope can be purged.

**Fix.** `LostFilesError` says whether all its files are accepted. A void that adds no file then goes on without them, also when it waits for the other site. Reads and all other steps still get 503, and the receipt carries no record.

**Rejected.** Purging an open envelope, which needs a new replicated rule. Voiding before the acceptance, when an upload may still save the envelope.

**Test.** `TestOpenEnvelopeWithAnAcceptedLossCanBeVoidedAndPurged` fails without the fix. In the tester's script the void gets `two_site` and the purge 204.

**Cost.** The `two_site` of such a void does not cover the lost file.
