# AV2: a remark in a header turned a field into metadata

**Found by** an independent tester of the Go client and the CLI, a model, on `58715a1`.

**How it showed.** Beside `Agent::Email`, the column `Agent Role (optional)` became metadata, so a `cc` had to sign. `Expires At (UTC)` gave envelopes that never expire, and `External ID (optional)` set no id. The command exited 0.

**Cause.** The fix of [AU5](party-field-becomes-metadata.md) judged each header alone. It knew neither the file's own parties nor the envelope's fields.

**Fix.** The check runs once all columns are known, and covers both. The error names the `--column` option for each meaning. The remark is not simply dropped, because it can change the meaning, as a time zone does.

**Test.** `TestRemarkHidesNoFieldOfANamedPartyOrTheEnvelope`.

**Cost.** Such a file needs one option. The changelog lists that.
