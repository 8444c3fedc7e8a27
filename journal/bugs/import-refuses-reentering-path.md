# HE5: `serafin import` refused an absolute path that reenters the directory

**Found by** an independent tester of the fixes of erasure and the clients, a model. The fix of GC8 had caused it.

**Symptom.** `/data/export/../export/lease.pdf` was `invalid`.

**Cause.** The shortest prefix that is the directory was removed, which left `..`.

**Fix.** The longest is removed.

**Test.** `TestAbsolutePathMayLeaveAndReenterTheDirectory`. The finder's script passes.
