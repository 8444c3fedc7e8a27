package storeapi

import (
	"io"

	"serafin.example/store/internal/base/ids"
)

// FileContent is a file as a client sends it.
type FileContent struct {
	// ExpectedHash is the SHA-256 of the whole file, or nil if the store must compute it.
	ExpectedHash *ids.Hash
	Body         io.Reader
	// MaxSize, if positive, is an upper bound of the length of Body.
	MaxSize int64
	// EnvelopeHint is the zero value, or for PutFile an envelope of the tenant with one of whose files Body may start.
	EnvelopeHint ids.EnvelopeKey
	// IsRequestComplete, unless nil, reports whether the last byte of the whole request has arrived. It must not overlap a read of Body.
	IsRequestComplete func() bool
}
