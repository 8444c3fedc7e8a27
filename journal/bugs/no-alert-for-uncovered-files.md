# AU3: no metric showed a site that had lost its files and could not compare them

**Found by** an independent tester of the HTTP API, the Go client and the CLI, a model.

**How it showed.** Site b restarted without `files/` while the file channel was blocked. It had none of 12 files, and no alert was pending after 420 s.

**Cause.** Files become owed only through the comparison, which needs that channel. Only the status had the count of uncovered file groups.

**Fix.** The metric `serafin_uncovered_file_groups` and the alert `SerafinFilesUncovered`. The tester's scenario under Prometheus was not run again; `promtool` tests the rule.

**Test.** `TestUncoveredFileGroupsAreExported` covers the metric.

**Cost.** Each scrape calls the other nodes of the site once more.
