package gc

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
)

// Store is one node's files. The methods are those of pack.Store.
type Store interface {
	GetTime() time.Time
	ListCandidates(queuedBefore time.Time, limit int) (pack.CandidatePage, error)
	AdvanceCandidates(cursor []byte) error
	AddCandidates(keys []ids.FileKey, queueTime time.Time) error
	ConfirmFiles(keys []ids.FileKey) error
	StatHeldCopy(key ids.FileKey) (info pack.Info, isHeld bool, err error)
	CanDelete(key ids.FileKey, condition pack.DeleteCondition) (bool, error)
	DeleteFiles(keys []ids.FileKey, condition pack.DeleteCondition) (isDeleted []bool, err error)
	// EvictFiles is DeleteFiles for files that continue to exist.
	EvictFiles(keys []ids.FileKey, condition pack.DeleteCondition) (isDeleted []bool, err error)
}

// replica is a node's side of a round. It keeps no state between requests.
type replica struct {
	store Store
	// startID is random for each start of the node. A round reads it before it commits its epoch, so if a
	// delete carries it, every pin that the node lost before this start has a lower epoch. Unlike the
	// store's floor, this does not depend on the node's copy of the site map being current.
	startID             uint64
	gracePeriod         time.Duration
	getPlacementVersion func() uint64
}

// getGraceCutoff uses the clock that has stamped this node's files. No time crosses between nodes.
func (r *replica) getGraceCutoff() time.Time { return r.store.GetTime().Add(-r.gracePeriod) }

func (r *replica) serveRequest(request *Request) (*Reply, error) {
	keys, err := decodeKeys(request.FileKeys)
	if err != nil {
		return nil, err
	}
	if (request.Action == Action_ACTION_DELETE || request.Action == Action_ACTION_EVICT || request.SettledCursor != nil) && request.StartId != r.startID {
		return nil, fmt.Errorf("request has start id %x, but the node has restarted with %x", request.StartId, r.startID)
	}
	switch request.Action {
	case Action_ACTION_LIST:
		return r.listCandidates(request)
	case Action_ACTION_POSTPONE:
		return &Reply{}, r.store.AddCandidates(keys, r.store.GetTime())
	case Action_ACTION_CONFIRM:
		return &Reply{}, r.store.ConfirmFiles(keys)
	case Action_ACTION_CHECK, Action_ACTION_DELETE, Action_ACTION_EVICT:
		condition := pack.DeleteCondition{Epoch: request.Epoch, UploadedBefore: r.getGraceCutoff(), IgnoresRepairTime: request.IgnoresRepairTime}
		if request.PlacementVersion != r.getPlacementVersion() {
			return &Reply{IsPlacementChanged: true}, nil
		}
		if request.Action == Action_ACTION_CHECK {
			return r.checkFiles(keys, condition)
		}
		if request.Action == Action_ACTION_EVICT {
			return deleteInPages(keys, condition, r.store.EvictFiles)
		}
		return deleteInPages(keys, condition, r.store.DeleteFiles)
	default:
		return nil, fmt.Errorf("request has unknown action %d", request.Action)
	}
}

func (r *replica) listCandidates(request *Request) (*Reply, error) {
	if request.SettledCursor != nil {
		if err := r.store.AdvanceCandidates(request.SettledCursor); err != nil {
			return nil, err
		}
	}
	queuedBefore := r.getGraceCutoff()
	if request.QueuedBeforeUnixMicro != nil {
		queuedBefore = time.UnixMicro(*request.QueuedBeforeUnixMicro)
	}
	page, err := r.store.ListCandidates(queuedBefore, keysPerNode)
	if err == nil && len(page.Keys) == 0 {
		// The page has passed only records that need no decision.
		err = r.store.AdvanceCandidates(page.Cursor)
	}
	return &Reply{
		StartId: r.startID, CandidateKeys: ids.JoinFileKeys(page.Keys), Cursor: page.Cursor, HasMore: page.HasMore,
		QueuedBeforeUnixMicro: queuedBefore.UnixMicro(), UnconfirmedKeys: ids.JoinFileKeys(page.UnconfirmedKeys), DamagedKeys: ids.JoinFileKeys(page.DamagedKeys),
	}, err
}

func (r *replica) checkFiles(keys []ids.FileKey, condition pack.DeleteCondition) (*Reply, error) {
	reply := &Reply{States: make([]FileState, len(keys))}
	for index, key := range keys {
		state, err := r.checkFile(key, condition)
		if err != nil {
			return nil, err
		}
		reply.States[index] = state
	}
	return reply, nil
}

func (r *replica) checkFile(key ids.FileKey, condition pack.DeleteCondition) (FileState, error) {
	switch canDelete, err := r.store.CanDelete(key, condition); {
	case errors.Is(err, pack.ErrNotFound):
		return FileState_FILE_STATE_ABSENT, nil
	case err != nil || !canDelete:
		return FileState_FILE_STATE_RETAINED, err
	case !condition.IgnoresRepairTime:
		return FileState_FILE_STATE_DELETABLE, nil
	}
	info, isHeld, err := r.store.StatHeldCopy(key)
	switch isRecent := !info.UploadTime.Before(condition.UploadedBefore); {
	case !isHeld:
		return FileState_FILE_STATE_ABSENT, err
	case isRecent && info.StoredOrigin == pack.OriginUpload:
		return FileState_FILE_STATE_RETAINED, nil
	case isRecent && info.StoredOrigin != pack.OriginDeleted:
		return FileState_FILE_STATE_REPAIRED, nil
	case info.Origin.IsConfirmed():
		return FileState_FILE_STATE_EXPIRED, nil
	default:
		return FileState_FILE_STATE_DELETABLE, nil
	}
}

func deleteInPages(keys []ids.FileKey, condition pack.DeleteCondition, deletePage func([]ids.FileKey, pack.DeleteCondition) ([]bool, error)) (*Reply, error) {
	var results []bool
	for page := range slices.Chunk(keys, maxRequestKeys) {
		pageResults, err := deletePage(page, condition)
		if err != nil {
			return nil, err
		}
		results = append(results, pageResults...)
	}
	reply := &Reply{States: make([]FileState, len(keys))}
	for index, isDeleted := range results {
		if isDeleted {
			reply.States[index] = FileState_FILE_STATE_ABSENT
		}
	}
	return reply, nil
}
