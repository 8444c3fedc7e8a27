# Acceptance of release 0.3

Three checks beside the [independent check](independent-check-of-release-0.3.md): the reproductions of earlier bugs, a first reading of the manual, and the status page in a browser.

## The reproductions of earlier bugs

The 114 scripts that showed the bugs of 0.1 ran on `1be634a1`, five at a time on a busy machine: **105 passed, 3 failed and 6 did not finish.** An earlier run on `c318c40c` had the same nine exceptions.
Each assumes behavior that a fix has changed. Copies with these changes pass on `28b054c8`:

| Script | Result | Reason | Change in the copy |
| --- | --- | --- | --- |
| `two-lost-machines`, `two-lost-machines-cannot-be-replaced` | FAIL | Two dead nodes are removed only [after the grace period](reference-audit.md), by default 24 hours, or with `--confirm-data-loss`. Both passed on 0.2. | A grace period of 20 s |
| `wal-bit-flip` | FAIL | Some reads answer 503 for over 5 s after a node's start, which gives no verdict on a dead peer site for that long. None is wrong. | Allows 10 s, and 300 s instead of 85 s for the whole script, which a busy machine had exceeded |
| `partial_files_left` | ERROR | The output file has no name until it is complete. | Waits for its open descriptor |
| `log-files-deleted-while-running` | ERROR | `safe-to-stop` waits longer than the script does. | Accepts a timeout |
| `stalled-disk-revocation` | ERROR | The hung node gives no answer, which the script parses as JSON. | Does not parse it |
| `declare-destroyed-omits-lost-steps` | ERROR | It searches one node's log for the lost steps. | Reads each envelope: 20,000 are not served, and 20,000 were printed. A first copy counted only 404 and 410, and found none. |
| `fenced-site-cannot-resume-after-rotation` | ERROR | A key change that misses a site exits with 1. | Accepts that status |
| `decommission-drops-files-after-outage` | ERROR | It queries a node that has not joined yet. | Waits for `/readyz`, and requires 200 for every download |

The six that did not finish, and `wal-bit-flip`, [did not pass on 0.2 either](independent-tests.md).

## A first reading of the manual

A model that had seen neither the source nor the journal followed the manual of `ba1a6bf4` literally: the README, the tutorial, and then, with only the release archive, the deployment on one machine,
an archive, imports, a link, a hold, a backup, the loss of the cluster, a restore with a verified seal, and the replacement of a machine. It ran neither systemd nor S3.

| Finding | Outcome |
| --- | --- |
| The README and the tutorial worked as printed. | |
| The decommission of a lost a1 did not end. | [A bug](reference-audit.md#the-replacement-of-the-site-maps-leader), fixed. |
| The restore's second step lacked its flags, and omitted the archives, the new authority and the keys. | The page is corrected. |
| The deployment showed no first request; paths and flags were wrong in three more commands. | The pages are corrected. |
| Two findings of the status, and two errors, did not name the remedy. | They do now. |
| `https://` to a node that serves HTTP is retried, and ends in a raw TLS error. | Left. |
| `init` issues a token for the tenant `demo`, which commands then use by default. | Left, since programs of 0.2 rely on it. |

The corrected pages were not read a second time in this way.

## The status page

Headless Chromium showed it at widths of 1,280 and 390 pixels, for 2 x 5 nodes with archives, a finished backup, and 100 ms of delay at a2.
It had the degraded node with its reason and action, each archive's size, lag and eviction, and the age of the backup. The console had no error, and nothing overflowed.
