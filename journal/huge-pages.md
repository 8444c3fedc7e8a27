# Huge pages for the heap

**Problem.** A node that runs for 100 µs at a time finds its caches and its TLB cold, and on a virtual machine each TLB miss walks two page tables.
At 2 x 40 nodes, lookups in maps of a few hundred integer keys were 1.3% of the CPU, and page faults 6.6%.

**Choice.** At its start a node allocates 256 MiB, or an eighth of its heap limit, marks them with `MADV_HUGEPAGE` and frees them untouched. The runtime fills the lowest addresses first, so the heap then lives there.
This matters only if `/sys/kernel/mm/transparent_hugepage/enabled` is `madvise`.

CPU time of the site with the variant over that of the other, by the [paired method](loop-timers.md#measurements), one run each:

| Variant | 2 x 3, 4 KiB, 3,000/s | 2 x 3, 400 KB, 400/s | 2 x 40, 3,000/s | Kept |
| --- | --- | --- | --- | --- |
| The heap | 0.946 | 0.953 | 0.871 | Yes |
| The program's text, by `MADV_COLLAPSE` | 1.002 | 0.999 | 0.961 | No |

**Cost.** Up to 256 MiB can stay resident after the heap has shrunk. The first use of a page clears 2 MiB at once, which is slow if the hypervisor must supply them:
4% of the CPU in the first seconds of two new clusters on a busy machine. An [earlier attempt](event-loop.md#what-failed) was removed for such stalls, and because separate runs could not show a gain of 5%.
The p99 in the paired runs at 2 x 3 was 46.0 and 43.5 ms, against 45.9 to 47.5 and 44.1 to 48.6 in their neighbors. A machine with fragmented memory, where a fault can compact it first, was not measured.

Touching the range at the start would avoid the stalls, but 80 local nodes would then take 20 GiB.
