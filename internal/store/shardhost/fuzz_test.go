package shardhost

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeCallAndResponse(f *testing.F) {
	const shardCount = 4
	host := &Host{options: Options{ShardCount: shardCount}}
	f.Add([]byte{0, 0, 0, shardCount - 1})
	f.Add([]byte{statusRedirected, 0, 0, 0, 1})
	f.Fuzz(func(t *testing.T, payload []byte) {
		if id, _, err := host.decodeCall(payload); err == nil {
			require.Less(t, int(id), shardCount)
		}
		if result, err := decodeResponse(payload); err == nil {
			require.Equal(t, payload[0] == statusServed, result.reply != nil)
		}
	})
}
