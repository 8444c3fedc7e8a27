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
