# What the rules of cluster version 5 cost the main job

Stage timing, the throttle of tenants, the detection of slow nodes, the origins of copies and `node.Environment` all touch the path of a request. The question was whether they add up to a visible cost.

One idle machine with 32 cores ran 2 x 3 nodes, alternately `04f48ff` and `c3de207`, under the generator of the latter. Each cell has three runs, in ms at the worse site. No action failed.

```sh
scripts/measure GENERATOR "./serafin dev" 300 -- --duration 12s --warm-up 6s --workload random
scripts/measure GENERATOR "./serafin dev" 3000 -- --duration 10s
```

| | `04f48ff` | `c3de207` |
| --- | --- | --- |
| 400 KB at 300/s: p99 of an action with a file | 64.8, 45.2, 45.1 | 48.9, 45.5, 45.7 |
| CPU per action | 17.5, 12.2, 12.8 | 12.9, 12.2, 12.5 |
| 4 KiB at 3,000/s: p99 of an action with a file | 50.2, 50.3, 50.4 | 51.8, 49.5, 48.8 |
| CPU per action | 2.84, 2.74, 2.75 | 2.78, 2.76, 2.68 |
| p50 of a download of 4 KiB | 1.8, 1.8, 1.7 | 0.4, 0.4, 0.4 |

Actions cost the same. Downloads are faster; the cause was not isolated, and the local cluster's proxy differs between the two commits as well.

400 KB at 600/s was past this machine's disk: `04f48ff` failed 7 to 10% of its actions with a p99 of 1.2 to 1.5 s. So that rate compares overload, and not cost.

## The features for applications

Lists by party, download links, the import and the new steps must not cost the main job more than 3%. `bdb180ea` precedes them, and `28b054c8` has them. Alternating runs on one machine with 32 cores; no action failed.

| | `bdb180ea` | `28b054c8` | Change of the median |
| --- | --- | --- | --- |
| 4 KiB at 3,000/s: p99 | 52.6, 48.7, 46.7, 45.7, 181 | 46.4, 49.1, 46.0, 48.0, 178 | -1% |
| CPU per action | 2.64, 2.68, 2.57, 2.53, 3.08 | 2.57, 2.55, 2.45, 2.59, 3.17 | -2% |
| 400 KB at 400/s: p99 | 48.3, 50.1, 46.1, 46.8, 46.5, 45.3 | 45.5, 47.2, 46.8, 46.6, 47.8, 47.9 | +1% |
| CPU per action | 12.1, 12.7, 11.1, 11.3, 11.7, 11.1 | 12.1, 11.5, 11.1, 11.5, 11.1, 12.0 | -1% |
| 400 KB at 600/s: p99 | 83, 883, 47, 45, 301 | 49, 741, 47, 386, 119 | Not resolved |
| CPU per action | 15.0, 9.5, 9.4, 9.3, 14.4 | 10.1, 9.6, 9.2, 12.9, 13.1 | Not resolved |

The series at 600/s came first. The host withheld CPU time in its last three runs, and in the last pair at 4 KiB. The second pair stalled with an idle host, probably on the disk, so the repeat used 400/s.
