package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadFrame(f *testing.F) {
	f.Add(append(appendFrameHeader(nil, frameRequest, 3, 9, 7), "payload"...))
	f.Add(bytes.Repeat([]byte{0xff}, frameHeaderSize))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := frameReader{source: bytes.NewReader(input)}
		if decoded, err := reader.readFrame(); err == nil {
			encoded := append(appendFrameHeader(nil, decoded.kind, decoded.method, decoded.callID, len(decoded.payload)), decoded.payload...)
			require.Equal(t, input[:len(encoded)], encoded)
		}
	})
}
