# A bulk send needed a list (CL9)

**Found by** an independent tester of the Go client and CLI, a model.

**How it showed.** At a site that had restarted in isolation, `bulk-send` with two documents failed, although the site accepts bulk sends. And without `--title`, another order still sent every row again.

**Cause.** [The search for an earlier run](bulk-repeat-sends-again.md) required a list, and ignored that the default title is the first document's name.

**Fix.** If lists are unavailable for 10 s, the command says so and uses its own key. The search also tries the default title of each order.

**Tests.** `TestSiteThatDiesAndRestartsInACutMakesNoDuplicates`, `TestCommands/RespelledBulkSend`. Each fails without the fix.

**Rerun.** `bulk_send_with_two_documents_refused.py` passes.

**Cost.** At such a site the send starts 10 s late, and does not recognize an earlier run with other arguments.
