# GF6: a link cut during the comparison revived purged documents

**Found by** an independent tester of the file channel, a model.

**Symptom.** A node had missed the delete of 400 documents. After a cut of 5 s during a comparison, both sites served 17 of them.

**Cause.** A failed search for references counted as a reference, and an unknown existence at the peer site as a proof. The file went on the owed list, and a drained file counts as an upload.

**Fix.** The comparison copies a file only with a reference that was found, or the peer site's proof. Otherwise it asks again in the next pass, and the group stays uncovered. An owed file needs no second check, because neither site deletes while one owes files.

**Tests.** `TestComparisonWithoutAnAnswerOfTheShardsDoesNotReviveAFile` fails without the fix. In the tester's script neither site serves any of the 400.

**Cost.** A referenced file without a proof waits for its shard before the comparison fetches it. A read still fetches it at once.
