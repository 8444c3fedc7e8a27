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
