# A repeated bulk send sent every row again (N15)

**Found by** an independent tester of the Go client and CLI, a model.

**How it showed.** A repeat right after `site resume` made 200 envelopes for 100 rows. So did another order of the documents, or a decomposed accent in the title.

**Cause.** For a moment the resumed site still held the verdict that its peer was gone. The key depends on the order and on the bytes of the title.

**Fix.** For 3 s after a fence, a site creates nothing without its peer. `bulk-send` first lists the keys of the other orders and forms, and uses one that has envelopes,
so the store refuses the request. The key itself stays, except above four documents, where a new send sorts them and the former key is looked up too.

**Tests.** `TestFenceMakesNoDuplicates`, `TestCommands/RespelledBulkSend`. Each fails without the fix.

**Rerun.** `bulk_repeat_after_resume.py` and `bulk_repeat_other_order.py` pass.

**Cost.** Up to 24 lists per form of the title before a send. They cannot find a first run that the site does not list, as in a cut; an exact repeat does not depend on them.
If the peer dies within 3 s of a resume, the handoff waits for the rest of that time.
