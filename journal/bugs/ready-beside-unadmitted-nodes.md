# AU1: `/readyz` answered 200 at a site without a quorum

**Found by** an independent tester of the HTTP API, the Go client and the CLI, a model.

**How it showed.** Two of three nodes ran on empty disks and were not admitted. The third refused every request and stayed ready for the 150 s of the run.

**Cause.** Readiness tested for isolation, which counts only nodes that do not answer.

**Fix.** A node is also not ready once most members of its site have been down for 2 s, which includes those that are not admitted.

**Test.** `TestNodeIsNotReadyWhileMostOfItsSiteIsNotAdmitted` fails without the fix. The tester's script passes.

**Cost.** One pass over the members per request to `/readyz`.
