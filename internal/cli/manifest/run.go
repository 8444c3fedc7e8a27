package manifest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"serafin.example/store/client"
	"serafin.example/store/internal/net/tcpsocket"
)

const (
	// DefaultConcurrency hides the round trip between the sites.
	DefaultConcurrency = 256
	// MaxConcurrency leaves most of a node's requests to signers.
	MaxConcurrency = 1024
	// maxPendingCount bounds the lines whose results wait for that of an earlier line.
	maxPendingCount = 8192
	// recentIdentityCount is the distance in lines up to which a dry run compares two lines with one identity. It exceeds maxPendingCount.
	recentIdentityCount = 1 << 15
	// maxOpenFileCount bounds the documents of all lines in progress.
	maxOpenFileCount = 2048
	// The documents and the lines in progress each get one descriptorShareDivisor-th of the descriptors. The rest is for idle connections.
	descriptorShareDivisor = 4
	// maxUnfinishedCount unfinished lines end a run. Fewer must not block the lines behind them.
	maxUnfinishedCount = 8
)

// Options configures ImportManifest.
type Options struct {
	Store     Store
	Directory *Directory
	IsDryRun  bool
	// Concurrency is the number of lines in progress, from 1 to MaxConcurrency.
	Concurrency int
}

// task is a line in progress. Its other fields are final once done is closed.
type task struct {
	done   chan struct{}
	result *Result
	// firstContent, in a dry run, describes the line that would be imported under this line's identity.
	firstContent newContent
}

// newContent is the zero value if there is no such line.
type newContent struct {
	lineNumber int
	digest     client.Hash
	// fingerprint ignores what the store normalizes, such as a stated default.
	fingerprint string
}

// ImportManifest imports the lines of input concurrently, in bounded memory. It calls report with their results, in
// the order of the lines and from the caller's goroutine. It returns nil if each line has a result, even a bad one.
// Otherwise a read of input may still be in progress.
func ImportManifest(ctx context.Context, input io.Reader, options Options, report func(Result) error) error {
	ctx, cancel := context.WithCancel(ctx)
	descriptorShare := max(tcpsocket.ReadDescriptorLimit()/descriptorShareDivisor, 1)
	options.Concurrency = min(options.Concurrency, descriptorShare)
	fileSlotCount := int64(min(maxOpenFileCount, descriptorShare))
	d := &dispatcher{
		importer:  lineImporter{Options: options, uploadBudget: semaphore.NewWeighted(maxUploadSize)},
		pending:   make(chan *task, maxPendingCount),
		lineSlots: semaphore.NewWeighted(int64(options.Concurrency)), fileSlots: semaphore.NewWeighted(fileSlotCount),
		fileSlotCount: fileSlotCount, cancel: cancel, unfinishedLines: map[client.Hash]int{},
	}
	d.recentTasks, _ = simplelru.NewLRU[client.Hash, *task](recentIdentityCount, nil) // Fails only for a capacity below 1.
	var readErr error
	go func() {
		defer close(d.pending)
		readErr = d.dispatchLines(ctx, input)
	}()
	defer func() {
		cancel()
		_ = d.lineSlots.Acquire(context.Background(), int64(options.Concurrency)) // Waits for all lines in progress.
	}()
	for {
		current, isOpen := receiveTask(ctx, d.pending)
		switch {
		case current == nil && (isOpen || ctx.Err() != nil):
			return d.getStopReason(ctx)
		case current == nil:
			return readErr
		}
		<-current.done
		result := *current.result
		current.result = nil // recentTasks retains the task.
		if result.Outcome == Unfinished && ctx.Err() != nil {
			continue // The reason for the stop stands for all such lines.
		}
		if err := report(result); err != nil {
			return err
		}
	}
}

// receiveTask prefers a queued task to the end of ctx, so that each finished line is reported.
func receiveTask(ctx context.Context, pending <-chan *task) (received *task, isOpen bool) {
	if len(pending) > 0 {
		return <-pending, true
	}
	select {
	case received, isOpen = <-pending:
		return received, isOpen
	case <-ctx.Done():
		return nil, true
	}
}

// dispatcher starts a goroutine for each line.
type dispatcher struct {
	importer             lineImporter
	pending              chan *task
	lineSlots, fileSlots *semaphore.Weighted
	fileSlotCount        int64
	// recentTasks maps the digest of an identity to its last line.
	recentTasks *simplelru.LRU[client.Hash, *task]
	cancel      context.CancelFunc

	mutex sync.Mutex
	// unfinishedLines maps the digest of an identity to the number of its unfinished line.
	unfinishedLines map[client.Hash]int
	stopReason      error
}

func (d *dispatcher) dispatchLines(ctx context.Context, input io.Reader) error {
	for source, err := range readLines(input) {
		if err != nil {
			return err
		}
		parsed, err := parseEntry(source)
		current := &task{done: make(chan struct{}), result: &Result{LineNumber: source.number, Source: limitText(parsed.Source), ExternalID: limitText(parsed.ExternalID)}}
		if err != nil {
			current.result.setError(err)
			close(current.done)
		} else if err := d.startTask(ctx, parsed, current); err != nil {
			return err
		}
		select {
		case d.pending <- current:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// limitText keeps each value that the store accepts.
func limitText(text string) string { return fmt.Sprintf("%.255s", text) }

// startTask runs the lines of one identity in their order, so that the first one is imported.
func (d *dispatcher) startTask(ctx context.Context, parsed *entry, current *task) error {
	fileCount := min(int64(len(parsed.Documents)), d.fileSlotCount)
	if err := d.fileSlots.Acquire(ctx, fileCount); err != nil {
		return err
	}
	if err := d.lineSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	key := client.Hash(sha256.Sum256(fmt.Appendf(nil, "%q", parsed.getIdentity())))
	previous, _ := d.recentTasks.Peek(key)
	d.recentTasks.Add(key, current)
	go func() {
		defer d.lineSlots.Release(1)
		defer d.fileSlots.Release(fileCount)
		defer close(current.done)
		if previous != nil {
			<-previous.done
			current.firstContent = previous.firstContent
		}
		if lineNumber := d.findUnfinishedLine(key); lineNumber > 0 {
			current.result.Outcome, current.result.Message = Unfinished, fmt.Sprintf("line %d has the same identity and is unfinished", lineNumber)
		} else if err := d.importer.importEntry(ctx, parsed, current); err != nil {
			current.result.setError(err)
			d.observeFailure(ctx, key, current.result)
		}
	}()
	return nil
}

// findUnfinishedLine returns 0 if every earlier line with the identity has a verdict.
func (d *dispatcher) findUnfinishedLine(identityDigest client.Hash) (lineNumber int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.unfinishedLines[identityDigest]
}

// observeFailure stops the run if the cluster, and not a line, is the cause.
func (d *dispatcher) observeFailure(ctx context.Context, identityDigest client.Hash, result *Result) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if result.Outcome != Unfinished {
		return
	}
	d.unfinishedLines[identityDigest] = result.LineNumber
	if ctx.Err() == nil && (result.affectsAllLines() || len(d.unfinishedLines) >= maxUnfinishedCount) {
		d.stopReason = fmt.Errorf("line %d: %w", result.LineNumber, result.failure)
		d.cancel()
	}
}

func (d *dispatcher) getStopReason(ctx context.Context) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.stopReason != nil {
		return d.stopReason
	}
	return ctx.Err()
}
