# Files that neither site has

**Problem.** With all six copies of a file lost, the status stayed `in_sync`, and only a log line told of it. If the file was on an owed list, the
sites instead stayed in `catching_up` for ever, which also stops cleanup and `site drain`, unless someone could upload it again.

**Choice.** Each node keeps a table of at most 1,024 losses in the file `lost-files`. The status counts their union as `files_lost`.

| Found by | Effect on the state | Ends when |
| --- | --- | --- |
| A damaged copy, in the scrub or a download | None | The site holds or has collected the file, or an operator accepts the loss |
| The check of a record read | `catching_up` | The same |
| The catch-up | None; the owed list already has one | The same, or 30 s after the last report |

`serafin site accept-lost-files` marks the entries on all nodes. The catch-up then settles such a file, but only after finding it absent at both sites
once more. Otherwise a transient failure could settle a file that had been uploaded again as `single_site`.

Options rejected on paper:

- *Every loss ends `in_sync`.* A damaged copy may be the part of a rejected request, which nothing references. The state would be wrong until an
  operator acted.
- *The table in the site map.* It would be exact across node replacements, but puts a write per damaged file on the group that every repair needs.
  Reads and the owed lists find a forgotten loss again.
- *Counting what the gate misses.* The gate also waits for steps that were never acknowledged.

Owed entries expire because `declare-destroyed` removes their steps, and a report in flight at that moment would stay for ever.

Limit: a loss is known only once the scrub, a request or the catch-up has met it.
