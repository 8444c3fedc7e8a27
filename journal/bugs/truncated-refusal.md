# AU2: a 4xx answer that broke inside its body was not retried

**Found by** an independent tester of the HTTP API, the Go client and the CLI, a model.

**How it showed.** The call ended with a `Problem` without a code, so the purge of a purged envelope exited 1.

**Cause.** The client treated a failed read of a problem document like a proxy's body that is no JSON.

**Fix.** It is a network error, and so is retried.

**Test.** `TestTruncatedRefusalIsRetried` fails without the fix. The tester's script passes.

**Cost.** Such an attempt counts as having an unknown outcome.
