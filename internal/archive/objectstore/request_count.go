package objectstore

import (
	"context"
	"net/http/httptrace"
	"sync/atomic"
)

// CountRequests returns a context that adds to requestCount each S3 request that has got a connection. That includes the
// repeats inside the library, whose failures no caller sees, although the store may apply them later.
func CountRequests(ctx context.Context, requestCount *atomic.Int32) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { requestCount.Add(1) }})
}
