package query

import (
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

// A cursor is a format byte, a payload and a checksum, in base64url. The checksum also covers the
// cursor's scope, because a cursor of another cluster, tenant or list would silently skip items.
// Consumers store feed cursors, so a changed format needs a new byte.
const (
	cursorFormatFeed = 1
	cursorFormatList = 2
	// cursorFormatTimedFeed has the times and the deferred purges of a feedCursor before its positions.
	cursorFormatTimedFeed = 3
	// cursorFormatRangedFeed has the ranges of a feedCursor before the payload of cursorFormatTimedFeed. It needs cluster version 6.
	cursorFormatRangedFeed = 4

	cursorChecksumLength = 4
	// positionSplitBits is where re-seeding puts a log's generation. Encoded apart, both parts are short.
	positionSplitBits = 40
)

// cursorScope is everything that a cursor is bound to.
type cursorScope struct {
	format    byte
	clusterID string
	tenant    ids.Tenant
	filter    []byte
}

func (s cursorScope) computeChecksum(content []byte) uint32 {
	return uint32(xxh3.Hash(slices.Concat([]byte(s.clusterID), s.tenant[:], s.filter, content)))
}

func (s cursorScope) encodeCursor(payload []byte) string {
	content := append([]byte{s.format}, payload...)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(content, s.computeChecksum(content)))
}

// decodeCursor returns nil for a cursor that encodeCursor did not return for this scope.
func (s cursorScope) decodeCursor(cursor string) (payload []byte) {
	decoded, err := base64.RawURLEncoding.DecodeString(cursor)
	end := len(decoded) - cursorChecksumLength
	if err != nil || end < 1 || decoded[0] != s.format || binary.BigEndian.Uint32(decoded[end:]) != s.computeChecksum(decoded[:end]) {
		return nil
	}
	return decoded[1:end]
}

func newCursorError(cursor string) error {
	return problem.Errorf(problem.InvalidRequest, "cursor %.40q is damaged, or belongs to another query, tenant or cluster", cursor)
}

// feedPositions holds, for each shard, the last delivered position in the log of each site.
type feedPositions [][2]uint64

func (p feedPositions) encodePayload() (payload []byte) {
	for _, pair := range p {
		for _, position := range pair {
			payload = binary.AppendUvarint(binary.AppendUvarint(payload, position>>positionSplitBits), position&(1<<positionSplitBits-1))
		}
	}
	return payload
}

// decodePayload fills p, and reports whether payload has exactly its number of positions.
func (p feedPositions) decodePayload(payload []byte) bool {
	for index := range p {
		for site := range p[index] {
			for range 2 {
				part, length := binary.Uvarint(payload)
				if length <= 0 {
					return false
				}
				p[index][site], payload = p[index][site]<<positionSplitBits|part, payload[length:]
			}
		}
	}
	return len(payload) == 0
}
