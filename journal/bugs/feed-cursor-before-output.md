# N25: `feed --cursor-file` skipped events

**Found by** an independent tester of the Go client and the CLI, a model. After a power loss the output file had 0 of 100 events; after a pipe's reader had ended, 5 of 100.

**Cause.** The cursor was made durable while its events were still in the page cache or in the pipe.

**Fix.** Before it saves the cursor, `feed` syncs a regular output file, or waits until its pipe is empty. It fails if the reader ends first.

**Test.** `TestCursorIsSavedOnlyAfterDelivery` fails without the fix. **Rerun.** `feed_skips_events.py` passes, in both cases.

**Cost.** One more fsync per page. A caller must read the pipe while the command runs. A writer cannot know what a reader does with bytes that it has read, so one that discards them still loses them.
