package erasure

// A repair or a move can give a node a purged file after its own search. So a pass waits until no node of the site
// has the files that it has found, and a node that has received one of them late gives up its watermark.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

const maxKeysPerCall = 8192

// selectOverdueFiles returns those of keys that are still overdue on any node. Below cluster version 6 it asks no other node.
func (s *Service) selectOverdueFiles(ctx context.Context, keys []ids.FileKey) (overdueKeys []ids.FileKey, err error) {
	for page := range slices.Chunk(keys, maxKeysPerCall) {
		if s.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules) {
			page, err = s.findSiteCopies(ctx, page)
		} else {
			page, _, err = s.options.OverdueFiles.SelectHeldFiles(page)
		}
		if err == nil {
			page, err = s.options.OverdueFiles.SelectUnreferencedFiles(ctx, page)
		}
		if err != nil {
			return nil, err
		}
		overdueKeys = append(overdueKeys, page...)
	}
	return overdueKeys, nil
}

func (s *Service) findSiteCopies(ctx context.Context, keys []ids.FileKey) ([]ids.FileKey, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	nodes := s.options.SiteMap.GetMap().GetNodes()
	replies := s.options.Transport.CallEach(ctx, nodes, s.options.IsUp, transport.MethodErasureFindCopies, ids.JoinFileKeys(keys))
	var heldKeys []byte
	for _, node := range nodes {
		reply, hasAnswered := replies[node]
		if !hasAnswered {
			return nil, fmt.Errorf("node %s has not said whether it has a copy", node)
		}
		heldKeys = append(heldKeys, reply...)
	}
	return ids.SplitFileKeySet(heldKeys), nil
}

// serveFindCopies takes and returns concatenated keys. It answers only once a late copy has durably reset the watermark.
func (s *Service) serveFindCopies(payload []byte) ([]byte, error) {
	heldKeys, repairTime, err := s.options.OverdueFiles.SelectHeldFiles(ids.SplitFileKeySet(payload))
	if err != nil {
		return nil, err
	}
	s.progressMutex.Lock()
	defer s.progressMutex.Unlock()
	if repairTime.After(s.latestRepairTime) {
		s.latestRepairTime = repairTime
	}
	if stored := s.getProgress(); stored.precedesRepair(repairTime) {
		err = s.storeProgressLocked(stored)
	}
	return ids.JoinFileKeys(heldKeys), err
}

func (p progress) precedesRepair(repairTime time.Time) bool {
	return !p.ErasedBefore.IsZero() && repairTime.After(p.SearchTime)
}

// storeProgressLocked needs progressMutex. If the search of next has missed a copy, it stores the zero value, with which a pass is due.
func (s *Service) storeProgressLocked(next progress) error {
	if next.precedesRepair(s.latestRepairTime) {
		next = progress{}
	}
	if err := atomicfile.WriteJSONTo(s.options.FS, s.options.ProgressPath, next, atomicfile.Sync); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.progress = next
	return nil
}

func (s *Service) getProgress() progress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.progress
}
