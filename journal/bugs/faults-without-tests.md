# T4: faults that no test injects

**Found by** a review of the tests, by a model.

| Gap | Now | Test |
| --- | --- | --- |
| A full disk on real processes | Scenarios | `test/faults/full_disk_test.go` |
| A hung disk | A scenario | `TestNodeWithHungDiskStops` |
| A capped link in random runs | `--overload-link-mbit` | `test/faults/slow_link_test.go` |
| A partition inside a site | A default series of `serafin check`, with seven shapes | `TestPartitionInsideSiteStopsOnlyTheMinority`, `TestOnlyCutsAffectTrafficInsideSite` |
| A power loss | By default, of a node, the witness, a site or the cluster | `TestPowerOffMakesLoneSiteWaitForTheOperator` |
| A destroyed site that is ahead | By default | `TestDestroySiteLosesOnlySingleSiteWrites` |
| A bulk send's key with another body | By default | `TestWorkloadReusesBulkKeys` |

**Partitions.** Only traffic that left a site passed the proxy. With `gateway_inside_site` a node dials its own site through it too, over a link without delay.
A killed node's connections still close inside its site. The checks of availability treat a partitioned node as one that is down; those of safety make no exception.

**Power loss.** It replaces the inode of the anchor file, which a node treats like a new boot id. **It drops no unsynced writes.** That needs a
file system or device of its own, and only unit tests on in-memory file systems and the runs on real machines cover it.
A site loses power or is destroyed only while no other fault is in force, because the manual lets several combinations wait for the operator.

**Mistakes on the way.** `hold bulk` at first also stalled the files inside a site. The audit of one site then waited for envelopes that were lost with
the other site, whose ids it may answer only with 503. It now skips those for which it has already answered 404 in an audit.

**Cost.** The proxy forwards the Raft traffic too. The runs of CI turn the four additions off, so their seeds draw what they drew before.
