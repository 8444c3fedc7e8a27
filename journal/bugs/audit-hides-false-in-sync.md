# T2: the audit hid a false `in_sync`

**Found by** a reviewer of the checks, a model.

**Cause.** `serafin check` read everything with both sites up before it read each site alone, and those reads fetched the missing files.

**Fix.** Each site is first audited while files are held back or, with `--fence-for-audit`, while the other is fenced. A request without an answer is a violation at once,
since the checker otherwise judges only the last read. Reordering the audits would not do: the site that is killed first compares its files when it restarts.

**Test.** In `TestAuditFindsAFileThatASiteInSyncLacks` either of two fake sites says `in_sync`, and fetches a missing file on demand. The process tests of
`test/faults/check_test.go` passed once with the new audit.

**Cost.** One more audit of each site per run. `--fence-for-audit` fences each site twice.

**Remains.** Scripted scenarios that end with `FinishScenario` still read only with both sites up.
