package anchor

import (
	"sync/atomic"
	"time"
)

const (
	// stampInterval is the least time between two writes of the stamp.
	stampInterval = 20 * time.Millisecond
	// maxStampAge bounds the time from a stamp to the write that follows it. A restore of the file takes longer.
	maxStampAge = 200 * time.Millisecond
)

// invalidStamp matches no file. It differs from the zeros in the file of a release that wrote no stamp.
var invalidStamp = Record{0, 0, 1}

// StampedFile is a File that detects whether it may itself be a restored copy. Its stamp holds the hash of the kernel's
// boot id, the file's inode number and the time of the last write. The restore of a machine changes the first, and
// that of the file changes its inode or its change time.
type StampedFile struct {
	file       *File
	stampIndex int
	// bootHash is 0 if the kernel has no boot id.
	bootHash, inode uint64
	mayBeRestored   bool
	isStamping      atomic.Bool
	lastStampTime   atomic.Int64
}

// NewStampedFile must precede all writes to file. It reserves the record at stampIndex.
// isStampExpected means that the previous run wrote stamps, so that a stamp that reads as zeros is damaged or truncated.
// isNeverRestored is the operator's statement about this machine, with which any file that has its first record counts as current.
func NewStampedFile(file *File, stampIndex int, isStampExpected, isNeverRestored bool) *StampedFile {
	identity := file.readIdentity()
	f := &StampedFile{file: file, stampIndex: stampIndex, bootHash: identity.BootHash, inode: identity.Inode}
	stamp := file.ReadRecord(stampIndex)
	needsNoStamp := (isNeverRestored || !isStampExpected && stamp == Record{}) && file.ReadRecord(0) != Record{}
	isStampCurrent := f.bootHash != 0 && stamp[0] == f.bootHash && time.Duration(identity.ChangeTime.UnixNano()-int64(stamp[2])).Abs() < maxStampAge
	isStampValid := isStampCurrent && stamp[1] == f.inode
	if f.mayBeRestored = !isStampValid && !needsNoStamp; !f.mayBeRestored {
		f.StartStamping()
	} else {
		file.WriteRecord(stampIndex, invalidStamp)
	}
	return f
}

// MayBeRestored is false if the file had every record that this machine had written to it when the process started.
func (f *StampedFile) MayBeRestored() bool { return f.mayBeRestored }

// StartStamping declares that the file is up to date. Until then, MayBeRestored stays true across restarts.
func (f *StampedFile) StartStamping() {
	f.isStamping.Store(true)
	f.renewStamp()
}

// ReadRecord is File.ReadRecord.
func (f *StampedFile) ReadRecord(index int) Record { return f.file.ReadRecord(index) }

// WriteRecord is File.WriteRecord.
func (f *StampedFile) WriteRecord(index int, record Record) {
	f.renewStamp()
	f.file.WriteRecord(index, record)
}

func (f *StampedFile) renewStamp() {
	if !f.isStamping.Load() {
		return
	}
	if now := time.Now().UnixNano(); time.Duration(now-f.lastStampTime.Load()).Abs() >= stampInterval {
		f.lastStampTime.Store(now)
		f.file.WriteRecord(f.stampIndex, Record{f.bootHash, f.inode, uint64(now)})
	}
}
