# HC10: A padded idempotency key differed between HTTP/2 and HTTP/1.1

- **Found by:** an independent tester of the clients, a model.
- **Symptom:** One curl command with a trailing space in its key made one envelope per protocol.
- **Cause:** Only the HTTP/1 parser trims header values.
- **Fix:** A key that arrives with outer white space gets 400.
- **Tests** (failed without the fix, pass with it): `TestPaddedKeyIsRefusedOverHTTP2`.
- **Rerun of the tester's case:** HTTP/2 gets 400, and the key has one envelope.
- **Cost:** A program that sends such keys over HTTP/2 must trim them.
- **Rejected:** Trimming would give the repeat of a padded key that release 0.3 stored a second envelope.
