# GS18: a multipart request was refused for its own first files

**Found by** an independent tester of holds and quotas, a model.

**Symptom.** A signature with seven files of 6 MiB got 403 at its fifth, and its first four then blocked every signer.

**Cause.** Each part was checked, and reported at once.

**Fix.** A request has one verdict, taken at its first part. Signatures also have the fix of [GS3](purged-files-count-as-unreferenced.md).

**Tests.** `TestMultipartCreateIsNotRefusedForItsOwnFiles`. The finder's script passes.
