# JK2: a restore outlasted its timeout in an outage while one node was full

**Found by** a reviewer, a model, by reading. Another model reproduced it in a test.

**Symptom.** One node's disk was full, and the sites were cut. The restore kept printing that it waited for free space.

**Cause.** Any full disk explained any 503.

**Fix.** A full disk explains a failure only while both sites answer, and are connected unless one is fenced.

**Cost.** A restore that waits for space ends a minute or the retry timeout after a site fails, and must be repeated.

**Test.** `TestFullNodeDoesNotSuspendTheTimeoutOfARestoreInAnOutage`.
