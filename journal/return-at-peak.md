# A site's return at peak (SR1)

**None of these changes is in the product.** The build called *candidate* below was not tested beyond these runs, and gave one `single_site` answer whose cause is unknown. SR1 stays open.

## Questions for separate machines

Virtual time has no cost of CPU, no real TCP and equal machines. Two sites of ten are the set-up in which SR1 appeared.

1. Is SR1 a regression since `04f48ff`, and do the changes below remove it?
2. Where does a request wait that takes over 0.6 s without a fault, and that no node logs?

## Cause

A `two_site` receipt needs all of an envelope's files at the returning site. With 1.5 s between steps, every open envelope needs them within 1.5 s of the return: about twice the live rate of files, on top of it.
In virtual time, with 2 x 6 nodes capped at 1,000 Mbit/s and 450 actions/s of 400 KB, the spare capacity allows a longest wait of about 1 s. The rest is repeated work: files that cross twice,
repair and hedges of copies that are only queued, and retries 1 to 2 s after a 429.

## Options

Longest wait in s after a cut of 6 s, in that set-up. Each figure is one run, and equal builds differ by up to 2.2 s, so no single gain is established.

| Build | Wait |
| --- | --- |
| Before | 6.2 |
| A: a replica pushes the file, to a partner that stores it too | 5.2 |
| B: the backlog's bytes start at their floor, and yield to any delay of live calls | 5.3 |
| A and B | 4.2 |
| Also C: the gate checks its budget of fetches again when a wait ends | 3.4, 3.7 |
| Also two copies of a pushed file; with the third 3 s later (both dropped, since they only move the cost) | 3.1; 3.9 |
| *Candidate*: A, C, the start of B, and D: no early check of owed files for a forwarded signature, which fetched what the home pushed | 3.3, 5.5 |
| Candidate, with half the push window | 3.3 |
| Candidate, without the link's limit on pushes; also without repair; or with three times the window | 2.9; 2.7; 3.4 |
| At 1,500 Mbit/s: before; candidate | 1.9; 1.3, 1.5 |

**Wrong guess:** the larger push window. Its size makes no measurable difference.

## Separate machines

2 x 10 machines of 4 cores, 750 actions/s, a cut of 15 s. One run each, in this order. The healthy latency fell with the order too, which favors the later rows. No action failed, and no answer was wrong.

| Build | Longest wait, s | Nodes with 429 | p99 of a second in ms: healthy | From 5 s after the return |
| --- | --- | --- | --- | --- |
| Candidate, as the first run on new machines | 7.5 | 20 | 208 to 266 | 203 to 3,342 |
| `04f48ff` | 3.1 | 13 | 140 to 184 | 193 to 250 |
| Before | 2.6 | 0 | 111 to 118 | 143 to 213 |
| Candidate | 1.9 | 0 | 103 to 113 | 130 to 202 |
| Candidate, and bytes yield to any delay at the floor (not adopted: its cost for the catch-up is unmeasured) | 1.7 | 0 | 110 to 147 | 132 to 313 |

The latencies of the repeats were lost. Their logs show 429 on 15 nodes for `04f48ff`, and on none for the last three builds. So these runs show no regression, and the goal of 0.5 s is missed.
One action of the candidate build that was due after the return was answered `single_site`; its cause is unknown. The use of the spare link was not measured.

The wait of 1.1 s did not appear under steady load. The log of slow requests excludes the stage `body` and has one line per second, so a missing line does not exclude a wait in a node.
