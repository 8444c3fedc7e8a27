# Z19: a first start with a read-only configuration reports `steps_lost`

**How it showed.** With every configuration directory mounted read-only, no node was admitted. The log advised `serafin site recover`, as the manual did, and that command reported lost steps for an empty cluster.

**Cause.** A node ignores a bootstrap marker that it cannot delete, so a first start looks like the loss of all disks.

| Option | Result |
| --- | --- |
| Honor the marker unless another process has seen the node run | Rejected. If all data volumes are unmounted, no process has, and an empty cluster would answer 404 for every envelope. |
| Honor it only during `site recover` | Rejected. It would suppress the report of a real loss. |
| Refuse to start with such a marker | Rejected. A node of an existing cluster that returns with an empty disk looks the same locally, and must still join. |
| **Require a writable directory for the first start, and name that cause while no site map exists** | Chosen. No decision changes. |

With seven processes on read-only bind mounts, the log named the marker. After a restart with writable directories and the same data directories, the status was healthy and reported no loss.
`TestWaitForAFirstBootstrapNamesAReadOnlyMarker` covers the message.

**Open.** Only the message and the manual have changed. With read-only directories, a first start and a start of all processes without their data volumes read the same bytes, so no rule can serve only the first.
An expiry of the marker would only shorten the time in which the second gives wrong answers. `TestFirstStartWithAReadOnlyConfigurationBecomesReady` is expected to fail.
