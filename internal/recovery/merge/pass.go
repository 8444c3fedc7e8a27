package merge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/shard"
)

const (
	// A batch ends at maxBatchLength envelopes or maxBatchSize bytes, which occupy a leader for a few milliseconds.
	maxBatchLength = 128
	maxBatchSize   = 512 << 10
	// maxBatchRest bounds the pause after a batch, which is otherwise as long as the batch took.
	maxBatchRest = 50 * time.Millisecond
	// maxRoundCount bounds the comparisons of one batch, so that an envelope whose home is unreachable holds up no other.
	maxRoundCount = 8
	// maxPurgeCount missing purges share one read of the source's feed.
	maxPurgeCount = 1 << 16
)

// pass is one comparison of a source with the live shard.
type pass struct {
	live     *LiveSite
	shard    ids.Shard
	source   *shard.ReplicaCopy
	state    *sourceState
	sealKeys SealKeys
	changes  ShardChanges
	node     ids.NodeID
	// isMarked means that the live shard lists node among its unmerged nodes, and hasSentMark that this pass has set or cleared that.
	isMarked, hasSentMark bool
	plan                  PassPlan

	// missingPurges holds the envelopes whose purge the live shard lacks.
	missingPurges map[ids.EnvelopeKey]shard.SourceEnvelope
	comparedCount int64
	// changedCount counts the envelopes of which the live shard lacked something, and unmergedCount those of which it still does.
	changedCount, unmergedCount int
	lastFailure                 error
	// awaitsFiles means that the pass has left out steps whose files may be on a disk that has not returned yet.
	awaitsFiles bool
}

// task is a chain or a tombstone of the source.
type task struct {
	key        ids.EnvelopeKey
	stepHashes [][]byte
	// createTimeUnixMicro is the time of the first step of stepHashes.
	createTimeUnixMicro int64
	// planChange returns nil if the live envelope needs no change.
	planChange func(*shard.Comparison) (*shard.Operation, error)
}

// readLiveSteps runs while the source is opened. After a failure it returns nil, and mergeSource fails.
func (p *pass) readLiveSteps(ctx context.Context, key ids.EnvelopeKey) [][]byte {
	var result *shard.MergeResult
	if p.lastFailure == nil {
		result, p.lastFailure = p.live.submitOperation(ctx, p.shard, newOperation(key, &shard.MergeRequest{Action: shard.MergeAction_MERGE_ACTION_READ_STEPS}))
	}
	return result.GetSteps()
}

// mergeSource returns nil once everything in the source that is readable and needed is final in the live shard.
func (p *pass) mergeSource(ctx context.Context) error {
	description, err := p.live.describeShard(ctx, p.shard, p.source.ListCheckpoints())
	if err = cmp.Or(err, p.lastFailure); err != nil {
		return err
	}
	p.isMarked = slices.Contains(description.UnmergedNodes, uint32(p.node))
	p.source.SetTakeovers(description.Takeovers)
	if p.changes = findShardChanges(p.source.GetHeader(), description); !p.changes.HasNewLoss {
		p.source.SkipSharedEntries(description.SharedCheckpoints)
	}
	if err := p.mergeVoidedCreates(ctx); err != nil {
		return err
	}
	if err := p.mergeCustody(ctx); err != nil {
		return err
	}
	for batch := range p.readBatches {
		startTime := time.Now()
		if err := cmp.Or(p.mergeBatch(ctx, batch), clock.Sleep(ctx, min(time.Since(startTime), maxBatchRest))); err != nil {
			return err
		}
		if p.comparedCount += int64(len(batch)); p.comparedCount > p.state.comparedCount.Load() {
			p.state.comparedCount.Store(p.comparedCount)
			p.state.failure.Store(nil)
		}
	}
	if err := cmp.Or(p.mergePurges(ctx), p.mergeUploads(ctx)); err != nil {
		return err
	}
	if p.unmergedCount > 0 {
		return fmt.Errorf("%d envelopes await their home: %w", p.unmergedCount, cmp.Or(p.lastFailure, errors.New("its log has not arrived")))
	}
	if description, err = p.live.describeShard(ctx, p.shard, nil); err != nil {
		return err
	}
	if findShardChanges(p.source.GetHeader(), description) != p.changes {
		return errors.New("the shard was rebuilt during the merge")
	}
	return p.markSource(ctx, p.isMarked && p.plan.NeedsSecondPass)
}

// markSource records in the live shard whether the removal of this node would lose steps.
func (p *pass) markSource(ctx context.Context, isUnmerged bool) error {
	// An existing mark is renewed once, which voids a late request of an earlier pass to clear it.
	if p.isMarked == isUnmerged && (p.hasSentMark || !isUnmerged) {
		return nil
	}
	request := &shard.MergeRequest{Action: shard.MergeAction_MERGE_ACTION_MARK_SOURCE, SourceNode: uint32(p.node), IsSourceUnmerged: isUnmerged}
	if _, err := p.live.submitLossChange(ctx, p.shard, request); err != nil {
		return err
	}
	if isUnmerged && !p.isMarked {
		slog.Info("a quarantined replica has steps that the live shard lacks", "shard", p.shard)
	}
	p.isMarked, p.hasSentMark = isUnmerged, true
	return nil
}

// mergeVoidedCreates keeps a later source from restoring a create whose record both sites have lost.
func (p *pass) mergeVoidedCreates(ctx context.Context) error {
	for batch := range slices.Chunk(slices.Collect(p.source.ScanVoidedCreates), maxBatchLength) {
		operations := make([]*shard.Operation, len(batch))
		for index, create := range batch {
			operations[index] = newOperation(create.Key, &shard.MergeRequest{Action: shard.MergeAction_MERGE_ACTION_RECORD_VOIDED_CREATE, CreateTimeUnixMicro: create.TimeUnixMicro})
		}
		if err := p.submitAll(ctx, operations); err != nil {
			return err
		}
	}
	return nil
}

// mergeCustody precedes the envelopes, so that none is restored without its holds.
func (p *pass) mergeCustody(ctx context.Context) error {
	var operations []*shard.Operation
	size := 0
	for subject, policy := range p.source.ScanCustody {
		operations = append(operations, newOperation(subject, &shard.MergeRequest{Action: shard.MergeAction_MERGE_ACTION_JOIN_CUSTODY, Custody: policy}))
		if size += policy.SizeVT(); len(operations) < maxBatchLength && size < maxBatchSize {
			continue
		}
		if err := p.submitAll(ctx, operations); err != nil {
			return err
		}
		operations, size = nil, 0
	}
	return p.submitAll(ctx, operations)
}

// submitAll fails unless every operation succeeds.
func (p *pass) submitAll(ctx context.Context, operations []*shard.Operation) error {
	if len(operations) == 0 {
		return nil
	}
	results, err := p.live.submitOperations(ctx, p.shard, operations)
	for _, result := range results {
		err = cmp.Or(err, result.GetError())
	}
	return err
}

func (p *pass) readBatches(yield func([]shard.SourceEnvelope) bool) {
	var batch []shard.SourceEnvelope
	size := 0
	for key := range p.source.ScanEnvelopeKeys {
		if len(batch) == maxBatchLength || size >= maxBatchSize {
			if !yield(batch) {
				return
			}
			batch, size = nil, 0
		}
		read := p.source.ReadEnvelope(key)
		batch, size = append(batch, read), size+read.Size
	}
	yield(batch)
}

func (p *pass) mergeBatch(ctx context.Context, batch []shard.SourceEnvelope) error {
	var tasks []task
	isFinalOnly := p.plan.IsFinalOnly
	for _, read := range batch {
		for _, chain := range read.Chains {
			if isFinalOnly {
				if chain = SelectFinalSteps(chain); len(chain.Branch) == 0 {
					continue
				}
			}
			added := task{key: read.Key, createTimeUnixMicro: chain.Branch[0].Step.TimeUnixMicro, planChange: func(live *shard.Comparison) (*shard.Operation, error) {
				return p.planChain(ctx, read.Key, chain, live)
			}}
			for _, stored := range chain.Branch {
				added.stepHashes = append(added.stepHashes, stored.Step.Hash)
			}
			tasks = append(tasks, added)
		}
		if read.Tombstone != nil && (!isFinalOnly || read.PurgeFinality == shard.FinalityFinal) {
			read.Chains = nil
			tasks = append(tasks, task{key: read.Key, planChange: func(live *shard.Comparison) (*shard.Operation, error) {
				if decidePurge(read, nil, live, p.changes) != nil {
					p.missingPurges[read.Key] = read
				}
				return nil, nil
			}})
		}
	}
	if err := p.runTasks(ctx, tasks); err != nil || len(p.missingPurges) < maxPurgeCount {
		return err
	}
	return p.mergePurges(ctx)
}

// runTasks alternates between comparing and changing, until a comparison shows that no change is needed.
func (p *pass) runTasks(ctx context.Context, tasks []task) error {
	for round := 0; len(tasks) > 0; round++ {
		changes, unfinished, err := p.compareTasks(ctx, tasks)
		if tasks = unfinished; round == 0 {
			p.changedCount += len(tasks)
		}
		if err != nil || len(tasks) == 0 || round == maxRoundCount {
			p.unmergedCount += len(tasks)
			return err
		}
		if err := p.markSource(ctx, true); err != nil {
			return err
		}
		results, err := p.live.submitOperations(ctx, p.shard, changes)
		tasks = nil
		for index, result := range results {
			if failure := result.GetError(); failure != nil {
				p.unmergedCount, p.lastFailure = p.unmergedCount+1, failure
			} else if !result.MergeResult.GetComparison().GetHasOtherId() {
				tasks = append(tasks, unfinished[index])
			}
		}
		if err = cmp.Or(err, clock.Sleep(ctx, time.Duration(round)*callRetryDelay)); err != nil {
			return err
		}
	}
	return nil
}

// compareTasks returns the tasks that need a change, and an operation for each.
func (p *pass) compareTasks(ctx context.Context, tasks []task) (changes []*shard.Operation, unfinished []task, err error) {
	comparisons := make([]*shard.Operation, len(tasks))
	for index, compared := range tasks {
		comparisons[index] = newOperation(compared.key, &shard.MergeRequest{
			Action: shard.MergeAction_MERGE_ACTION_COMPARE, StepHashes: compared.stepHashes, CreateTimeUnixMicro: compared.createTimeUnixMicro,
		})
	}
	results, err := p.live.submitOperations(ctx, p.shard, comparisons)
	for index, result := range results {
		if err := result.GetError(); err != nil {
			return nil, nil, err
		}
		if change, err := tasks[index].planChange(result.MergeResult.GetComparison()); err != nil {
			p.unmergedCount, p.lastFailure = p.unmergedCount+1, err
		} else if change != nil {
			changes, unfinished = append(changes, change), append(unfinished, tasks[index])
		}
	}
	return changes, unfinished, err
}

// planChain verifies only a chain that is needed. An equal hash in the live shard vouches for the others.
func (p *pass) planChain(ctx context.Context, key ids.EnvelopeKey, chain shard.SourceChain, live *shard.Comparison) (*shard.Operation, error) {
	changes := p.changes.RestrictToChain(chain, live)
	stepCount, isFork := DecideChain(chain, live, changes)
	validCount, damage := envelope.VerifyChain(key.GetID(), chain.Branch[:stepCount].GetSteps(), p.sealKeys.GetSealKeys())
	p.source.RecordDamage(damage)
	for index := int(live.StoredVersion); index < validCount; index++ {
		if isAbsent, err := p.live.isAnyFileAbsent(ctx, listRequiredFiles(key, chain, index, changes)); err != nil {
			return nil, err
		} else if isAbsent {
			validCount = index
		}
	}
	if changes.HasNewLoss {
		// The envelope is served without these steps already, and would answer 503 with one that lacks a file.
		servableCount, err := p.countServableSteps(ctx, key, chain.Branch[:validCount], int(live.StoredVersion))
		if err == nil && servableCount < validCount {
			servableCount, err = p.countServableWithArchive(ctx, key, chain.Branch[:validCount], servableCount, isFork)
		}
		if err != nil {
			return nil, err
		}
		p.awaitsFiles, validCount = p.awaitsFiles || servableCount < validCount, servableCount
	}
	chain.Branch = chain.Branch[:validCount]
	stepCount, isFork = DecideChain(chain, live, changes)
	var change *shard.Operation
	switch {
	case stepCount == 0:
		return nil, nil
	case isFork:
		change = newOperation(key, &shard.MergeRequest{Action: shard.MergeAction_MERGE_ACTION_FORK, Steps: chain.Branch[:stepCount].EncodeSteps()})
	default:
		change = newOperation(key, newExtension(chain, stepCount, changes))
	}
	// The home pins these files, and fails the operation if cleanup has deleted one meanwhile.
	for index := int(live.StoredVersion); index < stepCount; index++ {
		for _, file := range listRequiredFiles(key, chain, index, changes) {
			change.StagedFiles = append(change.StagedFiles, shard.NewFileReference(file, false))
		}
	}
	return change, nil
}

// countServableSteps returns the length of steps up to the first after storedCount of which neither site shows a file.
func (p *pass) countServableSteps(ctx context.Context, key ids.EnvelopeKey, steps shard.Branch, storedCount int) (int, error) {
	for index := storedCount; index < len(steps); index++ {
		if isAbsent, err := p.live.isAnyFileAbsent(ctx, steps[index].Step.Request.GetFileInfos(key.GetTenant())); isAbsent {
			return index, nil
		} else if err != nil {
			return 0, err
		}
	}
	return len(steps), nil
}

// countServableWithArchive raises servableCount, a result of countServableSteps, by the steps whose files the envelope's bundles provide.
// The drain adopts a bundle only for the terminal chain of its envelope, so the files of a fork or a shorter chain must become hot.
func (p *pass) countServableWithArchive(ctx context.Context, key ids.EnvelopeKey, steps shard.Branch, servableCount int, isFork bool) (int, error) {
	var files []ids.FileInfo
	for _, stored := range steps[servableCount:] {
		files = append(files, stored.Step.Request.GetFileInfos(key.GetTenant())...)
	}
	var adoptedHash ids.Hash
	if !isFork {
		adoptedHash = ids.Hash(steps[len(steps)-1].Step.Hash)
	}
	adopted, hasBundle, err := p.live.RecoverBundledFiles(ctx, p.shard, key, adoptedHash, files)
	if err != nil || !hasBundle {
		return servableCount, err
	}
	if len(adopted) == 0 {
		return p.countServableSteps(ctx, key, steps, servableCount)
	}
	if isAbsent, err := p.live.isAnyFileAbsent(ctx, slices.DeleteFunc(files, func(file ids.FileInfo) bool { return slices.Contains(adopted, file) })); isAbsent || err != nil {
		return servableCount, err
	}
	return len(steps), nil
}

// listRequiredFiles returns the files without which the chain's step at index is not restored.
func listRequiredFiles(key ids.EnvelopeKey, chain shard.SourceChain, index int, changes ShardChanges) []ids.FileInfo {
	if finality := chain.Finalities[index]; changes.mayBeAcknowledged(finality) || finality == shard.FinalityUnlessVoided {
		return nil // Its files may be on a disk that has not returned yet.
	}
	// Cleanup may have deleted the files of a step that never took effect.
	return chain.Branch[index].Step.Request.GetFileInfos(key.GetTenant())
}

func (p *pass) mergePurges(ctx context.Context) error {
	if len(p.missingPurges) == 0 {
		return nil
	}
	var tasks []task
	for key, events := range p.source.ReadEvents(maps.Keys(p.missingPurges)) {
		read := p.missingPurges[key]
		tasks = append(tasks, task{key: key, planChange: func(live *shard.Comparison) (*shard.Operation, error) {
			if request := decidePurge(read, events, live, p.changes); request != nil {
				return newOperation(key, request), nil
			}
			return nil, nil
		}})
	}
	clear(p.missingPurges)
	for batch := range slices.Chunk(tasks, maxBatchLength) {
		if err := p.runTasks(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// mergeUploads leaves out the files that this site no longer has, which the peer would owe forever.
func (p *pass) mergeUploads(ctx context.Context) error {
	for files := range p.source.ScanUploads {
		absent, err := p.live.findAbsentFiles(ctx, files)
		operation := newOperation(ids.EnvelopeKey{}, &shard.MergeRequest{Action: shard.MergeAction_MERGE_ACTION_RESTORE_UPLOADS})
		for _, file := range files {
			if !slices.Contains(absent, file) {
				operation.StagedFiles = append(operation.StagedFiles, shard.NewFileReference(file, true))
			}
		}
		if err == nil && len(operation.StagedFiles) > 0 {
			_, err = p.live.submitOperation(ctx, p.shard, operation)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
