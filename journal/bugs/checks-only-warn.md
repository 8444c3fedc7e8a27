# T1: seven checks only warn

**Found by** a review of the checks against the promises, by a model.

**How it showed.** A site that refused creates, or a listed file, for the whole of a fault passed CI and a default `serafin check` with warnings.

**Cause.** A fault lasts a fixed time. Within it, a slow machine and a wait without end look alike, and the audit runs after the fault.

**Fix.** `workload.ProbeAvailability` runs while a fault stays in force. It repeats an upload, 32 creates, and the downloads of the files of 32 recent envelopes
until each has a final answer. A 503, a 429 or a silence that lasts for the recovery timeout is a violation. A slow machine only makes the fault longer.
Every isolated site fault of a random run ends with it, and so do two kinds of cut in `TestSitesServeCreatesAndListedFilesBeforeACutEnds`.

The other timing checks already had such a counterpart: `single_site_needs_outage`, the audit of each site alone, and the scenarios' waits for actions and states.

**Test.** `TestEndlessRefusalIsViolationWithoutEnforcedTiming` shows that the probe fails a site that cannot serve.

**Cost.** Three more clusters in CI.

**Left.** The probe does not run under overlapping random faults, and sends no bulk send. A wait that needs those, and ends with them, is still a warning.

**Rejected.** Turning warnings that span 30 s into violations: no phase of a random fault lasts over 8 s.
