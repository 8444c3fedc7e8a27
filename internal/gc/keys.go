package gc

import (
	"fmt"
	"slices"

	"serafin.example/store/internal/ids"
)

// maxRequestKeys bounds the files of one Request, and so the tombstones in one group commit.
const maxRequestKeys = 512

func encodeKeys(keys []ids.FileKey) []byte {
	encoded := make([]byte, 0, len(keys)*ids.FileKeyLength)
	for index := range keys {
		encoded = append(encoded, keys[index][:]...)
	}
	return encoded
}

func decodeKeys(encoded []byte) ([]ids.FileKey, error) {
	if len(encoded)%ids.FileKeyLength != 0 || len(encoded) > maxRequestKeys*ids.FileKeyLength {
		return nil, fmt.Errorf("key list has %d bytes, expected at most %d keys of %d bytes", len(encoded), maxRequestKeys, ids.FileKeyLength)
	}
	var keys []ids.FileKey
	for key := range slices.Chunk(encoded, ids.FileKeyLength) {
		keys = append(keys, ids.FileKey(key))
	}
	return keys, nil
}
