# Where the docs promise less than the brief

A review of `05315de` listed 14 such places, W1 to W14. Those with a bug were fixed as far as the table says. The rest stays, for the reason given.
[The list of bugs](bugs.md) has the state and tests of each id. This page comes from reading those entries and the docs; nothing was run for it.

| Id | Fixed | Stays | Reason |
| --- | --- | --- | --- |
| W1 | A stall of 0.6 s gave `single_site` (K14). The checker allowed 30 s of it after a return (T3). | A cut, a fence or a silence of over 1 to 2 s gives `single_site`. | A site cannot tell these from its peer's death, and the brief requires that it goes on signing. The receipt says which durability it has. |
| W2 | A declaration omitted possible losses, and could be made while the site ran. | A destroyed site takes its `single_site` steps with it. | No copy of them exists, and the survivor cannot name what it never saw. It reports possible loss. |
| W3 | Two envelopes from healthy sites, or from the client's failover (K16, K17). | Two envelopes if a site accepts the key in isolation and the other has taken over. | The brief requires new envelopes at both sides of a cut. The feed reports the duplicate. |
| W4 | Reads depend on no clock (K18, U4). | Nothing | |
| W5 | A witness that started during a cut granted nothing (K35). | No handoff from a site that may be ahead, or without the witness. | It could fork a history. |
| W6 | | In a cut, the other site's open envelopes and all purges answer 503. Without the witness, so do a site's own. | A read could be stale, and a purge promises removal at both sites. |
| W7 | Creates in flight at a cut were refused (K29). A file that could not cross blocked its shard (K28). | A create fails while its files cannot cross to a running peer, and requests can fail until the cluster has settled. | A record must not point at a file that its site cannot serve, and a fault takes time to detect. |
| W8 | Creates in flight (K29), and a cut during a catch-up (K35). | A purge in flight (K34) and unknown ids answer 503 for the outage. | The other site may have applied the purge, or issued the id. |
| W9 | A lost file answers 503, and gives no `two_site` signature (K15). | A record with over 1 GiB of files relies on checks of the last minute. | The node cannot read more within the time limit of a request. |
| W10 | Old disks, a restored witness and two lost disks are detected and reported. | Restores that leave no trace (U3). | No process can tell them from a power loss. |
| W11 | The size of a bulk send is bounded (K33). A site with full disks fences itself (K36). | Writes fail if both sites fill. There are no quotas. | No site can store them. Quotas would be a feature. |
| W12 | Random faults cover larger sites, partitions inside a site and power loss (T4). | Time limits can fail on saturated cores (K37, K38). They are unchecked on real machines. | A process that gets no CPU time cannot answer. |
| W13 | | No run has moved 10 TB, and the speed goals were missed. | These are matters of speed, and need more machines. |
| W14 | Two ways in which unreferenced files stayed (K45 in part, OT1). | Cleanup is slower than the peak load, and purged bytes have no deadline. | The first is a matter of speed. A deadline needs a forced compaction, which would be a feature. |
