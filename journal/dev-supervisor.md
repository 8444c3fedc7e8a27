# Ports and process lifetime in a local cluster

Tests start many clusters at once, kill nodes for seconds, and sometimes kill the supervisor. These choices follow from
kernel behavior and are checked by tests. No alternative was built or measured.

## Ports

A node's port must stay free while the node is down, yet connections to it must be refused.

| Option | Problem |
| --- | --- |
| Listen on port 0, close, pass the number | Another cluster or an outgoing connection can take the port at any later time. |
| Pass a listening socket to the child | The supervisor's copy accepts connections for a dead node, and the server needs code for tests only. |
| Pick ports below the ephemeral range under a lock | They collide with another cluster's explicit `--base-port`. |
| Keep a bound socket that does not listen (chosen) | Two such sockets with `SO_REUSEADDR` can share a port, so an abstract Unix socket per port is the lock between clusters. |

Abstract socket names have the scope of ports, the network namespace, and vanish with their process.

## Children

The kernel sends the parent-death signal when the forking thread exits, not the process, and the Go runtime ends a thread
when a goroutine exits while locked to it. Each child is therefore started and awaited by a goroutine that holds its thread.

After SIGKILL of the supervisor, its children take a moment to release their ports and databases. They inherit the
directory's `flock`, so an immediate restart waits for exactly that.

`pause` polls `waitid` with `WSTOPPED | WNOWAIT`, which reports only once every thread has stopped. The state in
`/proc/PID/stat` is that of the main thread alone.
