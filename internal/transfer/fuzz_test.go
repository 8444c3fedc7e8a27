package transfer

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/transport"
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
	f.Add(append(sender.encodeHeader(kindChunk, 0), "chunk"...), sender.encodeHeader(kindCommit, 1))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var tasks []func(context.Context)
		canWrite := make(chan struct{})
		close(canWrite)
		receiver := &Receiver{queues: map[streamKey]chan *transport.Request{}, options: ReceiverOptions{
			IdleTimeout: time.Millisecond,
			OpenSink: func(ids.NodeID, []byte) (Sink, error) {
				return &testSink{canWrite: canWrite, aborted: make(chan struct{})}, nil
			},
			StartTask: func(task func(context.Context)) error {
				tasks = append(tasks, task)
				return nil
			},
		}}
		for _, payload := range [][]byte{sender.encodeHeader(kindOpen, 0), first, second} {
			_ = receiver.enqueueMessage(&transport.Request{Payload: bytes.Clone(payload)}) // It may refuse any input.
		}
		for _, task := range tasks {
			task(t.Context())
		}
		require.Empty(t, receiver.queues)
	})
}
