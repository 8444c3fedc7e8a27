# CC7: `POST /v1/files` stored other framed or encoded bodies as the file

**Found by** an independent tester of the clients, a model.

**How it showed.** A `multipart/related` body got 201, and its framing became part of the file. A body with two `Content-Encoding` headers, `identity` and `gzip`, was stored still encoded.

**Cause.** The checks of [K21](input-silently-altered.md) and [CL13](encoded-upload-stored-raw.md) listed two multipart subtypes, and read only the first value of a header.

**Fix.** Every `multipart/` type with a `boundary` gets 400. Every `Content-Type` and `Content-Encoding` header is checked, and a repeated `Content-Range` is refused.
`multipart/related` without a boundary is still accepted, because it is the media type of an MHTML file.

**Test.** `TestPostFileRefusesFramedOrEncodedBody`, over HTTP/1.1 and HTTP/2. Without the fix, each body that it expects to be refused was stored. The tester had no script.

**Cost.** A MIME document that is meant as the file must be sent without a boundary in its `Content-Type`.
