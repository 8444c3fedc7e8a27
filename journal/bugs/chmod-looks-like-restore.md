# TK1: `chmod -R` on the configuration directory looks like a restore

**Found by** an independent tester of recovery and upgrades, a model.

**How it showed.** Site a ran alone and was killed. After `chmod -R go-rwx` on its configuration directories, 24 of 24 reads answered 503 until `site recover`, and the status said `has lost power or was restored from a copy`.
After a graceful stop they answered 503 until site b returned. Nothing was lost.

**Cause.** The anchor file's stamp is compared with the file's change time, which `chmod` and `chown` set too.

**Why it stays open.** `cp -a` over the existing file restores its content and modification time, and keeps its inode. The change time is then the only trace, and a `chmod` that changes no mode leaves exactly the same one.
So a comparison with the modification time, or with a stored mode and owner, would trust a restored site, which can seal an envelope twice. The case `overwritten with its times` of `TestStampDetectsARestore` guards that.
A second record outside the configuration directory could tell the two apart, but needs a new writable path that outlives the process and is never restored. That was not built.

**Test.** `TestChangeOfPermissionsIsNoRestore`, marked as expected to fail.
