# HC7: Incomplete HTTP/2 headers had no timeout

- **Found by:** an independent tester of the clients, a model.
- **Symptom:** A connection with an unfinished header block was still open after 40 s.
- **Cause:** net/http applies `ReadHeaderTimeout` only to HTTP/1.
- **Fix:** The node follows the frame headers of the decrypted stream, and closes the connection if the preface or a header block takes 10 s.
- **Tests** (failed without the fix, pass with it): `TestIncompleteHTTP2HeadersEndTheConnection`.
- **Rerun of the tester's case:** The node closed the connection after 10 s.
- **Cost:** One pass over the frame headers.
- **Rejected:** HTTP/2 pings would also close idle clients that do not read, and slow downloads whose ping waits behind data.
