package blob

import (
	"hash/crc32"

	"serafin.example/store/internal/base/iobuffer"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// knownPrefix describes bytes that the reader of a chunk has. The reply omits them if the chunk starts with their checksum.
// A collision costs only a second transfer, because the reader verifies the SHA-256 of the whole file.
type knownPrefix struct {
	length, checksum uint32
	// Only the reader has content, which it borrows, and isOmitted.
	content   iobuffer.Shared
	isOmitted bool
}

func newKnownPrefix(content iobuffer.Shared) knownPrefix {
	return knownPrefix{length: uint32(len(content.Data)), checksum: crc32.Checksum(content.Data, castagnoliTable), content: content}
}

// appendChunk adds chunk to the parts of a reply.
func (p knownPrefix) appendChunk(parts [][]byte, chunk []byte) [][]byte {
	switch {
	case p.length == 0:
		return append(parts, chunk)
	case int64(p.length) <= int64(len(chunk)) && crc32.Checksum(chunk[:p.length], castagnoliTable) == p.checksum:
		return append(parts, []byte{1}, chunk[p.length:])
	default:
		return append(parts, []byte{0}, chunk)
	}
}

// joinChunk returns content followed by rest. The caller releases it.
func (p knownPrefix) joinChunk(rest []byte) iobuffer.Shared {
	var chunk iobuffer.Sequence
	chunk.AppendPart(p.content)
	chunk.AppendPart(iobuffer.Shared{Data: rest})
	return chunk.TakePrefix(chunk.Size)
}

// runWithoutPrefixes lets a node read whole chunks for another reader, the content of whose prefixes it lacks.
func runWithoutPrefixes(reads []*chunkRead, readChunks func()) {
	prefixes := make([]knownPrefix, len(reads))
	for index, read := range reads {
		prefixes[index], read.prefix = read.prefix, knownPrefix{}
	}
	readChunks()
	for index, read := range reads {
		read.prefix = prefixes[index]
	}
}
