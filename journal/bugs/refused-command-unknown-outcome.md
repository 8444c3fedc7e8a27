# SF1: the client reports every refused operator's command as an unknown outcome

**Found by** the rerun of [RB5](drain-leaves-no-ready-node.md)'s script.

**How it showed.** `site drain` got 409 at its first attempt, and printed "an attempt has an unknown outcome, and may still take effect".

**Cause.** An attempt of a command is two requests: one for the deadline, and the command. The client took the second use of a connection for a replay by the HTTP transport.

**Fix.** The observer of the connection is reset before each of the two requests. The first has no effect.

**Test.** `TestRefusalAfterTheDeadlineRequestIsDefinite` fails without the fix.

**Cost.** None.
