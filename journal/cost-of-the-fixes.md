# What the fixes cost in all

`05315de` and `68f901f` ran in turn, three times each, on an otherwise idle machine with 32 vCPUs, each with its own generator. Nothing was tuned.

```sh
scripts/measure ./serafin "./serafin dev" 1000 -- --duration 10s --warm-up 3s
scripts/measure-failure ./serafin 30000 kill a
```

| In ms | `05315de` | `68f901f` |
| --- | --- | --- |
| Action with a file at 1,000 actions/s, p50 | 35.4, 35.3, 35.7 | 37.1, 37.4, 39.3 |
| The same, p99 | 40.1, 39.7, 40.2 | 42.5, 42.9, 46.3 |
| Read, p50 | 1.0, 1.0, 1.1 | 32.6, 32.7, 33.3 |
| Download, p50 | 0.3, 0.3, 0.4 | 1.3, 1.4, 1.7 |
| Server CPU per action | 2.90, 2.85, 2.99 | 4.07, 4.23, 4.90 |
| A site is killed: until all shards are taken over | 862, 849, 764 | 1,064, 1,118, 1,059 |
| A site is killed: longest wait | 1,049, 1,087, 990 | 1,283, 1,415, 1,361 |

No action failed, and all audits were clean. So the fixes cost about 3 ms at p99, 45% more CPU, 0.3 s at a site's death, and a round trip between the sites for each read of an open envelope.

An earlier comparison with `ff7caa7` at 3,000 actions/s ran on a host that was short of CPU. It showed a quarter more CPU, and could not show the p99.
