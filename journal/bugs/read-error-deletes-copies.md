# K10: a transient read error deleted every copy

**Found by** a model that read the code; reproduced by two independent testers, both models.

**Symptom.** A second of `EIO` on three nodes destroyed all 35 documents that were read.

**Cause.** One failed read removed the index entry and freed the bytes.

**Fix.** Made in `423ab7f`: the copy is [marked and kept](../damaged-copies.md). Errors of `stat` take the same path. An upload that no envelope lists could still
answer 404 while all its copies were marked; see [K11](pin-trusts-index.md).

**Rerun.** `transient-read-errors.py` and `transient-read-error-deletes-file.py` pass.

**Cost.** A pack with a marked copy is not compacted.

**Tests.** `TestTransientReadErrorLosesNothing`.
