# Final check

A model that wrote none of the server or the checker compared the promises with the checks, and ran `serafin check` with new seeds
from a clean clone. It changed no check, limit or server code. The machine was shared: load average 14 to 150 on 32 cores.

## Runs

| Commit | Seeds | Runs; with `--enforce-timing` | Minutes | Operations | Faults | Violations | Timing warnings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `f6ef9d1` | 91001 to 91011 | 11; 5 | 18 | 1,247,628 | 581 | 0 | 0 |
| `c54c674` | 91012 to 91015 | 4; 3 | 6 | 649,547 | 191 | 0 | 0 |
| `863159a`, with load shedding | 92001 to 92011, except 92006 and 92009 | 9; 9 | 14.3 | 1,035,270 | 462 | 0 | 0 |
| `863159a`, overloaded | 92003, 92006, 92009 | 3; 0 | 3 | 460,599 | 86 | 0 | 452 |

The first three rows used 200 to 1,000 tasks/s, and 3 or 5 nodes per site. No run is left out.

`taskset -c 0,1 go test ./test/faults -run CatchUp -timeout 8m` passed in its one run, on `f6ef9d1`, in 97 s. The backlog was drained
after 5 to 16 s. Before the pacer changed, two of these tests had not finished after 170 s.

## `serafin check` alone does not reach load shedding

The first attempt was 1,500 tasks/s on 4 cores. It got no 429 in 396,040 operations, probably because the workload has at most 2,000
tasks in flight, about 330 per node, and the shedder's lowest limit is 256. So two runs had `serafin bench`, on 4 other cores, overload
the checker's temporary cluster during the faults. The checker then recorded 2,247 answers of 429, and a separate probe saw the
shedder's message in both runs. No refused request was applied. The generator found no wrong answer in the two of its four runs that
finished; the other two hit their 19 s timeout.

## Open: time limits under overload

| Seed | `no_hang` | `single_site_ends` | Silences among the five printed |
| --- | --- | --- | --- |
| 92003 | 36 | 0 | 4.7 to 5.5 s |
| 92006 | 302 | 0 | 4.3 to 4.7 s |
| 92009 | 113 | 1, for a request sent 2.8 s after a cut ended | 4.3 to 4.8 s |

The cause is not proven, because a run with only warnings keeps no history. The code allows two:

- The 3.8 s timer starts in the handler, so time in the run queue and in socket buffers is not counted. The recorder and the link proxy
  shared the 4 saturated cores. One late request was a purge, which has no file, so something of this kind is involved.
- Staging a file restarts that timer, and the step then has its own 3.4 s. That is progress in the API's sense, but the client sees
  silence, so a small multipart request can break the stricter wording of `no_hang` without any overload.

Seed 92003 at 300 tasks/s on 8 cores, with timing enforced, had no finding. Load shedding needs 1.5 s of congestion and resets on a
stall, so it does not bound waits during a fault.

## Promises and their checks

Each of the four main promises has a check. These have none, or only a weak one:

| Promise | Coverage |
| --- | --- |
| Catch-up of 25 million files (10 TB) and 40 million changes | The scenarios owe 26 MB. The largest measurement has 1 million small files and 1.6 million changes |
| Catch-up does not starve live replication | One scenario's p90, enforced only with `SERAFIN_TEST_TIMING=1`. It was 153 ms, of 300 allowed |
| 3 million homes move at once; about 40 machines per site | Measurements in `real-machines.md` only. The runs above have at most 5 nodes per site |
| A bulk send of 50,000 races cleanup | `test/cleanup` uses 2,000 rows unless given `-rows 50000` |
| The witness never hands off a site that it reaches, or that may be ahead | Scenarios only. `no_unauthorized_handoff` compares with a site's *first* outage, so after a few seconds of a random run it checks only that no step is acknowledged across a full cut |
| `in_sync`, the owed figures and `under_replicated` are true | Scenarios only. The random workload never reads the status during faults |
| An acknowledged write survives a power loss | Not in `serafin check`, because SIGKILL keeps unsynced writes |
| A cut site accepts new envelopes | `creates_accepted` is a timing check, covers only multipart creates, and excuses every 429. Nothing in it forbids shedding without overload |
| A repeat returns the first receipt at any later time | Only over the minutes of a run |

The limits, validation, multipart, status fields, collection of files and `serafin dev` are covered by `test/contract` and
`test/cleanup`, not by the history checks.
