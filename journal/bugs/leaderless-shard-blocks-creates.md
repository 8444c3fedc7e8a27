# PH1: a shard that awaits a disk makes the other site refuse creates

**Found by** a developer, a model, while fixing [U4](false-cold-start.md).

**Symptom.** The witness and a2 are down, and a1 restarts. The shard has no leader at site a, and site b answers 503 to its creates until a2 or the witness returns, or `site recover a`.
In 2 of 18 runs in virtual time, site b accepted them with `single_site` instead.

**Cause.** The restarted replica does not vote without a2, a majority of running observers, or the witness. Site a still answers heartbeats, so site b waits for its confirmation.

**Open.**

| Attempt | Result |
| --- | --- |
| A replica that has awaited disks for 10 s tells the peer's calls so, and the peer detaches as from a halted group | Built. Site b accepted the create, and all envelopes could be signed after each of the three ends of the wait. But the receipt is `single_site` beside a running site with one dead machine, and the history checker reported `single_site_ends`. Undone. |
| Let the replica vote because the peer has compared its counter | On paper. With a missing voter, `isProvenByCounters` needs the witness too, since a1 on an old disk and a2 may have used a grant. The group would stay unconfirmed, which gives `single_site` after 10 s, and it would overwrite entries that only a2 has. |
| Site a fences itself without the witness | On paper. It gives `single_site` too, and stops the shards that have a leader. |

Site a cannot store the create, so the only answers are 503 and `single_site`.

**Test.** `TestCreatesContinueWhileShardOfOtherSiteAwaitsDisks` may fail.
