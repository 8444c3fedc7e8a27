# Status reporting and metrics

## Problem

An operator needs the backlog's rate and time left, but 80 idle nodes share one core, so no node may sample in the background.

## Design

Reports and gauges are computed per request. A node remembers the backlog of its last 30 s of reports; a first request
measures twice, 1 s apart. Counting an HTTP request takes 73 to 82 ns and no allocation (`BenchmarkObserveRequest`, two runs
on an overloaded shared machine).

## The rate

The first version divided the fall of the owed list by the time. In a catch-up of 4,000 files of 16 KiB over an 8 Mbit/s link,
the page showed no estimate for about 20 s, and then 24 files/s and "about 2 min". By then the site had stored 1,185 files,
54 per second, of which 512 had left the owed list: a shard settles owed files a page at a time.

The rate now comes from the difference between the two sites' counts of stored files. It moves with each file, and live uploads
add to both counts. The fall of the owed list remains the fallback for files that the site already had. The time left still
counts fetched but unsettled files. In a later run with 2,000 such files, the first estimate came after about 5 s. The estimates
were 18 to 33 s throughout, and too short at first: the real rate fell from about 55 to 33 files/s, and 128 files were left after 50 s.

## Failures found by rehearsing the runbook

- With shard 0 halted, `serafin status` stopped three nodes, one after another. The shard's summary had only zero fields, an
  embedded pointer came back from JSON as nil, and the command repeated its request at the next node. The field is now named,
  and a panic in a diagnostic query fails only that query.
- When a site died behind a cut link, the status showed only a warning, although its open envelopes answered 503. The survivor
  had a grant to proceed alone, but none to take over. That is now the critical finding `no_takeover`.

## Reports that misled

| Report | Cause | Change |
| --- | --- | --- |
| "No progress measured" during a catch-up | Any rise of the owed files discarded the history, and live writes cause rises between two settled pages. | A rise discards a measurement only if neither records nor stored files have progressed. |
| A fenced site advised declaring the other destroyed | The fence blocks the query of the peer. | That advice needs an unfenced site, and no sign of life from the other. |
| Both sites "catching up" without a quorum | The public status has three states, and this one is the remainder. | The operator's report refines it. The public one keeps its contract. |
| Waiting nodes shown as down | The failure detector counts a node as down until its admission. | The report asks such nodes directly, which adds up to 0.5 s while one is silent. A query by the CLI, tried first, did not help the page or `--url`. |
| `/healthz` refused | The startup server stopped at the admission, before the node had fetched keys and time. | It runs until the API takes the port. Starting it without its delay of 1.5 s failed `TestTokenRevocationAndRotation`: it judged tokens before the node had fetched revocations. It now fetches them during the delay. A third server, which verifies no token, answers `/healthz` before the storage opens. All three share one socket. The cost: a starting node answers 503 instead of refusing connections. |
| `SerafinShardsWithoutLeader` after a replacement | The rule sums over scraped nodes, and the new node is no target yet. | It needs a complete scrape; another alert reports an incomplete one. |
| A refresh cleared the selection | The page replaced the whole report. | It replaces only the nodes that differ. |

## Readiness and the status in release 0.3

`/readyz` answers 503 while the site is draining or fenced, the node is [degraded](../docs/runbook.md#degraded-node), is being decommissioned or finds most of its
site down or not admitted, or one of its replicas is [unverified](../docs/recovery.md#restarted-replicas), empty, halted, unconfirmed or being merged.
A draining site answers 200 while the other site has no ready node, or is lost to both this site and the witness.
After a start or a fence `/readyz` also answers 503 for up to about 5 s, until the site has learned which envelopes the other site has taken over. Requests are served meanwhile, but may wait for that.

The command asks the first node that answers. If that node cannot reach the other site, the command also asks that site
directly, so it tells a cut link or a fenced site from a dead one. `--url` asks only the given nodes. The token comes from
`--token`, `--token-file`, `$SERAFIN_OPERATOR_TOKEN` or the cluster file. The exit status is 0 whenever a node answered; a script should
test `.findings` of `--json`.

A node that awaits admission to its site has the state `not_admitted`, with the reason. It serves `/healthz` from its start, and the status and the page after 1.5 s.
It serves no metrics. Until it has fetched the [key changes](../docs/keys.md) that it may have missed, the status also gets 503, which names the nodes to start.
It answers 503 to `/readyz` and to tenants. The findings `node_not_admitted` and `disks_missing` name the nodes
concerned; see [Missing disks](../docs/runbook.md#missing-disks).

The page at `/status` shows the view of the node that serves it, and updates every 2 s. It loads nothing from elsewhere,
and keeps the token only in the tab's memory. While it is paused, or has had no update for 6 s, it greys the figures and says so.
If its node stops answering, it links to the other nodes. It works behind a proxy, also under a path prefix.
A browser must trust `ca.pem`, unless the API has [your own certificate](../docs/deployment.md).
