# K43, first half: `verify` without `--keys` exited with 0 on a forgery

**Found by** a model that read the docs. Anyone can seal a record with a key of their own and put that key into the export; a script saw only status 0.

**Cause.** The exit status meant "consistent", and only the text said that the origin was unknown.

**Fix.** The report is printed as before, and the command then fails. `--integrity-only` asks for the former check, which is the only one for an unsealed envelope.

**Test.** `TestCommands/ExportAndVerify`. There was no script.

**Cost.** A script that ran `verify` without `--keys` needs one of the two flags.
