# OT4: a restored last site waits for nodes that were removed after its backup

**Found by** an independent tester of the operator's procedures, a model.

**How it showed.** a1 and a2 were replaced after a backup. Both sites lost their disks, and a3 was restored. `site recover` reported success, but every upload got 503 `no_quorum`,
the repeated `declare-destroyed` did not return, and site b was never rebuilt.

**Cause.** The restored map lists a1 and a2 in every file group. A move without two members needs the other site's files or `--confirm-data-loss`, although no process
admits a removed node again. `site recover` looked only at Raft groups.

**Fix.** During `site recover` the map gives up the members that the roster has removed. It does so only while all current members are up, because their disks may hold what the
decommissions moved. The command also waits for a write quorum in every file group, and names the nodes and commands. No file is deleted.

**Tests.** `TestLastSiteRestoredFromBeforeTwoReplacementsAcceptsUploads`, `TestRecoveryGivesUpOnlyRemovedMembers` and `TestRecoveryWaitsForFileGroupsWithoutAWriteQuorum`. The tester's script passes, and its declaration returns at once.

**Cost.** `site recover` lasts until the files are copied. If no group switches for 30 s it exits 1, while the site goes on.
`serafin status` does not list removed nodes that the map still has, but `node list` and `site recover` name them.

## EE9: a declaration waited without output

**Found by** a developer, a model, who checked what the fix of OT4 had left.

**How it showed.** With one current member down as well, `declare-destroyed` printed nothing for 39 s, and then failed with the file that it could not store. The limit of 10 minutes per round was not reached.

**Cause.** Each of 12 rounds waits up to 3 s for a write quorum, and the command printed only its result.

**Fix.** It prints every 10 s what the declaration needs.

**Test.** `TestDeclarationThatWaitsPrintsANotice` fails without the fix.

**Cost.** None.
