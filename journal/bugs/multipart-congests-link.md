# N47: a create with many parts got 429 on an idle link

**Found by** an independent tester of the API, a model.

**Symptom.** A create with 100 parts of 400 KB got 429 on every attempt at 100 Mbit/s. Later work had made that script pass, but the 429 remained at 50 Mbit/s.

**Cause.** Small parts did not wait for the peer site. The request's first parts congested the link, and its later ones were refused.

**Fix.** Once a request's parts exceed 1 MiB together, each waits for the peer like a large file, and counts as progress. At most 1 MiB of them is staged in the background.

**Rerun.** `multipart-create-never-succeeds.py` passes at the first attempt, and so do copies of it with 50 and 8 Mbit/s.

**Cost.** Such a request takes about one round trip per MiB of small parts, unless the route was just measured as fast.

**Test.** `TestCreateWithManyPartsCompletesOnSlowLink`.
