package storeapi

import "io"

// FileReader returns the verified bytes of one file.
type FileReader interface {
	io.ReadSeekCloser
	// ReadSlice is Read for 1 to maxLength bytes, without a copy. They are read-only, and valid until the next call of any method.
	ReadSlice(maxLength int64) ([]byte, error)
}
