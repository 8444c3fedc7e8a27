package wal

import (
	"context"
	"time"

	"serafin.example/store/internal/base/clock"
)

const (
	// streamFiller has empty records, which no store replays. One keeps the last acknowledged record out of the segments that are overwritten next.
	streamFiller StreamID = 0
	// overwriteInterval separates the writes of whole segments, each of which delays one commit.
	overwriteInterval = 20 * time.Millisecond
)

// OverwriteRecords returns once the file has no byte of any record that was appended before the call.
func (l *Log) OverwriteRecords(ctx context.Context) error {
	l.mutex.Lock()
	l.segments.markStale()
	l.mutex.Unlock()
	for {
		if isComplete, err := l.requestOverwrite(); isComplete || err != nil {
			return err
		}
		if err := clock.Sleep(ctx, overwriteInterval); err != nil {
			return err
		}
	}
}

func (l *Log) requestOverwrite() (isComplete bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.segments.staleSet == 0 {
		return l.progress.AcknowledgedSequence >= l.overwriteSequence, l.failure
	}
	l.isOverwriteDue, l.isCheckpointDue = true, l.isCheckpointDue || len(l.segments.closed) > 0 && len(l.segments.free) == 0
	l.startCheckpointIfDue()
	l.job.Schedule()
	return false, l.failure
}

// prepareOverwrite makes the next write start another segment, if that is due and needs no wait. It requires the mutex.
func (l *Log) prepareOverwrite() {
	if !l.isOverwriteDue || l.isWriting || l.failure != nil || !l.segments.abandonCurrent() {
		return
	}
	if l.isOverwriteDue = false; len(l.waiting) == 0 {
		l.queueRecord(streamFiller, nil, func(error) {})
	}
}
