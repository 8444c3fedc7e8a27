# Z18: a disk without free inodes looks healthy

**Cause.** Every rule for full disks read only the free bytes. A large upload needs a new file, so it failed at such a node, while nothing degraded the node or fenced its site.

**Fix.** The node's file system reports scarce inodes as scarce bytes: 256 inodes stand for the reserve. Degradation, the fence, the pause of compactions, the finding and the alert then apply unchanged.

**Rejected.** A separate state for inodes would have repeated those five rules. Reacting to ENOSPC alone is too late, because Pebble needs new files too.

**Cost.** Under 512 free inodes, the status shows less free space than `df`. The runbook says so.
