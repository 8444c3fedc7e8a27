# CU1: a purge during a file catch-up stopped its shard

**Found by** an independent tester of the catch-up, a model.

**How it showed.** 16 purges of envelopes with owed files failed 146 views of another tenant at both sites, for 28 s. `05315de` does not have the bug.

**Cause.** A restarted site's gate also waits for the doubtful files of an envelope's earlier steps. The [fix of N50](expiry-blocks-gate.md) exempted only expiries, so the log
waited for the very files that the purge releases.

**Fix.** A purge is exempt too. The other entries without a receipt, those of merges and amendments, are backlog entries and have no gate.

**Test.** `TestPurgeOfEnvelopeWithOwedFileBlocksNoSigning` fails on 503ba58, and passed ten times with the fix. In the tester's script all 16 purges and 1,891 views succeed.

**Cost.** None.
