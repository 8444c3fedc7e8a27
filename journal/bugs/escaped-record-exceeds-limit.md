# N33: a real export failed `verify`

**Found by** an independent tester of the Go client and the CLI, a model. With 900 views whose metadata was control characters, `record.json` exceeded 256 MiB.

**Cause.** The limit left out JSON escapes, which take up to six bytes for one.

**Fix.** The limit is six times as large. A larger entry is refused by its declared size, before it is read.

**Test.** `TestRecordWithManyEscapesVerifies` fails without the fix. **Rerun.** `export_exceeds_verify_limit.py` passes.

**Cost.** A crafted export can make `verify` hold two copies of 1.5 GiB. A record of the largest possible size was not run.
