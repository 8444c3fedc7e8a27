# Cold connections to spare partners

## Problem

In [traces](overlapped-steps.md) 2% of the files went to a [spare partner](hedges.md), and those were most of the crossings over 120 ms. The connection was open but had carried nothing, so TCP's windows were small.

## Options

Crossings to spare partners on 2 x 10 machines, 39 to 208 files per run. Cells are the p99 of single runs, in ms.

| | First machines | Second machines |
| --- | --- | --- |
| Before | 222; 288 with Reno | 157 |
| A larger receive buffer, with BBR restarted every 50 ms | 116 | |
| **A larger receive buffer, and one file's length of padding (chosen)** | | 74 to 93 in six runs; 123 in the cold one; 155 in one with steal time |

`SO_RCVLOWAT` enlarges the buffer without privilege, and keeps the kernel's tuning. A node sends the padding after 64 files over 64 KiB, or when its partner is first late.
That costs two files' bytes per node, and again after a reconnection. The two parts were not measured alone, nor at an MTU of 1,500.
An algorithm that repeats slow start after an idle period loses the effect of the padding.
