package transport

import (
	"math/bits"
	"sync"
)

// A payload of minPooledSize to maxPooledSize bytes gets a buffer of a power of two plus payloadHeaderRoom,
// so that a chunk of 1 MiB and its header fit the class of 1 MiB.
const (
	minPooledSize     = 64 << 10
	maxPooledSize     = 1<<maxSizeClass + payloadHeaderRoom
	maxSizeClass      = 20
	payloadHeaderRoom = 4 << 10
)

var payloadPools [maxSizeClass + 1]sync.Pool

func getSizeClass(length int) int { return bits.Len(uint(length - payloadHeaderRoom - 1)) }

// allocatePayload returns a buffer with arbitrary content. Only file channels use the pools, because
// the handlers of the others retain their payloads.
func allocatePayload(channel Channel, length int) []byte {
	if channel != ChannelBulk && channel != ChannelBulkStream || length < minPooledSize || length > maxPooledSize {
		return make([]byte, length)
	}
	class := getSizeClass(length)
	if pooled, _ := payloadPools[class].Get().(*[]byte); pooled != nil {
		return (*pooled)[:length]
	}
	return make([]byte, length, 1<<class+payloadHeaderRoom)
}

// ReleasePayload lets a later request reuse the memory of Payload, which nothing may refer to anymore. It is optional.
func (r *Request) ReleasePayload() {
	payload := r.Payload
	r.Payload = nil
	if capacity := cap(payload); capacity >= minPooledSize && capacity <= maxPooledSize && capacity == 1<<getSizeClass(capacity)+payloadHeaderRoom {
		payloadPools[getSizeClass(capacity)].Put(&payload)
	}
}

func joinPayload(channel Channel, parts [][]byte) []byte {
	payload := allocatePayload(channel, getTotalLength(parts))[:0]
	for _, part := range parts {
		payload = append(payload, part...)
	}
	return payload
}
