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

## Lifecycle in release 0.3

- `cluster.json` appears once every node answers `/readyz` and both sites report `in_sync` with all nodes up.
  A resumed cluster may wait for the operator, so it also gets the file after 15 s without progress, and prints the reason.
- A process that exits before then fails the start, and the error shows the end of its log. One that exits later stays
  down until `fault start`.
- SIGTERM or Ctrl-C stops everything, paused processes included, and removes `cluster.json`. A child that is still
  running after 3 s is killed. If `serafin dev` itself is killed, the kernel kills its children.
- Tokens stay the same across restarts. Ports stay the same unless another program took one between two runs.
- Ports stay reserved while a node is down, so several clusters can share a machine. A directory holds one running cluster.

The supervisor starts the new process, routes it through the proxy and keeps `cluster.json` current. A new node gets
the API port after the highest one in use, or a free one. A removed node's files in `config/`, `data/` and `logs/` stay.
A restart resumes with the same members, which from then on keep their ports whatever `--base-port` is.
