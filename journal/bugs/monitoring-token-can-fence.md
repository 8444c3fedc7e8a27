# K42: the token of Prometheus could fence a site or declare it destroyed

**Found by** an earlier tester, a model.

**Cause.** There was one operator role.

**Fix.** `serafin token --operator --read-only` issues a token that can only read a list of monitoring routes. The list omits the profiles, and the export of a fork, which has personal data.
The role has its own name, so `05315de` rejects such a token instead of giving it all rights.

**Test.** `TestReadOnlyTokenChangesNothing` tries every writing operation of the OpenAPI document. There was no script.

**Cost.** Issued tokens keep their rights, so the operator must replace the token of Prometheus.
