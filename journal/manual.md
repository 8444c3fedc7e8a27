# The shape of the manual

After release 0.2 the manual had 65,000 words. Each fix had added its rule to a table, so the pages were exact and could not be read: no page defined *home*, *gate*, *owed* or *grant*,
"Restored site" mixed its cases in prose, and commit hashes stood for releases.

| Option | Result |
| --- | --- |
| Shorten each sentence | That had been done already, and was the cause of the riddles. |
| Delete the detail | The case tables are the only prose specification of the recovery rules, and several have no other record of their reason. |
| Keep what a reader acts on, and move the rest | Chosen. A page explains the mechanism, with every limit, format and step that a user needs. Thresholds and complete case tables went to the journal entry that gives their reasons, under a heading that names release 0.3. |

Those sections of the journal are dated. A later change updates the manual, and adds its own entry.
Flags are left to `--help`, the meaning of metrics to their `# HELP` lines, the thresholds of alerts to `alerts.yml`, and schemas to the OpenAPI document. Tests still require the name of each metric, alert and history check in the manual.

## Release numbers

`git describe` gave a hash, because a clone need not have tags. The number is now a constant of the program. `scripts/release` reads it, and a test compares it with the changelog.
A build from the sources appends its commit, which `serafin check` needs for its reports.

## Links

The archive of release 0.2 had dead links to the journal and the sources (Z21). Shipping the journal would have added 160,000 words and left the links to the sources dead. The project has no public address to link to.
So `scripts/release` replaces such a link with its text and its path. `test/markdownlinks` parses the pages with goldmark, which tells links from code, and checks files and anchors in the repository and in the archive.
