# N57: one switch port that drops large frames fails requests

**Found by** an independent tester of the environment, a model.

**How it showed.** With an MTU of 9000 and one port at 1500, 4 of 12 shards had no usable leader. The verdict on lost routes and the relays had not ended that:
one of five runs on a busy machine still failed 233 of 3,469 requests, throughout the fault.

**Cause.** Heartbeats and Raft's small messages passed, so the node stayed up and led its shards, while its other connections hung.

**Fix.** A heartbeat inside a site is padded to 9,000 bytes. The node is then down and isolated, like one without any route. An older node takes the padding
for another digest, and answers with its table.

**Test.** `TestNodeThatReceivesOnlySmallFramesIsDown` fails without the fix. The tester's script then had no failed request at all in five runs, two of them with `--status=0`.
The first three showed [another bug](isolated-node-fences-site.md) after the fault.

**Cost.** Each node sends 90 KB/s more inside its site, or 30 KB/s in a site of over eight nodes.

**Left** were the loss of large frames [only towards a node](node-receives-no-large-frames.md) and [only between the sites](link-drops-large-packets.md). Both are fixed now.
