# GS8: over the allowance, `POST /v1/files` refused a listed file

**Found by** an independent tester of holds and quotas, a model.

**Symptom.** 403, although `PUT` of the same bytes got 200.

**Cause.** The reference was looked up only if the request named the hash.

**Fix.** The body is hashed while the node spools it, and the verdict replaces its end, before anything is stored.

**Cost.** A refused `POST` now transfers its whole body.

**Tests.** `TestListedFileAndRepeatedUploadAreAcceptedOverTheAllowance`. The finder's script passes.
