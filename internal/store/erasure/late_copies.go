package erasure

// A repair or a move can give a node a purged file after its own search. So a pass waits until no node of the site
// has the files that it has found, and a node that has received or deleted a late copy gives up its watermark.

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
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

// serveFindCopies takes and returns concatenated keys. It answers only once a late copy has durably withdrawn the watermark.
func (s *Service) serveFindCopies(payload []byte) ([]byte, error) {
	heldKeys, repairTime, err := s.options.OverdueFiles.SelectHeldFiles(ids.SplitFileKeySet(payload))
	if err != nil {
		return nil, err
	}
	return ids.JoinFileKeys(heldKeys), s.recordRepairTime(repairTime)
}

// examineDeletedCopies follows each delete, because the bytes of a late copy stay in its pack and in the write-ahead log.
func (s *Service) examineDeletedCopies() {
	if _, err := s.serveFindCopies(nil); err != nil {
		slog.Warn("the withdrawal of the erasure watermark was not stored", "error", err)
	}
}

// examineReceivedCopies withdraws the watermark if this node has received an unconfirmed copy of an unreferenced file.
// Its source may have left the site since, or have given up its own copy.
func (s *Service) examineReceivedCopies(ctx context.Context) error {
	s.receivedMutex.Lock()
	defer s.receivedMutex.Unlock()
	keys, hasOverflowed := s.options.Packs.TakeUnconfirmedKeys()
	if s.receivedKeys = append(s.receivedKeys, keys...); hasOverflowed || len(s.receivedKeys) > maxKeysPerCall {
		s.receivedKeys = nil // A pass examines all files.
		return s.recordRepairTime(s.options.OverdueFiles.GetStoreTime())
	}
	heldKeys, _, err := s.options.OverdueFiles.SelectHeldFiles(ids.SplitFileKeySet(ids.JoinFileKeys(s.receivedKeys)))
	if err == nil {
		heldKeys, err = s.options.OverdueFiles.SelectUnreferencedFiles(ctx, heldKeys)
	}
	if err == nil {
		_, err = s.serveFindCopies(ids.JoinFileKeys(heldKeys))
	}
	if err == nil {
		s.receivedKeys = nil
	}
	return err
}

// serveStatus keeps the site's watermark from advancing while a received copy cannot be examined.
func (s *Service) serveStatus() ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout/2)
	defer cancel()
	err := s.examineReceivedCopies(ctx)
	status := s.GetStatus()
	if err != nil {
		status.ErasedBefore = SelectEarlier(status.ErasedBefore, s.options.SiteMap.GetMap().GetErasedBefore())
	}
	return json.Marshal(status)
}

func (s *Service) recordRepairTime(repairTime time.Time) error {
	s.progressMutex.Lock()
	defer s.progressMutex.Unlock()
	if repairTime.After(s.latestRepairTime) {
		s.latestRepairTime = repairTime
	}
	if stored := s.getProgress(); s.applyLateCopiesLocked(stored) != stored {
		return s.storeProgressLocked(stored)
	}
	return nil
}

// applyLateCopiesLocked needs progressMutex. It withdraws the watermark of p if its search has missed a copy.
func (s *Service) applyLateCopiesLocked(p progress) progress {
	if s.latestRepairTime.After(p.SearchTime) {
		return p.withdrawWatermark(s.options.SiteMap.GetMap().GetErasedBefore())
	}
	return p
}

// storeProgressLocked needs progressMutex. A withdrawal takes effect even if it cannot be stored.
func (s *Service) storeProgressLocked(next progress) error {
	next = s.applyLateCopiesLocked(next)
	next.GraceWait = s.graceWait
	err := atomicfile.WriteJSONTo(s.options.FS, s.options.ProgressPath, next, atomicfile.Sync)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil || next.IsInherited {
		s.progress = next
	}
	return err
}

func (s *Service) getProgress() progress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.progress
}
