# Key rotation and token revocation

## Problem

Nodes read their keys once, at start. Rotation and revocation must reach both sites without a restart, also a site that is
down at the time. Two facts constrain the design:

- Every replica signs a seal when it applies a command, with the key that the leader named. A replica without that key stopped its process.
- No consensus group spans both sites, and a revocation is most urgent when something is already broken.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Edit the files on each machine, and reload on a signal | A machine that is down misses the change, and nothing tells the operator. |
| Store keys in each site's map group | Needs a majority at each site and a second write for the other one, so a site that was down still needs a catch-up path. |
| A versioned bundle, highest version wins | Two copies of the operator directory can issue different bundles with one version. An outdated copy can issue a higher version that drops a revocation, or a seal key that seals and logs still name. Guarding against both needs a merge anyway. |
| **A grow-only set of signed changes** | Chosen. The state is a pure function of the set, and merging is a union. It costs unbounded growth, so revocations are capped at 10,000. |

The CA key signs changes. The token key would let whoever stole it block its own retirement, and a new key would need another
trust anchor on every node.

Each node compares digests with one partner per site, every 5 s and after every change of its keys or of liveness. It makes
no such calls while the set is empty. A starting node asks a majority of each site before it opens its API port. That delays
the port by 1.5 s when a site is silent; the node's replicas already work meanwhile.

## Seal keys

The command activates a key only after every member has stored it. That is not enough: a node that is then wiped, or added
with the first configuration, applies commands that name a key it lacks. So a replica now fetches a missing key, and stops only
after 30 s without it.

The cluster test showed by accident that the case is real. In its first run no exchange worked, because the transport's method
number was also used by file cleanup, and the later registration silently won. The wiped node then stopped with "seals with key
..., which this node lacks", and a returned site accepted a revoked token.

## Mistakes

- The first version read the copy in the data directory, applied it, and then read the copy in the configuration directory.
  Applying rewrites both, so an outdated data disk erased the newer copy. Found by reading; both are now read first.
- "Retire all other token keys" from an outdated operator directory would have retired the newest key. Added keys now have a
  sequence number, and only the holder of the newest key may retire.

## Costs

`go test -bench . ./internal/keyring ./internal/auth`, two runs on a 32-core virtual machine that was overloaded by other work
(load average 100 to 420), so these are upper bounds.

| Measurement | Result |
| --- | --- |
| Start with 100 changes (22 kB), including the rewrite of both copies | 28 to 30 ms |
| Start with 10,000 changes (2.25 MB); each signature is verified again | 1.5 to 1.6 s |
| Check of a cached token | 144 to 156 ns |

A change replaces the token cache together with the keys, so a request does no lookup in the revocation list.
