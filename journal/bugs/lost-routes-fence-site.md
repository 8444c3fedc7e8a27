# HS4: one node that lacks two routes fences its healthy site

**Found by** an independent tester of the core, a model. It is the rest of [CI12](isolated-node-fences-site.md).

**How it showed.** With five nodes per site, a1 lost its routes to a2 and a3, or a3 was dead and the route between a1 and a2 was lost. Requests succeeded
for 34 s. Then the site fenced itself until an operator resumed it. One lost route made both sites report `no_leader`, `node_down` and `catching_up`.

**Cause.** A node built the summary of its site from the nodes that it reached itself. A shard that another node led counted as leaderless.

**Fix.** `transport.Relay` calls each node that is down through the nodes that are up, one after another. The same mistake was in the operator's report, in
`explain`, in the count of uncovered file groups, in `accept-lost-files`, and in the fence for space, which took a node behind a lost route for unwritable. All use the relay.

**Not chosen.** Letting the peer refuse its consent would have ended the fence, but not the wrong status.

**Tests.** `TestNodeThatLacksTwoRoutesNeitherFencesNorMisreportsItsSite` ends in mode `fenced` without the fix. It needs a patched build, since the proxy carries no traffic inside a site.
`TestRelayUsesTheNodeThatReachesTheTarget` covers silent and cut relays. The tester's script, on the unchanged program: 336 of 3,335 requests failed before, and
0 of 3,304 and 0 of 3,224 (the two triggers) after. The relay of `explain` and of `accept-lost-files` has no process test.

**Cost.** While a node is dead, each summary makes one more small call per live node. A lost route no longer shows as `node_down`, only in `down_nodes` of the two nodes' `/v1/status`
and as `under_replicated`. The relay needs cluster version 3, so the bug remains during an upgrade.

**Left.** `declare-destroyed` is not relayed, because its calls can take minutes.
