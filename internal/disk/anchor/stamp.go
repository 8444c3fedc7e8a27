package anchor

import (
	"log/slog"
	"sync"
	"time"
)

const (
	// stampInterval is the least time between two writes of the stamp.
	stampInterval = 20 * time.Millisecond
	// maxStampAge bounds the time from a stamp to the write that follows it. A restore of the file takes longer.
	maxStampAge = 200 * time.Millisecond
	// maxRenewalCount bounds the stamps that follow one write on a machine that keeps stalling.
	maxRenewalCount = 3
)

// invalidStamp matches no file. It differs from the zeros in the file of a release that wrote no stamp.
var invalidStamp = Record{0, 0, 1}

// failedStamp marks a file that has missed a write. No statement of the operator overrides it.
var failedStamp = Record{0, 0, 2}

// StampedFile is a File that detects whether it may itself be a restored copy. Its stamp holds the hash of the kernel's
// boot id, the file's inode number and the time of the last write. The restore of a machine changes the first, and
// that of the file changes its inode or its change time.
type StampedFile struct {
	file       *File
	stampIndex int
	// bootHash is 0 if the kernel has no boot id.
	bootHash, inode uint64
	mayBeRestored   bool

	// mutex orders the writes, so that no stamp follows failedStamp.
	mutex                     sync.Mutex
	isStamping, isInvalidated bool
	lastStampTime             int64
}

// NewStampedFile must precede all writes to file. It reserves the record at stampIndex.
// isStampExpected means that the previous run wrote stamps, so that a stamp that reads as zeros is damaged or truncated.
// isNeverRestored is the operator's statement about this machine, with which any file that has its first record counts as current.
func NewStampedFile(file *File, stampIndex int, isStampExpected, isNeverRestored bool) *StampedFile {
	identity := file.readIdentity()
	f := &StampedFile{file: file, stampIndex: stampIndex, bootHash: identity.BootHash, inode: identity.Inode}
	stamp := file.ReadRecord(stampIndex)
	needsNoStamp := (isNeverRestored || !isStampExpected && stamp == Record{}) && stamp != failedStamp && file.ReadRecord(0) != Record{}
	isStampCurrent := f.bootHash != 0 && stamp[0] == f.bootHash && time.Duration(identity.ChangeTime.UnixNano()-int64(stamp[2])).Abs() < maxStampAge
	isStampValid := isStampCurrent && stamp[1] == f.inode
	file.onSyncFailure.Store(new(f.invalidate))
	if f.mayBeRestored = !isStampValid && !needsNoStamp; !f.mayBeRestored {
		f.StartStamping()
	} else if stamp != failedStamp {
		f.WriteRecord(stampIndex, invalidStamp)
	}
	return f
}

// MayBeRestored is false if the file had every record that this machine had written to it when the process started.
func (f *StampedFile) MayBeRestored() bool { return f.mayBeRestored }

// StartStamping declares that the file is up to date. Until then, MayBeRestored stays true across restarts.
func (f *StampedFile) StartStamping() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isStamping = true
	f.renewStampLocked(stampInterval)
	f.renewStalledStampLocked()
}

// ReadRecord is File.ReadRecord.
func (f *StampedFile) ReadRecord(index int) Record { return f.file.ReadRecord(index) }

// WriteRecord is File.WriteRecord. After any failed write or sync, MayBeRestored is true at the next start.
func (f *StampedFile) WriteRecord(index int, record Record) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.renewStampLocked(stampInterval)
	f.file.WriteRecord(index, record)
	if f.renewStalledStampLocked(); f.file.hasFailed.Load() {
		f.invalidateLocked()
	}
}

func (f *StampedFile) invalidate() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.invalidateLocked()
}

// invalidateLocked keeps the file if it can, because its records may still show that a disk is old or lost.
func (f *StampedFile) invalidateLocked() {
	if f.isInvalidated {
		return
	}
	f.isInvalidated = true
	if f.file.writeSlot(f.stampIndex, failedStamp) == nil {
		return
	}
	if err := f.file.remove(); err != nil {
		slog.Error("cannot invalidate the anchor file, which lacks a write; delete it before the next start", "error", err)
	}
}

// renewStalledStampLocked follows a write. If that has stalled, the file's change time would look like that of a restore.
func (f *StampedFile) renewStalledStampLocked() {
	for range maxRenewalCount {
		f.renewStampLocked(maxStampAge / 2)
	}
}

func (f *StampedFile) renewStampLocked(minAge time.Duration) {
	if !f.isStamping || f.isInvalidated {
		return
	}
	if now := time.Now().UnixNano(); time.Duration(now-f.lastStampTime).Abs() >= minAge {
		f.lastStampTime = now
		f.file.WriteRecord(f.stampIndex, Record{f.bootHash, f.inode, uint64(now)})
	}
}
