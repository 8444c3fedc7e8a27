package wal

// Progress says what the log file must hold. The file itself cannot: one that has lost its last
// records looks like one whose last write was torn.
type Progress struct {
	// IsInUse is false while the stores hold all records, so that the loss of the file is harmless.
	IsInUse bool
	Salt    uint64
	// Length is the least length of the file.
	Length int64
	// The file has the records after CheckpointedSequence, and none before AcknowledgedSequence is its last.
	CheckpointedSequence, AcknowledgedSequence uint64
}

// ProgressStore keeps the Progress outside the log file.
type ProgressStore interface {
	// GetProgress returns the last value that was set, or after a power loss any since the last Sync.
	GetProgress() Progress
	// SetProgress precedes every acknowledgement, so it must not wait for the disk.
	SetProgress(Progress) error
	Sync() error
}

// discardedProgress is the ProgressStore of a log that trusts its header.
type discardedProgress struct{ salt uint64 }

func (p discardedProgress) GetProgress() Progress    { return Progress{Salt: p.salt} }
func (discardedProgress) SetProgress(Progress) error { return nil }
func (discardedProgress) Sync() error                { return nil }
