# U4: `single_site` after a false cold start

**Found by** the random fault check.

**Symptom.** A node restarts while a second voter stalls. If the shard's confirmation took over 1 s, the other site answered `single_site`, although both sites ran.

**Cause.** A stalled voter looks like a stopped one, and the restarted one counted as a possible old copy. So the shard checked itself, and took no entries meanwhile.

**Fix.** If most of the site has heard the node until it stopped, and its [anchor file](restore-without-evidence.md#the-fix) or final counter proves its last writes,
its replica has forgotten nothing. With one verified voter it resumes without a cold start. The model `replicas` has the rule, and the mutation `restart-proves-old-disk`.
[Waiting longer](../needless-fork.md#a-cold-start-for-a-slow-voter) only moves the threshold.

**What remains.** After a power loss, and in a site of under five nodes, that proof is missing. The shard has then lost two of its three machines, and checks itself as before.
`TestRestartBesideAStalledNodeOfThreeGivesNoSingleSiteAnswer` shows that, and is expected to fail. Trusting the anchor alone was rejected on paper. If its file system was rolled back without a reboot,
the stalled node can hold the only copy of a commit, and the one running node has not seen it. That would buy availability with safety.

**Test.** `TestRestartBesideAStalledNodeGivesNoSingleSiteAnswer` also counts the cold starts, because the `single_site` answers depend on timing.

**Why no rule ends the rest.** Node a1 restarts, a2 runs and a3 is silent. In the twin, a1 and a3 had committed an entry that a2 has not seen, a1 was restored to before it with its anchor, and a3 stays away.
Node a2 and site b have the same messages in both, because a counter takes up to 100 ms to leave a node. If the shard resumes unchecked, the twin drops a committed entry: D6.
If site b answers 503 for as long as the check lasts, it refuses creates without the other site: A2. What is left is `single_site`, which names the write's real durability, and a longer wait only moves the threshold.
