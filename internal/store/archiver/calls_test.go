package archiver

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestCallerOfRelease03GetsAnErrorForUnreadableFiles(t *testing.T) {
	for _, acceptsUnreadableFiles := range []bool{false, true} {
		encoded, err := encodeNodeReply(nodeCall{AcceptsUnreadableFiles: acceptsUnreadableFiles}, nodeReply{UnreadableFiles: make([]ids.FileKey, 1)}, nil)
		require.NoError(t, err)
		var reply nodeReply
		require.NoError(t, json.Unmarshal(encoded, &reply))
		require.Equal(t, acceptsUnreadableFiles, reply.Error == "", reply.Error)
	}
}
