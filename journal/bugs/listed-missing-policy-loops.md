# GX5: a hold that was listed but not found made three commands loop

**Found by** an independent tester of object stores and other outside systems, a model.

**Symptom.** `restore --skip-damaged`, `verify` and `run --repair` requested the object without end.

**Cause.** A missing policy object was always taken for one that a run had just replaced.

**Fix.** The read starts again only if the listing no longer has the object. Otherwise that is damage. The finder's script passes.

**Tests.** `TestListedPolicyThatIsNotFoundIsRepaired`.

**Cost.** None.
