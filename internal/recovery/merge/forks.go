package merge

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"iter"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/shard"
)

const (
	// PurgedBranchID names the branch in which the envelope was purged.
	PurgedBranchID = "purged"
	// maxListedForkCount bounds a ForkList.
	maxListedForkCount = 1000
)

// ForkList holds open forks without their records.
type ForkList struct {
	Forks []*Fork `json:"forks"`
	// HasMore means that further forks are listed once these are resolved.
	HasMore bool `json:"has_more"`
}

// Fork is an envelope with conflicting histories, or with a prefix of a restored one.
type Fork struct {
	// Tenant is the hexadecimal ids.Tenant.
	Tenant     string       `json:"tenant"`
	EnvelopeID string       `json:"envelope_id"`
	Branches   []ForkBranch `json:"branches"`
	// AwaitedVersion is the last version of the restored history of which the only branch is a prefix, or 0.
	AwaitedVersion uint32 `json:"awaited_version,omitempty"`
}

// ForkBranch describes one history by its last step. A purged branch has only ID.
type ForkBranch struct {
	// ID is the hash of the last step, or PurgedBranchID.
	ID      string    `json:"id"`
	Version uint32    `json:"version,omitempty"`
	Status  string    `json:"status,omitempty"`
	Site    string    `json:"site,omitempty"`
	Time    time.Time `json:"time,omitzero"`
	// Record is the envelope as the API would return it.
	Record json.RawMessage `json:"record,omitempty"`
}

// Resolution is the operator's choice.
type Resolution struct {
	BranchID string `json:"branch_id"`
}

// ForkAdmin serves the operator's requests on forks.
type ForkAdmin struct {
	live       *LiveSite
	shardCount int
}

// GetForkAdmin requires a service that has started.
func (s *Service) GetForkAdmin() ForkAdmin { return ForkAdmin{s.live.Load(), s.options.ShardCount} }

// scanForks ends after the first error.
func (a ForkAdmin) scanForks(ctx context.Context, id ids.Shard) iter.Seq2[ids.EnvelopeKey, error] {
	return func(yield func(ids.EnvelopeKey, error) bool) {
		for key, hasMore := (ids.EnvelopeKey{}), true; hasMore; {
			result, err := a.live.submitOperation(ctx, id, newOperation(key, &shard.MergeRequest{Action: shard.MergeAction_MERGE_ACTION_LIST_FORKS}))
			if hasMore = len(result.GetForkedKeys()) > 0; err != nil {
				yield(key, err)
			}
			for _, encoded := range result.GetForkedKeys() {
				if copy(key[:], encoded); !yield(key, nil) {
					return
				}
			}
		}
	}
}

// ListForks returns the open forks of all shards.
func (a ForkAdmin) ListForks(ctx context.Context) (*ForkList, error) {
	list := &ForkList{Forks: []*Fork{}}
	for id := range ids.Shard(a.shardCount) {
		for key, err := range a.scanForks(ctx, id) {
			if list.HasMore = len(list.Forks) == maxListedForkCount; list.HasMore || err != nil {
				return list, err
			}
			fork, err := a.readFork(ctx, key, false)
			if err != nil {
				return nil, err
			}
			list.Forks = append(list.Forks, fork)
		}
	}
	return list, nil
}

func (a ForkAdmin) readFork(ctx context.Context, key ids.EnvelopeKey, includesRecords bool) (*Fork, error) {
	id, tenant := key.GetID(), key.GetTenant()
	result, err := a.live.submitOperation(ctx, id.GetShard(a.shardCount), newOperation(key, &shard.MergeRequest{Action: shard.MergeAction_MERGE_ACTION_READ_STEPS}))
	if err != nil {
		return nil, err
	}
	fork := &Fork{Tenant: hex.EncodeToString(tenant[:]), EnvelopeID: id.String(), Branches: []ForkBranch{}, AwaitedVersion: result.GetAwaitedVersion()}
	branches, err := shard.ListBranches(result.GetSteps())
	for _, branch := range branches {
		described, last := ForkBranch{ID: PurgedBranchID}, branch.GetLastStep()
		if !branch.IsPurge() {
			described = ForkBranch{
				ID: hex.EncodeToString(last.Hash), Version: last.Version, Status: last.Status.GetName(), Site: ids.Site(last.Site).String(), Time: time.UnixMicro(last.TimeUnixMicro).UTC(),
			}
		}
		if includesRecords && branch.IsComplete() && !branch.IsPurge() {
			described.Record = envelope.AppendRecordJSON(nil, id, ids.Site(last.Site), branch.GetSteps())
		}
		fork.Branches = append(fork.Branches, described)
	}
	return fork, err
}

// findFork returns the forked envelope with the id envelopeID. Its id is a hash of the tenant, so no other tenant has it.
func (a ForkAdmin) findFork(ctx context.Context, envelopeID string) (ids.EnvelopeKey, error) {
	id, err := ids.ParseEnvelopeID(envelopeID)
	if err != nil {
		return ids.EnvelopeKey{}, problem.Errorf(problem.InvalidRequest, "%v", err)
	}
	for key, err := range a.scanForks(ctx, id.GetShard(a.shardCount)) {
		if err != nil || key.GetID() == id {
			return key, err
		}
	}
	return ids.EnvelopeKey{}, problem.Errorf(problem.NotFound, "envelope %s has no open fork", id)
}

// ExportFork returns the fork of an envelope with the records of its branches.
func (a ForkAdmin) ExportFork(ctx context.Context, envelopeID string) (*Fork, error) {
	key, err := a.findFork(ctx, envelopeID)
	if err != nil {
		return nil, err
	}
	return a.readFork(ctx, key, true)
}

// ResolveFork keeps the branch that resolution names.
func (a ForkAdmin) ResolveFork(ctx context.Context, envelopeID string, resolution Resolution) error {
	merge := &shard.MergeRequest{Action: shard.MergeAction_MERGE_ACTION_RESOLVE}
	if resolution.BranchID != PurgedBranchID {
		hash, err := ids.ParseHash(resolution.BranchID)
		if err != nil {
			return problem.Errorf(problem.InvalidRequest, "branch_id: %v, nor %q", err, PurgedBranchID)
		}
		merge.LastHash = hash[:]
	}
	key, err := a.findFork(ctx, envelopeID)
	if err == nil {
		_, err = a.live.submitOperation(ctx, key.GetID().GetShard(a.shardCount), newOperation(key, merge))
	}
	return err
}
