# GL7: a handoff deleted the last readable copy of a signed document

**Found by** an independent tester who followed up the leads of other testers, a model.

**Symptom.** With site b down, one replica failed with EBADMSG and two had a flipped bit. The substitute deleted its intact copy within 20 s of its start.

**Cause.** The handoff asked only the first replica to verify, and discarded the answer. It relied on a damage mark to fail the following pin, which reads only the index. An error that sets no mark passed as a copy.

**Fix.** All three replicas read the file past the page cache and check its SHA-256, and the handoff deletes only the files for which all three answered with a size. The request is a verifying lookup with the flag `checksBytes`, which release 0.3 serves with its usual check of the checksums.

**Tests.** `TestHandoffKeepsACopyUntilAllReplicasHaveReadTheirs` fails without the fix. It uses EMFILE, which is rightly no damage. The tester's script passes: the document and its envelope answer 200.

**Cost.** A handoff reads three copies instead of one, and pays the budget of repair for that.
