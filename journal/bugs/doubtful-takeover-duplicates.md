# A doubtful takeover freed a key in doubt (HI3)

**Found by** an independent tester of request histories, a model.

**How it showed.** Site b was killed with a create in flight, and site a restarted and took over. The repeat at site a, with the header, made a second envelope.

**Cause.** Any skipping mirror freed the key, but a doubtful takeover voids no create. The simulation showed the same for a takeover of an earlier outage.

**Fix.** Only a takeover without doubt, under the open `Detach`, frees it.

**Tests.** `TestOnlyATakeoverThatVoidsCreatesFreesAKeyInDoubt`. Each fails without the fix.

**Rerun.** `restart_duplicates_create.py` expects a 201 while site b is down. A copy that repeats the create after its return got `key_in_doubt`, then the one envelope.

**Cost.** After a crash of both sites, such a create waits for the other site or its declaration.
