# GO12: `safe-to-stop` approved a member that the answering node knew as invited

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** A node was paused while another joined. On resuming it called the new member safe to stop, after which 6 of 24 shards had no leader.

**Cause.** For a node that its cached map listed as invited or removed, it asked no other node.

**Fix.** The member commands and `safe-to-stop` need a [freshness round](../freshness-rounds.md), and a change of members or of the mode succeeds only once a quorum has stored the map.
`node list` waits for a round too, but answers without one, as the status does.

**Cost.** Without a quorum of the site, `safe-to-stop`, `node add` and `node decommission` answer 503.

**Tests.** `TestSeparatedNodeApprovesNoStopOfAnInvitedNode` gets 200 without the round. In the tester's script the command now refuses.
