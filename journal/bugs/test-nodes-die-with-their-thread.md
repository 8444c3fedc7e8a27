# CI26: a test's nodes were killed with the thread that forked them

`TestUpgradeSeparatesReplicasThatShareAHost` failed in one of two full runs: no node of site a accepted a connection. It kept no logs.

The first guess was a crash of `04f48ff` beside the new program. But 32 of 32 runs of the test alone passed, and the command reports a refused connection only if no node has answered.

The test starts its nodes with `Pdeathsig`, which the kernel sends when the forking *thread* exits. The local clusters of other tests in the same binary lock a thread for each
process and end it with that process, so they sometimes took and ended those threads. The test now locks its own thread. Its assertions are unchanged, and a failure prints the nodes' logs.

| With one thread of the test binary ending every 100 ms | Passed |
| --- | --- |
| Before | 0 of 2, with refused connections |
| After | 10 of 10 |

The contract tests and the virtual-time tests use `Pdeathsig` too, but run no local cluster inside their own process.
