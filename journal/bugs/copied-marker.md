# RS2: copied bootstrap markers skipped the check for lost steps

**Found by** a model that read the code.

**Symptom.** Site a signed alone under a grant, and its nodes were reinstalled from the output of `serafin init`. It bootstrapped again with no operator command,
although only its former disks had those steps.

**Cause.** A node with the file `bootstrap` counted as one that never had a disk, so nobody asked whether the other site holds every acknowledged step.

**Fix.** The observers of disk counters tell an empty node of its last run on another disk, which voids its marker. A bootstrap with markers waits for the witness's answer.

**Cost.** None for a new cluster, which already needed its witness.

**Test.** `TestCopiedBootstrapMarkersGiveUpNoGrantedSteps`, which counts a second bootstrap without the fix.
