# U4: `single_site` after a false cold start

**Found by** the random fault check.

**Symptom.** A node restarts while a second voter stalls. If the shard's confirmation took over 1 s, the other site answered `single_site`, although both sites ran.

**Cause.** A stalled voter looks like a stopped one, and the restarted one counted as a possible old copy. So the shard checked itself, and took no entries meanwhile.

**Fix.** If most of the site has heard the node until it stopped, and its [anchor file](restore-without-evidence.md#the-fix) or final counter proves its last writes,
its replica has forgotten nothing. With one verified voter it resumes without a cold start. The model `replicas` has the rule, and the mutation `restart-proves-old-disk`.
[Waiting longer](../needless-fork.md#a-cold-start-for-a-slow-voter) only moves the threshold.

After a power loss, and in a site of under five nodes, that proof is missing, and the shard checks itself. Trusting the anchor alone was rejected on paper. If its file system was rolled back without a reboot,
the stalled node can hold the only copy of a commit, and the one running node has not seen it.

**Test.** `TestRestartBesideAStalledNodeGivesNoSingleSiteAnswer` also counts the cold starts, because the `single_site` answers depend on timing.

## The check itself

An earlier argument said that no rule ends the rest: the check is needed, and 503 during it would refuse creates. A model that did not write it checked it. The first half holds.
The second does not: the promise of creates is for a site that cannot be reached, and this one answers.

**Fix.** While both groups are attached and the peer's reports that it is checking its disks, the shard waits, and requests get 503 at their timeout. It goes on alone as before if the peer's site
is lost, or if that group is empty, halted or finds a defect. After an outage it does too, because the check can then need an operator. An attached check waits at most 5 s for a silent party, and the wait ends after 10 s in any case.

**Test.** `TestColdStartOfAShardAtARunningSiteGivesNoSingleSiteAnswer` had `single_site` answers in all three cases without the fix. It replaces a process test, which also failed when the restart
itself left the site without a majority for over 1 s, as an outage does.

**Cost.** Signing pauses for the whole check instead of 1 s. With syncs of 100 ms and a slow or silent witness, the test's longest waits were 2.3 to 5.0 s, of which up to 4 s precede the check.

**Also seen.** If the witness is down too, the restarted voter waits for the silent one or for `site recover`. Its shard has no leader meanwhile, and refuses writes at both sites. That is three faults, and [open](leaderless-shard-blocks-creates.md).
