# TM1: a paused site still ran an abandoned create with a large body

**Found by** an independent tester of the fix of [AV3](paused-site-keeps-create.md), a model, on `60573d8`.

**How it showed.** With AV3's steps and documents of 150 to 900 KB, 32 of 32 commands made two envelopes. Documents of up to 50 KB made none.

**Cause.** The fix took a request's age from the last arrival of data. The part of a body beyond the receive window, and the end of the connection, wait in the client's kernel until the resumed node reads.
The request then looked new, and its client like one that has only half-closed the connection.

**Fix.** If the body is chunked or has over 32 KiB, a closed connection refuses the create at any age.

**Test.** `TestLongCreateOfADisconnectedClientIsNotAppliedAtAnyAge`.

**Cost.** A client that half-closes its connection cannot send such a create with a key. The changelog says so.
