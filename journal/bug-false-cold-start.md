# U4: `single_site` after a false cold start

**Found by** the random fault check.

**Symptom.** A node restarts while a second voter stalls. If the shard's confirmation took over 1 s, the other site answered `single_site`, although both sites ran.

**Cause.** A stalled voter looks like a stopped one, and the restarted one counted as a possible old copy. So the shard checked itself, and took no entries meanwhile.

**Fix.** If most of the site has heard the node until it stopped, and its [anchor file](bug-restore-without-evidence.md#the-fix) or final counter proves its last writes,
its replica has forgotten nothing. With one verified voter it resumes without a cold start. The model `replicas` has the rule, and the mutation `restart-proves-old-disk`.
[Waiting longer](needless-fork.md#a-cold-start-for-a-slow-voter) only moves the threshold.

**What remains.** After a power loss, and in a site of under five nodes, that proof is missing. The shard has then lost two of its three machines, and checks itself as before.
`TestRestartBesideAStalledNodeOfThreeGivesNoSingleSiteAnswer` shows that, and is expected to fail. Trusting the anchor alone was rejected on paper. If its file system was rolled back without a reboot,
the stalled node can hold the only copy of a commit, and the one running node has not seen it. That would buy availability with safety.

**Test.** `TestRestartBesideAStalledNodeGivesNoSingleSiteAnswer` also counts the cold starts, because the `single_site` answers depend on timing.
