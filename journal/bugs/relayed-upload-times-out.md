# FS3: a relayed upload timed out while its bytes crossed

**Found by** an independent tester of the fixes to files and commands, a model.

**How it showed.** With a1 cut from site b and a link of 16 Mbit/s, an upload of 20 MiB at a1 got 503 `timeout` after 4 s on each attempt, until the transfer had ended.

**Cause.** The node asked a neighbor to send the file in one call, which reported no progress.

**Fix.** From cluster version 3 the neighbor answers after 500 ms with the progress of its transfer, and the node repeats the call. A transfer that does not advance still times out.
The request carries a flag, because an older caller takes any reply as proof that the file is durable.

**Test.** `TestRelayedUploadCompletesOnSlowLink`. In the tester's script both files get 201 at the first attempt, after 11 s.

**Cost.** Two small calls per second and relayed file, inside the site.
