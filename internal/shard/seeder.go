package shard

import (
	"log/slog"
	"time"

	"serafin.example/store/internal/crosssite"
	"serafin.example/store/internal/ids"
)

const (
	seedRetryDelay = 100 * time.Millisecond
	// maxPageFailures is the number of consecutive failures after which an attempt starts over.
	maxPageFailures = 5
)

// seeder is the role of the leader of an empty group. It fills the group from the peer's, or at site a
// starts a new shard if the peer's group is empty too.
type seeder struct {
	environment Environment
	machine     *machine
	proposer    *proposer

	// attempt is nil between attempts.
	attempt *seedAttempt
	// nextStage runs at nextStageTime.
	nextStage     func()
	nextStageTime time.Time
}

type seedAttempt struct {
	id           uint64
	header       *Header
	failureCount int
	// isCompleting is set once the command that completes the seeding is proposed.
	isCompleting bool
}

func (s *seeder) abandonAttempt() {
	s.attempt, s.nextStage, s.nextStageTime = nil, nil, s.environment.GetTime().Add(seedRetryDelay)
}

func (s *seeder) retryStage(stage func()) {
	s.nextStage, s.nextStageTime = stage, s.environment.GetTime().Add(seedRetryDelay)
}

func (s *seeder) flushWork() {
	if s.attempt == nil {
		s.nextStage = s.startAttempt
	}
	if s.nextStage == nil {
		return
	}
	if delay := s.nextStageTime.Sub(s.environment.GetTime()); delay > 0 {
		s.environment.ScheduleFlush(delay)
		return
	}
	stage := s.nextStage
	s.nextStage = nil
	stage()
}

// handleCall answers "empty", which entitles site a to start a new shard. So the answer to a seed
// request must stay true until then: site b gives up an attempt that could still complete.
func (s *seeder) handleCall(call *Call, reply func(*Reply)) {
	s.proposer.runAsLeader(func() {
		if !s.machine.isEmpty() || s.attempt != nil && s.attempt.isCompleting {
			reply(&Reply{IsRefused: true})
			return
		}
		if call.SeedRequest != nil && s.machine.options.Site == ids.SiteB {
			s.abandonAttempt()
		}
		reply(&Reply{IsEmpty: true})
	})
}

// startAttempt learns the peer's `closed` before it commits the request id. The commit then shows that
// the group was still empty, so no delayed request and no deposed leader can replace a seeded group.
func (s *seeder) startAttempt() {
	s.attempt = &seedAttempt{id: max(s.environment.GetRandom(), 1)}
	s.callPeer(&Call{SeedRequest: &SeedRequest{}}, func(reply *Reply) {
		switch {
		case reply.GetReport() != nil:
			s.commitSeed(&Seed{IsStart: true}, func() { s.requestSeed(reply.Report.Closed) })
		case reply.GetIsEmpty() && s.machine.options.Site == ids.SiteA:
			header := &Header{FormatVersion: formatVersion, Protocol: &crosssite.State{Site: uint32(ids.SiteA)}}
			s.commitSeed(&Seed{IsStart: true}, func() { s.commitSeed(&Seed{Header: header}, func() {}) })
		default:
			s.abandonAttempt()
		}
	})
}

// commitSeed runs next after the stage has applied, unless the attempt was abandoned.
func (s *seeder) commitSeed(seed *Seed, next func()) {
	attempt := s.attempt
	seed.SeedId, attempt.isCompleting = attempt.id, seed.Header != nil
	s.proposer.proposeCommand(&Command{Seed: seed}, func(*outcome) {
		if s.attempt == attempt {
			next()
		}
	})
}

// callPeer passes a nil reply to done if the call failed. It drops the result of an abandoned attempt.
func (s *seeder) callPeer(call *Call, done func(*Reply)) {
	attempt := s.attempt
	s.environment.CallPeer(call, peerCallTimeout, func(reply *Reply, err error) {
		if err != nil {
			reply = nil
		}
		if s.attempt == attempt {
			done(reply)
		}
	})
}

func (s *seeder) requestSeed(expectedClosed uint64) {
	s.callPeer(&Call{SeedRequest: &SeedRequest{SeedId: s.attempt.id, ExpectedClosed: &expectedClosed}}, func(reply *Reply) {
		if reply.GetSeedHeader().GetFormatVersion() != formatVersion {
			s.abandonAttempt()
			return
		}
		slog.Info("seeding the shard from the peer site", "shard", s.machine.options.Shard)
		s.attempt.header = cloneMessage(reply.SeedHeader)
		s.attempt.header.CleanupEpoch = s.environment.GetPinEpoch()
		s.requestPage(nil)
	})
}

func (s *seeder) requestPage(cursor []byte) {
	attempt := s.attempt
	s.callPeer(&Call{SeedPageRequest: &SeedPageRequest{SeedId: attempt.id, Cursor: cursor}}, func(reply *Reply) {
		page := reply.GetSeedPage()
		switch {
		case page != nil && !reply.IsRefused:
			attempt.failureCount = 0
			s.installPage(page)
		case attempt.failureCount < maxPageFailures:
			attempt.failureCount++
			s.retryStage(func() { s.requestPage(cursor) })
		default:
			s.abandonAttempt()
		}
	})
}

func (s *seeder) installPage(page *SeedPage) {
	if len(page.NextCursor) == 0 {
		s.commitSeed(&Seed{Page: page, Header: s.attempt.header}, func() {})
		return
	}
	s.commitSeed(&Seed{Page: page}, func() { s.requestPage(page.NextCursor) })
}
