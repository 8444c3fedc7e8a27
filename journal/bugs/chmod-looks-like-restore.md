# TK1: `chmod -R` on the configuration directory looks like a restore

**Found by** an independent tester of recovery and upgrades, a model.

**How it showed.** Site a ran alone and was killed. After `chmod -R go-rwx` on its configuration directories, 24 of 24 reads answered 503 until `site recover`, and the status said `has lost power or was restored from a copy`.
After a graceful stop they answered 503 until site b returned. Nothing was lost.

**Cause.** The anchor file's stamp is compared with the file's change time, which `chmod` and `chown` set too.

**Why it stays open.** `cp -a` over the existing file restores its content and modification time, and keeps its inode. The change time is then the only trace, and a `chmod` that changes no mode leaves exactly the same one.
So a comparison with the modification time, or with a stored mode and owner, would trust a restored site, which can seal an envelope twice. The case `overwritten with its times` of `TestStampDetectsARestore` guards that.

A second model looked for another trace, with the shell's tools and without changing the program.

| Trace | Result |
| --- | --- |
| Blocks that are allocated past the end of the file | They survive `chmod` and `chown`, and `cp -a` frees them. But an overwrite in place keeps them, so a restored site would be trusted. |
| The change time of a symbolic link beside the file | It survives `chmod -R` but not `chown -R`, and the overwrite in place keeps it too. |
| A second stamp in the data directory | On paper. The rollback of that volume keeps its inode and change time, so it would vouch for an anchor that `cp -a` has restored. |
| A copy of the anchor in `/dev/shm` | On paper it is sound, since no backup has it. It was not built: the node would keep state outside its directories, which nothing removes after a kill. |
| The birth time of a file that a graceful stop creates and each start deletes | With the shell's tools it survives `chmod -R`, and differs after `cp -a`. But if a start cannot delete it, as in a directory without write permission, it vouches for an anchor that `cp -a` has restored. It also does nothing after a kill. |
| A file that is renamed to each stamp | On paper it covers a kill, and has the same gap. It would put 50 renames a second on the path of writes, and make copies of a running node's directory fail. |

**Test.** `TestChangeOfPermissionsIsNoRestore`, marked as expected to fail.
