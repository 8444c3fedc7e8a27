# AP1: Small deviations from the HTTP and time formats

**Found by** an independent tester of the API, a model.

**How it showed.** A `null` metadata value, and times with lower case or a leap second, got 400, while `T0:00:00,5+24:60` passed. A multipart body without its final boundary was applied.
A half-closed long poll got a false timeout. A CRLF after a body caused an unsolicited 400. `/v1/files/..` got 400. Two `Range` headers selected the first range.

**Cause.** Mostly assumptions about `time.Parse`, and about `mime/multipart`, which returns a plain `io.EOF` inside a part's header.

**Fix.** Each follows its RFC or the documented rule. The long poll gets its empty page. `expires_at` of exactly `1970-01-01T00:00:00Z` is still refused, because 0 is stored as no expiry; the message and the docs now say so.

**Tests.** Seven tests in `internal/api/framing_test.go` fail without the fixes. There was no script.

**Cost.** Times that are not RFC 3339 are refused.
