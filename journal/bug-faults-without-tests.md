# T4: faults that no test injects

**Found by** a review of the tests, by a model.

| Gap | State |
| --- | --- |
| A full disk on real processes | `test/faults/full_disk_test.go` |
| A hung disk | `TestNodeWithHungDiskStops` |
| A partition inside a site | **Missing.** Only traffic that leaves a site passes the proxy. `internal/shardhost/relay_test.go` and the detector's simulation cover it without processes |
| A capped link in random runs | Only with `--overload-link-mbit`. `test/faults/slow_link_test.go` has scenarios |
| Random runs that destroy a site that is ahead | **Missing.** `test/recovery/destroyed_site_test.go` and `TestDeclarationUnblocksEnvelopesOfDestroyedSite` are scenarios |
| Random runs that reuse a bulk send's key for another body | **Missing.** `test/contract/bulk_test.go` does it without faults |

The missing ones need a new fault in the proxy or new rules in the checker, and were not attempted. No test shows the absence of a test.
