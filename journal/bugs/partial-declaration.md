# N10: `declare-destroyed` says "done" when only some shards have carried it out

**Found by** an independent tester of recorded histories, a model. A CI run on a busy machine once got an empty report, which the second cause below or N9 would explain.

**How it showed.** The command reported 46 to 257 of 300 lost steps, and shards of the rebuilt site stayed empty until a second declaration.

**Cause.** Once any shard had completed, each refusing one counted as complete, also if its leader merely lacked a verdict ([U1](declaration-without-verdict.md)).
Shards without a leader were deferred without a word.

**Fix.** A missing verdict is a 503. The coordinator repeats its round for 3 s, and then names the shards without a leader in `pending_shards`. The Go client returns
`ErrDeclarationPending`, and the CLI prints the shards and the next step instead of "has declared".

**Test.** `TestDeclarationReportsOnlyWhatEveryShardHasDone`, which tests new code and so was not run without the fix. The tester's script passes, but that race had also passed once before the fix.

**Cost.** Up to 3 s more while a shard has no leader.

**Rejected.** An error for pending shards in the CLI: some get a leader only through `site recover`, which needs the declaration first.
