# A strict repeat at the other site

**Problem.** With `Serafin-Tried-Other-Site: true`, a takeover frees the key. But a site that is cut off must accept creates, so the first site may have the envelope
too (AV3, TN3, TR2). No rule gives both one envelope and an answer during the outage.

| Option | Result |
| --- | --- |
| Always wait for the first site | Each create in flight at a site's failure would fail for the whole outage. |
| `RestrictToSite`, the earlier advice | No duplicate, but all creates fail during the outage, not only those in flight. |
| The value `strict` | Chosen. The caller decides, and only creates with an unknown outcome wait. |

**Rule.** One flag of the operation skips the case of `resolveKeyInDoubt` that trusts a takeover. The site then records a denial, as it does before a takeover, so later
repeats without the header wait too. A leader of `04f48ff` would ignore the flag, so a node answers 503 until cluster version 5.

**Limits.** The Go client remembers an unknown attempt only in memory. A program that restarts needs `StrictAlways`. `--strict-repeat` uses that mode, because a command is repeated by a new process; a first version that covered only the attempts of one run would have missed its main use.

**Tests.** `TestStrictRepeatAfterATakeoverMakesOneEnvelope` runs the schedule of AV3 in the simulation. `TestStrictRepeatWaitsForAnIsolatedSite` loses the responses of an isolated site to a create and a bulk send.

## What a client sees in release 0.3

### Idempotency

After a 503 or a lost connection, a write may or may not have taken effect. Repeat it with the same `Idempotency-Key`, at
either site: the answer is the first receipt, in which only `durability` can differ: it is `single_site` while the other site is
unreachable, since that site may have lost its disks. Keys do not expire, and a rejection does
not use one up.

| Request | Scope of the key |
| --- | --- |
| Create, bulk send | the tenant; both kinds share the same keys |
| Action | the envelope |

The same key with another request is 422. Requests are compared after parsing, so these make no difference: spacing, member
order, escapes, the letter case of hashes, multipart or not, and a default that is written out. Array order does.

A 503 with `"not_applied": true` means that the answering site has not applied the attempt, and never will.

A bulk send that fails after its first line still has status 200, and each remaining row gets an `error` line. Repeat the
request, with the same body, to finish those rows.

### Repeating a create at the other site

While the sites reach each other, one key makes one envelope, even if both get it at once. A site that is cut off accepts
any key that it does not know, so a repeat must say more. The Go client and the commands send these headers:

| Header | When | Effect |
| --- | --- | --- |
| `Serafin-Tried-Other-Site: true` | An attempt at the other site has an unknown outcome. | 503 `key_in_doubt` until that site answers, is taken over or is declared destroyed. A takeover does not count once that site has returned, or if the site that took over had itself just restarted. |
| `Serafin-Tried-Other-Site: strict` | In place of `true`, if a second envelope is worse than a wait. The Go client sends it with `StrictRepeats`, and the commands with `--strict-repeat`. | 503 `key_in_doubt` until that site answers or is declared destroyed, also after a takeover. Before [cluster version](../docs/upgrade.md#cluster-version) 5 the request is always refused. |
| `Serafin-Rows: 0-9,12` | In every attempt of a bulk send, for the rows without a result, in ascending order | Only these rows are created and answered. If the site loses the other meanwhile, the rows that it has not started get 503, since it may have lost the client too. |

A site also treats a key like that without the header if it has seen the header before, has told the other site that the key is
free, or holds a row 0 of the bulk send that is from the other site or purged.

Row 0 binds the key to the body, so `Serafin-Rows` may omit it only once it exists. Otherwise the request gets 400. A site that lacks
row 0 and cannot ask the other answers 503 `key_in_doubt`, also after a takeover.

One case makes two envelopes, which the [change feed](../docs/api.md#change-feed) reports: a site accepts a key while it is cut off, and the other
site gets it too, either without the header, or with `true` after it has taken over. A site that has restarted on old disks counts as cut off.

If a site ran alone and then [lost power or was restored](../docs/runbook.md#power-loss), it may have forgotten a key. Until `site recover`, an unknown key gets 503 at the other site
with either value of the header, and at that site with `strict`.

### Reasons for 503

The member `reason` is for diagnosis, and more values may be added. Retry all of them, preferably at the other site.

| `reason` | Meaning |
| --- | --- |
| `timeout` | The request made [no progress](../docs/api.md#timeouts). |
| `outcome_unknown` | An earlier attempt of the write may still take effect, or an operator's command may have done so in part. |
| `key_in_doubt` | The other site may have [an envelope with this key](../docs/api.md#repeating-a-create-at-the-other-site). Repeat the create there, or here later. |
| `starting`, `no_quorum` | The node or the shard is starting or recovering, or too few of its replicas respond. |
| `home_unreachable` | The site that orders the envelope is unreachable, and was not handed off. |
| `origin_destroyed` | A read names an envelope that this site lacks. The site in its id is declared destroyed, and not yet rebuilt. |
| `peer_unreachable` | The answer needs the other site or the witness. |
| `version_unavailable` | The envelope's version is below `min_version`. |
| `file_unavailable` | A referenced file has not arrived, or is [lost](../docs/runbook.md#lost-file). |
| `forked` | The envelope has [conflicting histories](../docs/runbook.md#fork), and awaits the operator's choice. |
| `restoring` | The cluster is being [restored from a backup](../docs/backup.md#restore), which may hold the envelope, file or idempotency key. |
| `envelope_missing` | The store issued this id to the tenant, but [no disk in use holds the envelope](../docs/runbook.md#lost-steps). |
| `disk_full`, `fenced` | Either site has [full disks](../docs/runbook.md#full-disk), or this site is [fenced](../docs/runbook.md#fenced-site). |
| `internal` | Any other error. |
