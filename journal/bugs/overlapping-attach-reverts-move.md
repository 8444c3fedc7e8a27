# GV11: the slower of two `archive attach` commands reverted the other

**Found by** an independent tester of the archive, a model.

**Symptom.** A change of `--archive-after` on a slow store put the site back on the location from which a second command had moved it. Both exited with 0.

**Cause.** The command wrote a whole attachment that it had built before its checks, and the site map compared only the archive id.

**Fix.** The site map compares all settings, and keeps the requests of audits. After a conflict the command starts again from the new attachment, up to three times, and takes back a generation that it has written to another location.

**Tests.** `TestSlowAttachKeepsAConcurrentMove`.

**The finder's script.** Both commands succeed, and both changes hold.

**Cost.** None.
