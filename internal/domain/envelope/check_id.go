package envelope

import (
	"slices"

	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/ids"
)

// ComputeCheckID identifies the file checks of r, which is a request for the envelope with key. It omits the request id
// and the key of a create, because those differ between the attempts of a client that sends no idempotency key.
func (r *Request) ComputeCheckID(key ids.EnvelopeKey) ids.Check {
	if r.GetType().CreatesEnvelope() {
		key = ids.EnvelopeKey{}
	}
	return max(ids.Check(xxh3.Hash(slices.Concat(key[:], r.GetFingerprint(), []byte(r.GetIdempotencyKey())))), ids.SpeculativeCheck+1)
}
