package api

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

// fakeStore is a service.Store in memory. Tests embed it to replace single methods.
type fakeStore struct {
	sealer *envelope.Sealer
	// intercept, if set, runs first in each method that has a context. Its error is the method's result.
	intercept func(context.Context) error

	mutex     sync.Mutex
	files     map[ids.FileKey][]byte
	envelopes map[ids.EnvelopeKey]*fakeEnvelope
	staged    []storeapi.StagedFile
	mode      storeapi.SiteMode
}

type fakeEnvelope struct {
	state  envelope.State
	steps  []*envelope.Step
	policy *custody.Policy
}

type fakeFile struct{ io.ReadSeeker }

func (f fakeFile) ReadSlice(maxLength int64) ([]byte, error) {
	buffer := make([]byte, min(maxLength, transferBufferSize))
	length, err := io.ReadAtLeast(f, buffer, 1)
	return buffer[:length], err
}

func (fakeFile) Close() error { return nil }

func (s *fakeStore) runLocked(ctx context.Context, operation func() error) error {
	if s.intercept != nil {
		if err := s.intercept(ctx); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return operation()
}

func (s *fakeStore) PlaceHold(ctx context.Context, key ids.EnvelopeKey, name string, seenRevision int64) error {
	return s.runLocked(ctx, func() error {
		target := s.envelopes[key]
		change, failure := target.policy.PlaceHold(name, custody.NewPlacementSource().NewPlacement(), seenRevision, 0)
		if failure != nil {
			return failure
		}
		target.policy = custody.Join(target.policy, change)
		return nil
	})
}

func (s *fakeStore) CheckHoldChange(ctx context.Context, key ids.EnvelopeKey) error {
	_, err := s.ListHolds(ctx, key)
	return err
}

func (s *fakeStore) ReleaseHold(ctx context.Context, key ids.EnvelopeKey, name string, seenRevision int64) error {
	return s.runLocked(ctx, func() error {
		hold := s.envelopes[key].policy.FindHold(name)
		if conflict := s.envelopes[key].policy.CheckRelease(hold, seenRevision); conflict != nil {
			return conflict
		}
		if hold != nil {
			s.envelopes[key].policy = custody.Join(s.envelopes[key].policy, &custody.Policy{Restrictions: []*custody.Restriction{hold.NewRelease()}})
		}
		return nil
	})
}

func (s *fakeStore) ListHolds(ctx context.Context, key ids.EnvelopeKey) (holds storeapi.Holds, err error) {
	err = s.runLocked(ctx, func() error {
		holds = storeapi.Holds{Names: s.envelopes[key].policy.ListHolds(), Revision: s.envelopes[key].policy.GetRevision()}
		return nil
	})
	return holds, err
}

func (s *fakeStore) getCounts() (fileCount, envelopeCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.files), len(s.envelopes)
}

func (s *fakeStore) PutFile(ctx context.Context, tenant ids.Tenant, file storeapi.FileContent) (receipt storeapi.FileReceipt, err error) {
	content, err := io.ReadAll(file.Body)
	if err != nil {
		return receipt, err
	}
	hash := ids.Hash(sha256.Sum256(content))
	if file.ExpectedHash != nil && *file.ExpectedHash != hash {
		return receipt, problem.Errorf(problem.HashMismatch, "the content has the SHA-256 %s", hash)
	}
	receipt = storeapi.FileReceipt{FileInfo: ids.FileInfo{Key: ids.NewFileKey(tenant, hash), Size: int64(len(content))}, Durability: storeapi.TwoSite}
	err = s.runLocked(ctx, func() error {
		receipt.IsNew = s.files[receipt.Key] == nil
		s.files[receipt.Key] = content
		return nil
	})
	return receipt, err
}

func (s *fakeStore) StageFile(ctx context.Context, tenant ids.Tenant, _ storeapi.StageTarget, file storeapi.FileContent) (storeapi.StagedFile, error) {
	receipt, err := s.PutFile(ctx, tenant, file)
	return storeapi.StagedFile{FileInfo: receipt.FileInfo, IsNew: receipt.IsNew}, err
}

func (s *fakeStore) OpenFile(ctx context.Context, key ids.FileKey, _ ids.EnvelopeKey) (storeapi.FileReader, int64, error) {
	var content []byte
	err := s.runLocked(ctx, func() error {
		if content = s.files[key]; content == nil {
			return problem.Errorf(problem.NotFound, "the file does not exist")
		}
		return nil
	})
	return fakeFile{bytes.NewReader(content)}, int64(len(content)), err
}

func (s *fakeStore) CreateEnvelope(ctx context.Context, tenant ids.Tenant, request *envelope.Request, staged []storeapi.StagedFile, options storeapi.WriteOptions) (storeapi.Receipt, error) {
	key := newFakeKey(tenant, request, 0)
	if options.IsDryRun {
		err := s.runLocked(ctx, func() error {
			if s.envelopes[key] == nil {
				return problem.Errorf(problem.NotFound, "the key is unknown")
			}
			return nil
		})
		if err != nil {
			return storeapi.Receipt{}, err
		}
	}
	return s.ApplyAction(ctx, key, request, staged, options)
}

func newFakeKey(tenant ids.Tenant, request *envelope.Request, rowIndex int) ids.EnvelopeKey {
	return ids.NewEnvelopeKey(tenant, ids.NewEnvelopeID(ids.SiteA, tenant, string(request.RequestId), rowIndex))
}

func (s *fakeStore) ApplyAction(ctx context.Context, key ids.EnvelopeKey, request *envelope.Request, staged []storeapi.StagedFile, options storeapi.WriteOptions) (receipt storeapi.Receipt, err error) {
	err = s.runLocked(ctx, func() error {
		s.staged = staged
		step, err := s.appendStep(key, request)
		if err == nil {
			receipt = storeapi.Receipt{
				EnvelopeID: key.GetID(), Version: step.Version, Status: step.Status, StepHash: ids.Hash(step.Hash), Durability: storeapi.TwoSite,
			}
		}
		if err == nil && options.IncludesRecord {
			receipt.Record = &storeapi.Record{Steps: s.envelopes[key].steps}
		}
		return err
	})
	return receipt, err
}

func (s *fakeStore) appendStep(key ids.EnvelopeKey, request *envelope.Request) (*envelope.Step, error) {
	stored := s.envelopes[key]
	if stored == nil {
		stored = &fakeEnvelope{}
	}
	for _, step := range stored.steps {
		if !bytes.Equal(step.Request.RequestId, request.RequestId) {
			continue
		}
		if !bytes.Equal(step.Request.Fingerprint, request.Fingerprint) {
			return nil, problem.Errorf(problem.IdempotencyKeyReused, "the key belongs to another request")
		}
		return step, nil
	}
	if err := stored.state.CheckRequest(request, nil); err != nil {
		return nil, err
	}
	for index, info := range request.GetFileInfos(key.GetTenant()) {
		if s.files[info.Key] == nil {
			return nil, problem.Errorf(problem.FileNotFound, "file %s does not exist", info.Key.GetHash())
		}
		request.Files[index].Size = int64(len(s.files[info.Key]))
	}
	step := stored.state.BuildStep(key.GetID(), request, ids.SiteA, time.Now().UnixMicro(), s.sealer)
	stored.steps = append(stored.steps, step)
	s.envelopes[key] = stored
	return step, stored.state.ApplyStep(step)
}

func (s *fakeStore) SendBulk(ctx context.Context, tenant ids.Tenant, bulk storeapi.BulkSend, emit func([]storeapi.RowResult) error) error {
	for rowIndex := range bulk.RowCount {
		request := bulk.GetRow(rowIndex)
		receipt, err := s.ApplyAction(ctx, newFakeKey(tenant, request, rowIndex), request, nil, storeapi.WriteOptions{})
		if err != nil {
			return err
		}
		if err := emit([]storeapi.RowResult{{RowIndex: rowIndex, Receipt: receipt}}); err != nil {
			return err
		}
	}
	return nil
}

func (s *fakeStore) VoidBulkSend(ctx context.Context, _ ids.Tenant, void storeapi.BulkVoid) (storeapi.BulkVoidReport, error) {
	return storeapi.BulkVoidReport{VoidedCount: 1, NextCursor: void.Cursor}, s.runLocked(ctx, func() error { return nil })
}

func (s *fakeStore) GetEnvelope(ctx context.Context, key ids.EnvelopeKey, options storeapi.ReadOptions) (record storeapi.Record, err error) {
	err = s.runLocked(ctx, func() error {
		stored := s.envelopes[key]
		if stored == nil {
			return problem.Errorf(problem.NotFound, "the envelope does not exist")
		}
		if stored.state.GetVersion() < options.MinVersion {
			return problem.Unavailablef(problem.ReasonVersionUnavailable, "the version is below %d", options.MinVersion)
		}
		record.Steps = stored.steps
		for _, step := range stored.steps {
			record.EncodedSize += int64(step.SizeVT())
		}
		return nil
	})
	return record, err
}

func (s *fakeStore) CheckPurge(context.Context, ids.EnvelopeKey) error { return nil }

func (s *fakeStore) PurgeEnvelope(ctx context.Context, key ids.EnvelopeKey) error {
	return s.runLocked(ctx, func() error {
		if stored := s.envelopes[key]; stored != nil && !stored.state.IsTerminal() {
			return problem.Errorf(problem.InvalidTransition, "the envelope is not terminal")
		}
		return nil
	})
}

// ListEnvelopes ignores the query.
func (s *fakeStore) ListEnvelopes(ctx context.Context, _ ids.Tenant, _ storeapi.ListQuery) (storeapi.ListPage, error) {
	page := storeapi.ListPage{NextCursor: "next"}
	err := s.runLocked(ctx, func() error {
		for key, stored := range s.envelopes {
			page.Items = append(page.Items, storeapi.ListItem{EnvelopeID: key.GetID(), Summary: stored.state.BuildSummary(stored.steps[0].Request, nil)})
		}
		return nil
	})
	return page, err
}

// ReadFeed returns a constant event, after the wait.
func (s *fakeStore) ReadFeed(ctx context.Context, _ ids.Tenant, query storeapi.FeedQuery) (storeapi.FeedPage, error) {
	err := s.runLocked(ctx, func() error { return nil })
	select {
	case <-time.After(query.Wait):
	case <-query.StopWaiting:
	}
	return storeapi.FeedPage{Cursor: "next", Events: []storeapi.Event{{
		ID: "event", EnvelopeID: "id", Version: 2, Type: "sign", Status: "sent", Time: exampleTime, Site: "a",
		PartyID: "p1", PendingPartyIDs: []string{"p2"}, ExternalID: "order-17",
	}}}, err
}

func (s *fakeStore) GetStatus(ctx context.Context) (status storeapi.Status, err error) {
	err = s.runLocked(ctx, func() error {
		status = storeapi.Status{Site: "a", Node: "a1", State: storeapi.InSync, Mode: s.mode}
		return nil
	})
	return status, err
}

func (s *fakeStore) CheckReadiness() error {
	_, err := s.GetStatus(context.Background())
	return err
}

func (s *fakeStore) SetSiteMode(ctx context.Context, mode storeapi.SiteMode) error {
	return s.runLocked(ctx, func() error {
		s.mode = mode
		return nil
	})
}

func (s *fakeStore) DeclarePeerDestroyed(ctx context.Context) (storeapi.DeclarationReport, error) {
	return storeapi.DeclarationReport{LostSteps: []storeapi.LostStep{}}, s.runLocked(ctx, func() error { return nil })
}

func (s *fakeStore) AcceptLostFiles(ctx context.Context) ([]ids.Hash, error) {
	return []ids.Hash{{1}}, s.runLocked(ctx, func() error { return nil })
}

func (s *fakeStore) ListFileReplicas(ctx context.Context) ([][]ids.NodeID, error) {
	return [][]ids.NodeID{{ids.NewNodeID(ids.SiteA, 1)}}, s.runLocked(ctx, func() error { return nil })
}
