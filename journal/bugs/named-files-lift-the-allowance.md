# JH10: a create that names earlier uploads stores a new file over the allowance

**Found by** an independent tester of histories, a model. The fix of GS20 caused it.

**Symptom.** With a quota of 1,000 bytes and a full allowance, five creates got 403, but each stored its new inline file of 8 MiB. Each also named the tenant's earlier unreferenced files by hash.

**Cause.** To let a repeat pass, the meter subtracted every file that the request named, and so took a new request for a repeat.

**Fix.** For a file that the meter does not count yet, it subtracts no more than the bytes that the request has carried before that file. The repeat of an interrupted request carries its earlier files again, and still passes.

**Test.** `TestOnlyARepeatIsExemptFromAFullAllowance`. The tester's script passes.

**Cost.** A repeat that sends a new part ahead of those that filled the allowance gets 403.
