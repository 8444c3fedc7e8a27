# PP8, PP9, PP10: the feed's text, HAProxy's buffer, and `--dir`

**Found by** an independent tester of the clients, a model.

| Id | Symptom and cause | Fix | Test, which fails without it |
| --- | --- | --- | --- |
| PP8 | The text output of `serafin feed` omitted `duplicate_of`. | The line ends with `duplicate of ID`. | `TestFeedTextNamesTheDuplicate` |
| PP9 | With HAProxy's default buffer of 16 KiB, the example configuration answered 400 to a cursor that the manual allows. | `tune.bufsize 32768`, which suffices for 256 shards. With more, a long cursor goes into a `POST`. | `TestHAProxyPassesTheLongestCursorOfTheDefaultShardCount` |
| PP10 | docs/local-cluster.md said that all operator's commands take `--dir`. | It names `--cluster` for the others. | None |

**Cost.** HAProxy needs twice the memory per active request.
