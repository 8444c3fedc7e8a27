// Package timing attributes the duration of a request to stages, and each stage to the node that it waited for.
package timing

import (
	"context"
	"sync"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
)

// Stage is one kind of wait. The stages of a request do not overlap.
type Stage uint8

// The stages, in the order in which an action passes them.
const (
	// StageAdmission is the wait for a turn on a saturated link or cluster.
	StageAdmission Stage = iota
	// StageBody is the wait for the client's bytes.
	StageBody
	// StageLocalCopies is the wait until a new file is durable at this site.
	StageLocalCopies
	// StagePeerCopies is the wait, before the step is submitted, until a new file is durable at the peer site.
	StagePeerCopies
	// StageFileRead is the wait for the replicas that pin, check or read stored files.
	StageFileRead
	// StageCommit is the call to the shard's leader at this site, with its Raft commit.
	StageCommit
	// StageGate is the time for which the peer site held the step back until files had arrived.
	StageGate
	// StageConfirmation is the rest of the leader's wait, normally for the link and the peer site's commit.
	StageConfirmation
	// StageCount is the number of stages.
	StageCount
)

var stageNames = [StageCount]string{"admission", "body", "local_copies", "peer_copies", "file_read", "commit", "gate", "confirmation"}

// UnattributedName stands for the time that belongs to no stage.
const UnattributedName = "other"

func (s Stage) String() string { return stageNames[s] }

// Breakdown is the result for one request.
type Breakdown struct {
	Total     time.Duration
	Durations [StageCount]time.Duration
	// Nodes holds the node of each stage's longest wait, or 0.
	Nodes [StageCount]ids.NodeID
}

// GetUnattributed returns the part of Total that belongs to no stage.
func (b *Breakdown) GetUnattributed() time.Duration {
	remainder := b.Total
	for _, duration := range b.Durations {
		remainder -= duration
	}
	return max(remainder, 0)
}

// FindLongestStage returns the earliest of the stages with the longest duration.
func (b *Breakdown) FindLongestStage() (longest Stage) {
	for stage := range StageCount {
		if b.Durations[stage] > b.Durations[longest] {
			longest = stage
		}
	}
	return longest
}

type contextKey struct{}

// Recorder is the context of one request. It is safe for concurrent use, also after the request has ended.
type Recorder struct {
	context.Context
	mutex sync.Mutex
	// breakdown.Total is the sum of the recorded durations.
	breakdown    Breakdown
	longestWaits [StageCount]time.Duration
	// slowestShard is valid if longestShardCall is positive.
	slowestShard     ids.Shard
	longestShardCall time.Duration
}

// NewRecorder returns a child of parent in which Record and StartSpan take effect.
func NewRecorder(parent context.Context) *Recorder { return &Recorder{Context: parent} }

// Value implements context.Context.
func (r *Recorder) Value(key any) any {
	if _, ok := key.(contextKey); ok {
		return r
	}
	return r.Context.Value(key)
}

// GetBreakdown returns what has been recorded so far, for a request that has taken total.
func (r *Recorder) GetBreakdown(total time.Duration) Breakdown {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	breakdown := r.breakdown
	breakdown.Total = total
	return breakdown
}

// GetSlowestShard returns the shard of the request's longest call to a leader, if it has made one.
func (r *Recorder) GetSlowestShard() (id ids.Shard, isKnown bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.slowestShard, r.longestShardCall > 0
}

func (r *Recorder) addWait(stage Stage, node ids.NodeID, duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.breakdown.Total += duration
	r.breakdown.Durations[stage] += duration
	if node != 0 && duration >= r.longestWaits[stage] {
		r.breakdown.Nodes[stage], r.longestWaits[stage] = node, duration
	}
}

// readUnattributedClock returns a clock that does not advance during recorded waits.
func (r *Recorder) readUnattributedClock() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return clock.ReadClock() - r.breakdown.Total
}

// Record adds duration to a stage of the request of ctx, if it has a Recorder. node is 0 if unknown.
// Only time for which the request itself has waited may be recorded, and no background work.
func Record(ctx context.Context, stage Stage, node ids.NodeID, duration time.Duration) {
	if recorder, ok := ctx.Value(contextKey{}).(*Recorder); ok {
		recorder.addWait(stage, node, max(duration, 0))
	}
}

// Span measures a wait, without the time that is recorded while it lasts. So spans may nest and overlap.
type Span struct {
	recorder  *Recorder
	startTime time.Duration
}

// StartSpan returns a Span that does nothing if ctx has no Recorder.
func StartSpan(ctx context.Context) Span {
	if recorder, ok := ctx.Value(contextKey{}).(*Recorder); ok {
		return Span{recorder, recorder.readUnattributedClock()}
	}
	return Span{}
}

// GetDuration returns what EndSpan would add now.
func (s Span) GetDuration() time.Duration {
	if s.recorder == nil {
		return 0
	}
	return max(s.recorder.readUnattributedClock()-s.startTime, 0)
}

// RecordShard states that the span so far was a call to the leader of shard id.
func (s Span) RecordShard(id ids.Shard) {
	duration := s.GetDuration()
	if duration == 0 {
		return
	}
	s.recorder.mutex.Lock()
	defer s.recorder.mutex.Unlock()
	if duration > s.recorder.longestShardCall {
		s.recorder.slowestShard, s.recorder.longestShardCall = id, duration
	}
}

// EndSpan adds the span to stage. node is 0 if unknown.
func (s Span) EndSpan(stage Stage, node ids.NodeID) {
	if s.recorder != nil {
		s.recorder.addWait(stage, node, s.GetDuration())
	}
}
