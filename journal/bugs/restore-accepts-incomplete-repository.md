# GB19: a restore of a repository without any complete run exited with 0

**Found by** an independent tester of backups, a model.

**Symptom.** The only run had met envelopes that answered 503. The restore ended the state `restoring`, and 5 of 10 envelopes answered 404.

**Cause.** A repository counted as incomplete only if a shard had no cursor, and a shard with unreadable envelopes has one.

**Fix.** See [GB15](export-ignores-incomplete-repository.md). The finder's script passes.

**Rejected on paper.** A problem for each envelope that the last run could not read. The last runs before the loss of both sites usually have some, so nearly every real restore would need the flag that also passes damage. After a complete run they remain notes.

**Tests.** `TestEveryReaderRefusesRepositoryWithoutCompleteRun`.

**Cost.** Such a restore needs `--skip-damaged`.
