package transfer

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

func FuzzReadExport(f *testing.F) {
	const content = "0123456789"
	f.Add([]byte{11: 2, 15: 8})
	f.Fuzz(func(t *testing.T, request []byte) {
		timer := time.NewTimer(exportTimeout)
		defer timer.Stop()
		backlog := &Backlog{exports: map[uint64]*export{0: {[]byte(content), timer}}}
		if fragment, err := backlog.readExport(request); err == nil {
			require.Contains(t, content, string(fragment))
		}
	})
}

// FuzzStreamMessages checks that no message after the opening one leaves a stream behind.
func FuzzStreamMessages(f *testing.F) {
	var sender Stream
	f.Add(append(sender.encodeHeader(kindSegment, 0), "chunk"...), sender.encodeHeader(kindCommit, 1))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		receiver := &Receiver{ctx: t.Context(), options: ReceiverOptions{
			IdleTimeout: time.Hour,
			OpenSink:    func(ids.NodeID, []byte) (Destination, error) { return Destination{Sink: newTestSink()}, nil },
			StartTask:   func(func(context.Context)) error { return context.Canceled },
		}}
		for _, payload := range [][]byte{sender.encodeHeader(kindOpen, 0), first, second} {
			_ = receiver.handleMessage(&transport.Request{Payload: bytes.Clone(payload)}) // It may refuse any input.
		}
		receiver.AbortStreams()
		require.Zero(t, receiver.streamCount.Load())
		require.Zero(t, receiver.queuedBytes.Load())
	})
}
