package shard

// This file lets a new or restarted leader of an empty group continue the seeding of an earlier one.

import (
	"bytes"
	"log/slog"
	"slices"

	"serafin.example/store/internal/base/clusterversion"
)

// newSeedProgress returns what a later leader needs to continue after page, or nil if the group cannot store that yet.
func (s *seeder) newSeedProgress(page *SeedPage) *SeedProgress {
	if !s.machine.isVersionActive(clusterversion.ExtendedRules) {
		return nil
	}
	return &SeedProgress{PeerHeader: s.attempt.start.PeerHeader, Sources: s.attempt.start.Sources, NextCursor: page.NextCursor}
}

// tryResumption continues the stored seeding unless a new request would tell the peer more than the earlier one did.
// The id epoch is new, as after any seeding, because the stored state may be an old copy of a group that went on to serve.
func (s *seeder) tryResumption(report *Report) (isResumed bool) {
	progress, seedID := s.machine.header.SeedProgress, s.machine.header.SeedId
	if progress == nil || seedID == s.refusedSeedID || s.lostDetachNumber > report.Closed || s.environment.IsRecoveryRequested() {
		return false
	}
	isLossCauseKnown := s.lossCause == "" || slices.Contains(progress.PeerHeader.GetLoss().GetPossibleLossCauses(), s.lossCause)
	if !isLossCauseKnown || !bytes.Equal(mustEncode(progress.Sources), mustEncode(s.getAwaitedSources())) {
		return false
	}
	slog.Info("resuming the seeding of the shard", "shard", s.machine.options.Shard)
	s.startPages(seedID, progress)
	return true
}

// startPages requests the pages of the peer's snapshot seedID from start.NextCursor on.
func (s *seeder) startPages(seedID uint64, start *SeedProgress) {
	attempt := s.attempt
	attempt.start, attempt.header = start, cloneMessage(start.PeerHeader)
	s.completeHeader(attempt.header)
	attempt.id, attempt.keepAliveTime = seedID, s.environment.GetTime().Add(seedKeepAliveInterval)
	s.requestPage(start.NextCursor)
}
