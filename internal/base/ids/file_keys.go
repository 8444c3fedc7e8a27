package ids

import "slices"

// JoinFileKeys concatenates keys.
func JoinFileKeys(keys []FileKey) (encoded []byte) {
	for index := range keys {
		encoded = append(encoded, keys[index][:]...)
	}
	return encoded
}

// SplitFileKeySet returns the distinct keys of a concatenation, in ascending order. It ignores an incomplete last key.
func SplitFileKeySet(encoded []byte) (keys []FileKey) {
	for ; len(encoded) >= FileKeyLength; encoded = encoded[FileKeyLength:] {
		keys = append(keys, FileKey(encoded))
	}
	slices.SortFunc(keys, CompareFileKeys)
	return slices.Compact(keys)
}
