# Z23: five assumptions about libraries and file systems

All were found by reading. None was reproduced on XFS, on a file system without `O_TMPFILE`, or in a container.

| Assumption | What the source says | Decision |
| --- | --- | --- |
| Pebble's `SyncTo` only starts writeback | It calls `fdatasync` on every file system but ext2 to ext4, and a large upload called it twice per slice. | Fixed: one `sync_file_range`, which also waits. A file system that ignores the call loses only the smoothing. |
| Every file system has `O_TMPFILE` | Without it each probe failed at once, which counted as a responsive disk. | Fixed: the probe creates a file and unlinks it. |
| Idle cores of the machine are usable | Under a cgroup's quota they are not, so the throttle never slowed down, and its floor counted all cores. | Fixed: the runtime's default `GOMAXPROCS` gives the quota, and the process's own CPU time is measured against it. Reading `cpu.max` would need code for both cgroup versions. An explicit `GOMAXPROCS` hides the quota. |
| HTTP/2's connection window may exceed 4 MiB | The documentation says it may not; the code accepts up to 2 GiB. | Kept. 250 streams within 4 MiB would get 16 KiB per round trip each, and a shared window lets unread bodies block other uploads. `TestUnreadHTTP2BodiesBlockNoOtherUpload` fails if a Go release enforces the limit. |
| Pebble's scheduler without a ticker may be used | Its constructor is named `...ForTest`. It is the default scheduler without the goroutine that wakes every 100 ms. | Kept. The module's version is pinned, and a scheduler of our own would repeat its logic. |
