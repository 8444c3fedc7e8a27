# What the fixes cost in all

`05315de` and `54fb62e` ran in turn, three times each, on an otherwise idle machine with 32 vCPUs, each with its own generator. Nothing was tuned.

```sh
scripts/measure ./serafin "./serafin dev" 1000 -- --duration 10s --warm-up 3s
scripts/measure-failure ./serafin 30000 kill a
```

| In ms | `05315de` | `54fb62e` |
| --- | --- | --- |
| Action with a file at 1,000 actions/s, p50 | 36.5, 36.2, 35.6 | 38.8, 38.2, 37.7 |
| The same, p99 | 42.1, 42.1, 40.0 | 45.6, 44.1, 44.0 |
| Read, p50 | 1.3, 1.2, 1.1 | 33.2, 33.0, 32.8 |
| Download, p50 | 0.4, 0.4, 0.3 | 1.6, 1.5, 1.4 |
| Server CPU per action | 3.32, 3.20, 3.00 | 4.68, 4.42, 4.36 |
| A site is killed: until all shards are taken over | 788, 822, 845 | 1,092, 1,144, 1,126 |
| A site is killed: longest wait | 1,022, 991, 1,045 | 1,312, 1,406, 1,421 |

No action failed, and all audits were clean. So the fixes cost about 3 ms at p99, 40% more CPU, 0.3 to 0.4 s at a site's death, and a round trip between the sites for each read of an open envelope.

The same comparison with `68f901f` gave 3 ms, 45% and 0.3 s. An earlier comparison with `ff7caa7` at 3,000 actions/s ran on a host that was short of CPU. It showed a quarter more CPU, and could not show the p99.
