package transfer

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/flow/pacing"
	"serafin.example/store/internal/net/transport"
)

const (
	// MaxExportSize is the limit for the reply to one pull.
	MaxExportSize = 4 << 20
	// maxExportedBytes bounds the replies that a node holds for all pullers.
	maxExportedBytes = 64 << 20
	// exportTimeout is the time without a read after which a prepared reply is discarded.
	exportTimeout      = 30 * time.Second
	backlogCallTimeout = 10 * time.Second
	// A ticket is an export's id (8 bytes) and length (4). A read is the id, an offset (4) and a length (4).
	ticketSize     = 12
	exportReadSize = 16
)

// Backlog pulls bytes from other nodes at the rate that the link has to spare.
//
// A pull has two phases. The source prepares the whole reply in memory, and the puller then reads it
// in paced fragments. So a large file is no burst in the router's queue, and the round-trip time of a
// fragment contains no disk access.
type Backlog struct {
	links  *Links
	origin time.Time
	// turn is held by the pull that is requesting fragments.
	turn chan struct{}
	// fragmentFinished wakes the holder of turn.
	fragmentFinished chan struct{}

	pacerMutex sync.Mutex
	pacer      pacing.Controller

	exportMutex   sync.Mutex
	exports       map[uint64]*export
	exportedBytes int
}

type export struct {
	data  []byte
	timer *time.Timer
}

// PrepareFunc builds the reply to a pull, of at most MaxExportSize bytes, and passes it to done. It must not block.
type PrepareFunc func(request []byte, done func(reply []byte, err error))

// NewBacklog registers the handlers that serve other nodes' pulls.
func NewBacklog(links *Links, pacer pacing.Controller, prepare PrepareFunc) *Backlog {
	b := &Backlog{
		links: links, origin: pacing.GetOrigin(time.Now()), pacer: pacer, exports: map[uint64]*export{},
		turn: make(chan struct{}, 1), fragmentFinished: make(chan struct{}, 1),
	}
	links.options.Transport.Handle(methodPrepareExport, transport.ScopeCluster, func(request *transport.Request) {
		prepare(request.Payload, func(reply []byte, err error) {
			if err == nil {
				reply, err = b.addExport(reply)
			}
			request.Answer(reply, err)
		})
	})
	links.options.Transport.Handle(methodReadExport, transport.ScopeCluster, func(request *transport.Request) {
		fragment, err := b.readExport(request.Payload)
		request.Answer(fragment, err)
	})
	return b
}

func (b *Backlog) addExport(data []byte) (ticket []byte, err error) {
	id := rand.Uint64()
	b.exportMutex.Lock()
	defer b.exportMutex.Unlock()
	if b.exportedBytes+len(data) > maxExportedBytes {
		return nil, fmt.Errorf("prepared replies exceed %d bytes", maxExportedBytes)
	}
	b.exportedBytes += len(data)
	b.exports[id] = &export{data, time.AfterFunc(exportTimeout, func() {
		b.exportMutex.Lock()
		defer b.exportMutex.Unlock()
		b.removeExportLocked(id)
	})}
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, id), uint32(len(data))), nil
}

func (b *Backlog) removeExportLocked(id uint64) {
	if found := b.exports[id]; found != nil {
		found.timer.Stop()
		b.exportedBytes -= len(found.data)
		delete(b.exports, id)
	}
}

// readExport discards the export with its last fragment.
func (b *Backlog) readExport(request []byte) ([]byte, error) {
	if len(request) != exportReadSize {
		return nil, fmt.Errorf("export read has length %d, expected %d", len(request), exportReadSize)
	}
	id, start := binary.BigEndian.Uint64(request), int(binary.BigEndian.Uint32(request[8:]))
	end := start + int(binary.BigEndian.Uint32(request[12:]))
	b.exportMutex.Lock()
	defer b.exportMutex.Unlock()
	found := b.exports[id]
	switch {
	case found == nil || end > len(found.data):
		return nil, fmt.Errorf("export %#x has expired or has no range [%d, %d)", id, start, end)
	case end == len(found.data):
		b.removeExportLocked(id)
	default:
		found.timer.Reset(exportTimeout)
	}
	return found.data[start:end], nil
}

// pull is the receiving state of one reply.
type pull struct {
	node ids.NodeID
	id   uint64
	data []byte
	// pendingFragments counts the requested fragments that have not ended.
	pendingFragments sync.WaitGroup
	fail             context.CancelCauseFunc
}

// Pull sends request to the PrepareFunc of node and returns its reply. Concurrent pulls share one pacer.
func (b *Backlog) Pull(ctx context.Context, node ids.NodeID, request []byte) ([]byte, error) {
	message := Message{Node: node, Channel: transport.ChannelBulkBacklog, Method: methodPrepareExport, Timeout: backlogCallTimeout}
	// No request waits for the backlog, and an abandoned pull would leave its export behind. So a silent
	// node is left only when its connection fails.
	call := b.links.BeginCall(message, request)
	select {
	case <-call.finished:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	ticket, err := call.reply, call.err
	if err != nil {
		return nil, err
	}
	if len(ticket) != ticketSize || binary.BigEndian.Uint32(ticket[8:]) > MaxExportSize {
		return nil, fmt.Errorf("node %s sent the invalid ticket %.16x", node, ticket)
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	state := &pull{node: node, id: binary.BigEndian.Uint64(ticket), data: make([]byte, binary.BigEndian.Uint32(ticket[8:])), fail: fail}
	b.requestFragments(ctx, state)
	finished := make(chan struct{})
	go func() {
		state.pendingFragments.Wait()
		close(finished)
	}()
	select {
	case <-finished:
	case <-ctx.Done():
	}
	if err := context.Cause(ctx); err != nil {
		return nil, err
	}
	return state.data, nil
}

// acquireTurn reports false if ctx has ended. Meanwhile it renews the export with empty reads, since the pulls before it may outlast exportTimeout.
func (b *Backlog) acquireTurn(ctx context.Context, state *pull) bool {
	for {
		select {
		case b.turn <- struct{}{}:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(exportTimeout / 3):
			b.startExportRead(state, 0, 0, func([]byte, error) {})
		}
	}
}

// requestFragments returns when all fragments are requested or ctx has ended.
func (b *Backlog) requestFragments(ctx context.Context, state *pull) {
	if !b.acquireTurn(ctx, state) {
		return
	}
	defer func() { <-b.turn }()
	for offset := 0; offset < len(state.data) && ctx.Err() == nil; {
		b.pacerMutex.Lock()
		now := time.Since(b.origin)
		size, delay := b.pacer.ReserveFragment(now, len(state.data)-offset)
		b.pacerMutex.Unlock()
		switch {
		case size > 0:
			b.requestFragment(state, offset, size, now)
			offset += size
			watchdog.ReportProgress(ctx)
		case delay > 0:
			_ = clock.Sleep(ctx, delay)
		default:
			select {
			case <-b.fragmentFinished:
			case <-ctx.Done():
			}
		}
	}
}

func (b *Backlog) startExportRead(state *pull, offset, size int, done func([]byte, error)) {
	request := binary.BigEndian.AppendUint64(make([]byte, 0, exportReadSize), state.id)
	request = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(request, uint32(offset)), uint32(size))
	message := Message{Node: state.node, Channel: transport.ChannelBulkBacklog, Method: methodReadExport, Timeout: backlogCallTimeout}
	b.links.StartCall(message, done, request)
}

func (b *Backlog) requestFragment(state *pull, offset, size int, sendTime time.Duration) {
	state.pendingFragments.Add(1)
	b.startExportRead(state, offset, size, func(fragment []byte, err error) {
		defer state.pendingFragments.Done()
		b.pacerMutex.Lock()
		b.pacer.FinishFragment(time.Since(b.origin), sendTime, size, err == nil)
		b.pacerMutex.Unlock()
		syncutil.Notify(b.fragmentFinished)
		switch {
		case err != nil:
			state.fail(err)
		case len(fragment) != size:
			state.fail(fmt.Errorf("node %s sent a fragment of %d bytes, expected %d", state.node, len(fragment), size))
		default:
			copy(state.data[offset:], fragment)
		}
	})
}
