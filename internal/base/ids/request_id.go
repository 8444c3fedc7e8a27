package ids

import "crypto/sha256"

// DeriveRequestID returns the 16 bytes that identify the requests with an idempotency key. They are stored, and are
// the public id of a bulk send, so the encoding must never change.
func DeriveRequestID(idempotencyKey string) []byte {
	hash := sha256.Sum256([]byte("serafin request id v1\x00" + idempotencyKey))
	return hash[:16:16]
}
