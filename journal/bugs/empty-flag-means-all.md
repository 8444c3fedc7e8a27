# N26: `list --external-id ""` printed every envelope

**Found by** an independent tester of the Go client and the CLI, a model. Piped into `purge`, an unset variable deleted unrelated envelopes.

**Cause.** An empty value was the flag's zero value, and so meant "absent". The same held for `--site`, `--tenant`, `--url`, `--token`, `--cursor`, `--idempotency-key` and others.

**Fix.** Every command refuses an empty value of any flag.

**Test.** `TestCommandsInScripts/EmptyFlags` fails on `05315de`. **Rerun.** `list_empty_filter.py` passes.

**Cost.** A script that passed an empty value on purpose must omit the flag.
