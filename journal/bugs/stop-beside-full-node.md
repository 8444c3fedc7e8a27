# OT2: `safe-to-stop` approves a stop beside a full node

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** a3 was inside its reserve and had missed no file yet. `safe-to-stop a2` succeeded. During the stop, with site b down, 99 of 99 uploads got 503 `disk_full`. With site b up, site a fenced itself.

**Cause.** The rule counted current copies, and not nodes that can store a new one.

**Fix.** A node with space may stop only if each of its file groups keeps two running nodes with space. A full node may still stop, so that its disk can be enlarged.

**Test.** `TestStopMustLeaveAWriteQuorumOfNodesWithSpace` fails without the fix. In the tester's script the command now refuses.

**Cost.** A rolling upgrade waits until a full node of the site has space.

**Left.** Reports do not tell a full node from an exhausted one. So the stop of a full node can be approved beside an exhausted one whose shards have had no write since. Their file groups then lack a write quorum already.
