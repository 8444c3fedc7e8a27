# AU4: after a full disk, `feed` appended an event to a partial line

**Found by** an independent tester of the HTTP API, the Go client and the CLI, a model.

**How it showed.** `feed --json --cursor-file C >> FILE` failed inside a line. The restart wrote the repeated event directly behind the fragment, so no valid line had it.

**Cause.** The command assumed that its output ends with a line break.

**Fix.** If the output is a regular file that ends inside a line, the command first ends that line.

**Test.** `TestFeedStartsOnANewLineAfterAPartialOne` fails without the fix. The tester's script passes.

**Cost.** The fragment stays as one invalid line. An output file that the user cannot read is not checked.

**Not chosen.** Truncating after a failed write would miss a kill and a power loss, and deletes bytes of a file that the command does not own.
