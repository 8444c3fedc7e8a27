// Package pack stores one node's files in append-only pack files.
//
// The log packs are the source of truth: they hold small files, upload times and deletes, written
// with one sync per batch. A streamed file has a pack of its own and a commit record in the log.
// The index is checkpointed in the background and can be rebuilt from the packs.
// docs/formats.md describes the files.
package pack

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"

	"serafin.example/store/internal/base/eventloop"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/disk/wal"
	"serafin.example/store/internal/flow/admission"
	"serafin.example/store/internal/flow/pacing"
	"serafin.example/store/internal/net/tcpsocket"
)

// ChunkSize is the maximum length of a chunk, the unit of checksums and reads.
const ChunkSize = 1 << 20

var (
	// ErrNotFound means that the store holds no durable copy of the file.
	ErrNotFound = errors.New("file not found")
	// ErrCorrupt means that the copy was damaged or missing on disk. It counts as absent from now on.
	ErrCorrupt = errors.New("file is corrupt")
	// ErrStillCorrupt is the ErrNotFound of a later read that has tried the damaged copy again.
	ErrStillCorrupt = fmt.Errorf("%w: its copy is still damaged", ErrNotFound)
	// ErrDiskFull means that a write was refused for lack of space. Reads continue.
	ErrDiskFull = errors.New("disk is full")
	// ErrBusy means that a write was refused because too many are in progress.
	ErrBusy = errors.New("pack store is overloaded")
	// ErrClosed means that Close was called.
	ErrClosed = errors.New("pack store is closed")
)

// Options configures a Store.
type Options struct {
	// FS defaults to vfs.Default.
	FS        vfs.FS
	Directory string
	// DeleteCounterPath is a file outside Directory, by which Open detects a restore of Directory alone. It may be empty.
	DeleteCounterPath string
	// OnRestore is called by an Open that detects such a restore. After an error the next Open detects it again. It may be nil.
	OnRestore func() error
	// Log makes small batches durable. Without it each one syncs its pack. The caller closes it after the Store.
	Log *wal.Log
	// OnFatal is called at most once, after a failed sync or when the index is found damaged. No write
	// succeeds afterwards. It must not block or call the Store.
	OnFatal func(error)
	// Background paces the scrub and compaction. If it is nil, the Store has its own.
	Background *pacing.BackgroundBudget
}

// Info describes a stored file.
type Info struct {
	Size int64
	// UploadTime is the latest upload time, truncated to microseconds.
	UploadTime time.Time
	Origin     Origin
	// StoredOrigin is Origin without the effect of a restore, or of the suspicion of one.
	StoredOrigin Origin
}

// limits holds the bounds on resources. Tests lower them.
type limits struct {
	// packBytes is the length at which a log pack is sealed.
	packBytes int64
	// A checkpoint starts after checkpointBytes of log or checkpointChanges index changes. A start
	// replays about twice that at most.
	checkpointBytes, checkpointChanges int64
	queueBytes                         int64
	writerCount                        int64
	cachedFileCount                    int
}

var defaultLimits = limits{
	packBytes:         256 << 20,
	checkpointBytes:   256 << 20,
	checkpointChanges: 64 << 10,
	queueBytes:        256 << 20,
	writerCount:       int64(min(tcpsocket.ReadDescriptorLimit()/8, 2048)),
	cachedFileCount:   128,
}

// Store is one node's file store. Its methods are safe for concurrent use.
type Store struct {
	background      *pacing.BackgroundBudget
	limits          limits
	disk            *disk
	index           *index
	files           *fileCache
	queue           *writeQueue
	writerSlots     *admission.Budget
	writebackSlots  chan struct{}
	recentChecks    *lru.Cache[packID, recentCheck]
	writeCheckTimes *lru.Cache[writeCheckKey, time.Time]
	checkReads      *syncutil.SharedRuns[location, error]

	// reserveAllowances holds the expiry time of each call of AllowReserve.
	reserveAllowances *lru.Cache[ids.FileKey, time.Time]

	spaceMonitor spaceMonitor
	restore      restoreState
	clockLags    clockLagTable
	deletes      deleteCounter

	// compactionMutex lets one pack be compacted at a time.
	compactionMutex sync.Mutex

	floorMutex sync.Mutex
	epochFloor uint64
	hasFloor   bool

	// activePack is the file of the logWriter, or nil.
	activePack      atomic.Pointer[diskFile]
	putGuard        atomic.Pointer[ScrubGuard]
	arePacksChecked atomic.Bool
	isClosed        atomic.Bool
	// deletedRepairUnixMicro is the result of GetDeletedRepairTime. Only the committer writes it.
	deletedRepairUnixMicro atomic.Int64
	deleteObserver         atomic.Pointer[func()]
	// unconfirmedKeys serves TakeUnconfirmedKeys, and expeditedKeys ExpediteCandidates.
	unconfirmedKeys, expeditedKeys keySet
	closeOnce                      func() error
}

// Open opens or creates the store in options.Directory. It replays the log since the last index
// checkpoint, or all packs if the index is lost or damaged.
func Open(options Options) (*Store, error) {
	// Replicas receive the same files. Jitter keeps those on one disk from checkpointing at once.
	limits, percent := defaultLimits, 60+rand.Int64N(40)
	limits.checkpointBytes = limits.checkpointBytes * percent / 100
	limits.checkpointChanges = limits.checkpointChanges * percent / 100
	s, err := openStore(options, limits)
	if err != nil {
		return nil, fmt.Errorf("open pack store %s: %w", options.Directory, err)
	}
	return s, nil
}

func openStore(options Options, limits limits) (_ *Store, err error) {
	if options.FS == nil {
		options.FS = vfs.Default
	}
	d := &disk{fs: options.FS, directory: options.Directory, onFatal: options.OnFatal}
	s := &Store{
		limits:         limits,
		background:     cmp.Or(options.Background, pacing.NewBackgroundBudget(nil)),
		disk:           d,
		queue:          &writeQueue{maxBytes: limits.queueBytes},
		writerSlots:    admission.NewBudget(limits.writerCount, admission.CauseRequestCount, "streamed files"),
		writebackSlots: make(chan struct{}, writebackCount),
		checkReads:     syncutil.NewSharedRuns[location, error](recentCheckCount),
	}
	s.SetPutGuard(func(_ ids.FileKey, verify func() error) error { return verify() })
	if s.files, err = newFileCache(d, limits.cachedFileCount); err != nil {
		return nil, err
	}
	if s.recentChecks, err = lru.New[packID, recentCheck](recentCheckCount); err != nil {
		return nil, err
	}
	if s.writeCheckTimes, err = lru.New[writeCheckKey, time.Time](writeCheckCount); err != nil {
		return nil, err
	}
	if s.reserveAllowances, err = lru.New[ids.FileKey, time.Time](reserveAllowanceCount); err != nil {
		return nil, err
	}
	for _, name := range []string{"", logDirectory, streamedDirectory, pendingDirectory, truncatedDirectory} {
		if err := d.makeDirectory(d.getPath(name)); err != nil {
			return nil, err
		}
	}
	lock, err := d.fs.Lock(d.getPath(lockFile))
	if err != nil {
		return nil, fmt.Errorf("lock the directory: %w", err)
	}
	redo := &redoStore{disk: d}
	if options.Log != nil {
		if err := options.Log.OpenStream(wal.StreamPack, redo); err != nil {
			return nil, errors.Join(err, lock.Close())
		}
	}
	checkpointer, err := s.recoverIndex()
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	s.loadWatermark()
	s.loadClockLags()
	s.loadDeleteCounter(options.DeleteCounterPath, options.OnRestore)
	s.startCommitter(checkpointer, options.Log, redo, lock)
	return s, nil
}

func (s *Store) startCommitter(checkpointer *checkpointer, writeAheadLog *wal.Log, redo *redoStore, lock io.Closer) {
	c := &committer{
		store: s,
		log: logWriter{
			disk: s.disk, redo: redo, packBytes: min(s.limits.packBytes, s.disk.readSpace().getMaxPackBytes()), onFailedBatch: s.index.packs.markUntrackedCopy,
			publishFile: s.activePack.Store, id: checkpointer.logEnd.pack,
		},
		checkpointer:  checkpointer,
		uploads:       make(map[ids.FileKey]provenance),
		writeAheadLog: writeAheadLog,
		logResults:    make(chan error, 1),
		result:        make(chan error, 1),
	}
	c.job = eventloop.NewJob(eventloop.PriorityBatch, c.runOnce)
	s.queue.consumer = c.job
	s.closeOnce = sync.OnceValue(func() error {
		s.queue.close()
		err := <-c.result
		s.saveDeleteCounterOrWarn()
		s.isClosed.Store(true)
		s.files.close()
		return errors.Join(err, s.index.db.close(), lock.Close())
	})
}

// Close completes the queued writes, checkpoints the index and releases the directory.
func (s *Store) Close() error { return s.closeOnce() }

// Put stores a file of at most ChunkSize bytes, whose hash the caller has verified. For a file held
// with an intact copy it only renews the upload time; a corrupt copy is replaced.
//
// Put does not block. done runs once the change is durable, or before Put returns if the request is
// refused, and must not block. data is never modified, and not retained after done.
func (s *Store) Put(key ids.FileKey, data []byte, uploadTime time.Time, origin Origin, done func(isNew bool, err error)) {
	s.PutParts(key, [][]byte{data}, uploadTime, origin, done)
}

// PutParts is Put for the concatenation of parts.
func (s *Store) PutParts(key ids.FileKey, parts [][]byte, uploadTime time.Time, origin Origin, done func(isNew bool, err error)) {
	r := &request{logRecord: logRecord{payload: parts}, done: done}
	size := r.getHeldLength()
	if size > ChunkSize {
		done(false, fmt.Errorf("data has %d bytes, but Put accepts at most %d", size, ChunkSize))
		return
	}
	r.header = header{kind: kindFile, key: key, size: int64(size), uploadUnixMicro: uploadTime.UnixMicro(), origin: origin}
	if err := s.queue.addRequest(r); err != nil {
		done(false, err)
	}
}

// SetPutGuard sets the guard under which Put verifies a copy that the store already holds.
func (s *Store) SetPutGuard(guard ScrubGuard) { s.putGuard.Store(&guard) }

// RenewFiles durably raises the upload time of each held file to at least that in copies, and strengthens its origin likewise.
func (s *Store) RenewFiles(copies []Copy) error {
	requests := make([]*request, len(copies))
	for index, file := range copies {
		requests[index] = new(request)
		requests[index].header = header{kind: kindRenewal, key: file.Key, uploadUnixMicro: file.UploadTime.UnixMicro(), origin: file.Origin}
	}
	return s.commitAndWait(requests...)
}

// Stat consults the index only, which holds only durable files.
func (s *Store) Stat(key ids.FileKey) (Info, error) {
	e, err := s.getCopyEntry(key)
	if err != nil {
		return Info{}, err
	}
	if e.isDamaged {
		return Info{}, ErrNotFound
	}
	return s.describeEntry(e), nil
}

// GetGroupSummary returns the summary of the files held in group.
func (s *Store) GetGroupSummary(group ids.FileGroup) (summary Summary) {
	for _, bucket := range s.index.getBucketSummaries(group) {
		summary.addSummary(bucket)
	}
	return summary
}

// GetBucketSummaries returns the BucketCount summaries of group, in key order, without the distinct keys of excluded.
func (s *Store) GetBucketSummaries(group ids.FileGroup, excluded ...ids.FileKey) []Summary {
	buckets := s.index.getBucketSummaries(group)
	for _, key := range excluded {
		if e, err := s.getCopyEntry(key); err == nil && key.GetGroup() == group {
			buckets.replaceEntry(key, e, entry{})
		}
	}
	return buckets[:]
}

// List returns the first limit files with start <= key <= end, in ascending order.
func (s *Store) List(start, end ids.FileKey, limit int) (files []ids.FileInfo, err error) {
	indexed, err := s.index.listFiles(start, end, limit, entry.isPresent)
	for _, file := range indexed {
		files = append(files, ids.FileInfo{Key: file.key, Size: file.size})
	}
	return files, err
}

// Copy is the key of a stored file and its description.
type Copy struct {
	Key ids.FileKey
	Info
}

// ListCopies is List with the upload times.
func (s *Store) ListCopies(start, end ids.FileKey, limit int) ([]Copy, error) {
	return s.listCopies(start, end, limit, entry.isPresent)
}

// ListHeldCopies is ListCopies with the damaged copies.
func (s *Store) ListHeldCopies(start, end ids.FileKey, limit int) ([]Copy, error) {
	return s.listCopies(start, end, limit, entry.hasCopy)
}

func (s *Store) listCopies(start, end ids.FileKey, limit int, isListed func(entry) bool) (copies []Copy, err error) {
	files, err := s.index.listFiles(start, end, limit, isListed)
	for _, file := range files {
		copies = append(copies, Copy{file.key, s.describeEntry(file.entry)})
	}
	return copies, err
}

// getCopyEntry also returns the entry of a damaged copy.
func (s *Store) getCopyEntry(key ids.FileKey) (entry, error) {
	if s.isClosed.Load() {
		return entry{}, ErrClosed
	}
	e, err := s.index.getEntry(key)
	if err == nil && !e.hasCopy() {
		err = ErrNotFound
	}
	return e, err
}

func (s *Store) checkWritable() error {
	if s.isClosed.Load() {
		return ErrClosed
	}
	return s.disk.getFatalError()
}

// commitAndWait commits requests, in one batch if they fit, and frees the streamed packs that they
// supersede. Each request's result is valid if the error is nil.
func (s *Store) commitAndWait(requests ...*request) (failure error) {
	errs := make([]error, len(requests))
	var pending sync.WaitGroup
	pending.Add(len(requests))
	for index, r := range requests {
		r.done = func(_ bool, err error) {
			errs[index] = err
			pending.Done()
		}
		if err := s.queue.addRequest(r); err != nil {
			r.done(false, err)
		}
	}
	pending.Wait()
	for index, r := range requests {
		if errs[index] == nil {
			s.removeStreamedPack(r.key, r.superseded)
		}
	}
	return cmp.Or(errs...)
}

// runTask runs task on the committer, so no record is written or applied meanwhile.
func (s *Store) runTask(task func(*committer) error) error {
	return s.commitAndWait(&request{task: task})
}
