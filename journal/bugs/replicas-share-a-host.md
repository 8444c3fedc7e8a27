# Z1: replicas shared a host

**Found by** a model that reviewed `04f48ff`. With site a listed as h1 h2 h3 h1 h2 h3 h1 h2 h3 and no `rack`, the status was healthy, and
killing h1 left 11 of 32 shards without a leader.

**Cause.** Placement knew only racks, and a node without one was a rack of its own.

**Fix.** `placement.Topology` has two levels, rack and host. The host is that of the peer address, which the site map already stores.
So no format changes, and the planner that separates replicas by rack repairs existing clusters.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How is a host represented? | As a second level | The host as the default rack is three lines, but fails in a site with one or two named racks. |
| Which level counts first? | The rack. For three replicas both orders give the same result. | The host first puts three of five replicas in a rack with many hosts. |
| How does a file's write quorum span hosts? | A group's list has one node per host, so any two do. A site with three hosts loses its substitutes, like one with three nodes. | Counting hosts in each write, pin, lookup and repair keeps the substitutes, but changes every quorum rule of the file store. |
| One of three hosts is down for `replace_after`. | Its replicas stay. Only a decommission gives a host a majority. | Re-creating them lets one host acknowledge a write alone, and copies the data twice. |
| Does it wait for cluster version 5? | No. Only the map's leader plans, and every release accepts any placement. A leader of `04f48ff` can add substitutes back until it is upgraded. | With a guard, a new cluster would add substitutes before its version rises, and then remove them. |
| Is an address at both sites one host? | Only if one site dials both nodes by it | Comparing HOST alone refuses two private networks with equal addresses, which `remote-host` supports. |
| Is a loopback address a host? | Yes, unless the whole site has the same one | If it never is, only network namespaces can test the rule. |

The check of hosts applies only to new nodes. At start it would stop existing clusters, and on all members it would prevent their repair.

**Limits.** A move that is redirected from full nodes, and the re-creation of a lost shard, can still use a host twice. The status reports
it, and the planner undoes it. The status does not report an existing host that runs the witness, or that has half of a site's nodes.

**Tests.** `TestUpgradeSeparatesReplicasThatShareAHost` starts `04f48ff` with six nodes on three hosts, upgrades them, waits for the finding and
its end, kills a host, and signs. A property test covers new and rebalanced layouts.

## IC3: two dead nodes of three hosts stopped both sites

**Found by** an [independent tester](../independent-check-of-version-5.md), a model. Site a had nine nodes on three hosts, and a1 and a4 were killed.

| Program | Creates that failed at site a, and at site b, of 48 each | Status |
| --- | --- | --- |
| `04f48ff` | 16 and 13 | `no_leader`, for which a site fences itself |
| With the fix above and five replicas | 12 and 36. After 40 s, 24 of 24 at site b | Only `node_down` and `under_replicated` |

**Cause.** The shards kept their quorums, so the site did not fence itself. But 342 file groups had one node and no substitute, and each shard's
log stopped at its first file of such a group. `replace_after` does not end that: a group switches without a write quorum only after a decommission or the grace period.
The first run of the test recovered unaided for that reason, because scenarios have a grace period of 3 s.

**Fix.** A file group without a write quorum fences its site as lost leaders do, and the status reports `files_unwritable`. A node that is being decommissioned does
not count, because its groups switch only while the sites replicate. So that command ends the fence, and writes can stall again until the node has been down for `replace_after` and its groups have switched.

**Rejected.** With substitutes on the replicas' hosts, the loss of one host would take two nodes of a list, and every write would have to count hosts.

**The stall of 30 s before the fence remains.** The fault model counts machines, and this site has three, two of them with a fault. Two further designs were rejected on paper:

| Option | Why not |
| --- | --- |
| The site map adds a substitute on a dead node's host | Two nodes of the old list must first refuse its searches, or a stale search could report a stored file as absent. Only one is alive. |
| Fence sooner | It buys the time with `single_site` answers. |

Only lists of five with quorums by host would end the stall. The proofs of absence, of deletion and of a completed move all assume that any two nodes are a quorum, so the models would have to come first.
