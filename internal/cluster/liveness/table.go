package liveness

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/ids"
)

// record is what a site knows about one of its nodes: a version in the high bits, which only that node
// raises, and two flags. Any node may set flagDown. The larger record wins, so a claim overrides the
// version that it was made against, and the node refutes it with a new version.
type record uint64

const (
	// flagVote is set while the node finds that most of the peer site's nodes do not answer.
	flagVote record = 1 << iota
	flagDown
	versionUnit
	flagMask = versionUnit - 1
)

func (r record) isDown() bool { return r&flagDown != 0 }

// isVoting ignores the vote of a node that is down, since that node cannot withdraw it.
func (r record) isVoting() bool { return r&flagMask == flagVote }

type tableEntry struct {
	node   ids.NodeID
	record record
}

// table holds the record of each node of a site, in ascending order of nodes.
type table []tableEntry

// An encoded entry is the node (4 bytes) and the record (8).
const entrySize = 12

func (t table) encode() []byte {
	encoded := make([]byte, 0, len(t)*entrySize)
	for _, entry := range t {
		encoded = binary.BigEndian.AppendUint32(encoded, uint32(entry.node))
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(entry.record))
	}
	return encoded
}

func (t table) getDigest() uint64 { return xxh3.Hash(t.encode()) }

func decodeTable(encoded []byte) (table, error) {
	if len(encoded)%entrySize != 0 {
		return nil, fmt.Errorf("liveness table length %d is not a multiple of %d", len(encoded), entrySize)
	}
	decoded := make(table, 0, len(encoded)/entrySize)
	for ; len(encoded) > 0; encoded = encoded[entrySize:] {
		decoded = append(decoded, tableEntry{ids.NodeID(binary.BigEndian.Uint32(encoded)), record(binary.BigEndian.Uint64(encoded[4:]))})
	}
	return decoded, nil
}
