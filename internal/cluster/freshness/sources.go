package freshness

import (
	"context"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

var errMalformed = errors.New("the message does not have one part for each source")

// sourceList encodes and compares the messages of a round, which have one length-prefixed part for each Source.
type sourceList []Source

func (l sourceList) encodeQueries(target ids.NodeID) (encoded []byte) {
	for _, source := range l {
		var query []byte
		if source.NewQuery != nil {
			query = source.NewQuery(target)
		}
		encoded = protowire.AppendBytes(encoded, query)
	}
	return encoded
}

func (l sourceList) answerQueries(request *transport.Request) {
	queries, err := l.decodeParts(request.Payload)
	var encoded []byte
	for index, query := range queries {
		encoded = protowire.AppendBytes(encoded, l[index].GetVersion(request.From, query))
	}
	request.Answer(encoded, err)
}

// decodeParts ignores further parts, which a later release may add.
func (l sourceList) decodeParts(encoded []byte) ([][]byte, error) {
	parts := make([][]byte, len(l))
	for index := range parts {
		part, length := protowire.ConsumeBytes(encoded)
		if length < 0 {
			return nil, errMalformed
		}
		parts[index], encoded = part, encoded[length:]
	}
	return parts, nil
}

func (l sourceList) areAllCurrent(node ids.NodeID, versions [][]byte) bool {
	for index, source := range l {
		if !source.IsCurrent(node, versions[index]) {
			return false
		}
	}
	return true
}

func (l sourceList) catchUpAll(ctx context.Context, node ids.NodeID, versions [][]byte) error {
	for index, source := range l {
		if source.IsCurrent(node, versions[index]) {
			continue
		}
		if err := source.CatchUp(ctx, node, versions[index]); err != nil {
			return err
		}
	}
	return nil
}
