# U4, one part: a site's return stalls signing for 3 to 10 s

**Found by** measurements on 2 x 10 and 2 x 40 machines, see [site-return.md](../site-return.md).

**Not reproduced locally.** One run each of `scripts/measure-outage` from 423ab7f, with 3 nodes per site, 100 actions/s and an outage of 15 s, at a load average of about 400 on 32 cores:

| Fault of site b | Longest wait before | During | At the return | Failed actions |
| --- | --- | --- | --- | --- |
| Killed | 0.17 s | 2.4 s | 0.75 s | 0 |
| Cut from site a and the witness | 0.16 s | 17.2 s | 2.0 s | 0 |

Clients could still reach the cut site. An envelope whose create was in flight there [waits for the heal](../../docs/guarantees.md#waits-that-the-guarantees-allow), which fits the 17.2 s; that was not traced.

Nothing was changed. These runs say nothing about 40 machines per site with 400 KB files, where the last measurement was 4.8 s.
