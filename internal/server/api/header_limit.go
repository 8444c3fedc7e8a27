package api

import "serafin.example/store/internal/domain/storeapi"

// headerLengthBesideCursor is the space for the rest of a request with the longest feed cursor.
const headerLengthBesideCursor = 16 << 10

// computeHeaderLimit returns the limit for the request line and the headers, which admits every cursor that the feed returns.
func computeHeaderLimit(shardCount int) int {
	return max(maxHeaderLength, headerLengthBesideCursor+shardCount*storeapi.MaxFeedCursorLengthPerShard)
}
