# A recurring bulk send sent nothing (K49)

**Found by** a reading of the code by a model.

**How it showed.** The same command a year later exited with 0 and "3 of 3 rows have an envelope", and sent nothing.

**Cause.** The key derives from the title and the documents, and a receipt does not show that it is a repeat.

**Fix.** The command counts the envelopes of its key first. It then says "Nothing new was sent" and names `--idempotency-key`, or says how many existed.
The key and the exit status stay, because scripts resume by repeating the command.

**Tests.** `TestCommands/RespelledBulkSend`. Each fails without the fix.

**Rerun.** There is no script; the test runs the case.

**Cost.** One list before each send. If that is incomplete or fails, the note is weaker or absent, and only the time of the first send shows the repeat.
