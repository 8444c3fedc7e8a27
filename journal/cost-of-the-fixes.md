# What the fixes cost in all

`05315de` and `ff7caa7` ran in turn, three times each, on an otherwise idle machine with 32 vCPUs, each with its own generator. Nothing was tuned.

```sh
scripts/measure ./serafin "./serafin dev" 3000 -- --duration 6s --warm-up 3s
scripts/measure-failure ./serafin 30000 kill a
```

| At 3,000 actions/s, in ms | `05315de` | `ff7caa7` |
| --- | --- | --- |
| Action with a file, p50 | 132, 135, 119 | 463, 166, 111 |
| Action with a file, p99 | 337, 283, 437 | 1,786, 347, 368 |
| Read, p50 | 11, 12, 11 | 191, 74, 60 |
| Server CPU per action | 2.62, 2.42, 2.36 | 3.09, 2.99, 3.08 |
| A site is killed: until all shards are taken over | 744, 866, 812 | 1,175, 1,062, 1,107 |
| A site is killed: longest wait | 1,416, 1,267, 1,462 | 1,759, 1,512, 1,411 |

No action failed, and all audits were clean.

The host was short of CPU: in each run the virtual CPUs waited about as long as they ran, or longer. The release's p99 is therefore about eight times its published figure,
and these runs cannot show the cost in p99. They do show about a quarter more CPU, a takeover that is 0.3 s later, and a round trip for each read.
