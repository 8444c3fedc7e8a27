package coordinator

import (
	"context"
	"errors"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/timing"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/records/shard"
)

// receiptRecordTimeout bounds a receipt's wait for the first page of its record, and for the check of the files.
const receiptRecordTimeout = time.Second

// fileCheck returns nil if this site can serve files.
type fileCheck func(ctx context.Context, files []ids.FileInfo) error

// GetEnvelope implements storeapi.Store.
func (s *EnvelopeService) GetEnvelope(ctx context.Context, key ids.EnvelopeKey, options storeapi.ReadOptions) (storeapi.Record, error) {
	if err := s.checkNotFencedOrIsolated(); err != nil {
		return storeapi.Record{}, err
	}
	var sessionVersion uint32
	if options.IsSession {
		sessionVersion = max(options.MinVersion, 1)
	}
	first, err := s.readRecordPage(ctx, key, &shard.RecordRange{}, sessionVersion)
	if err != nil {
		return storeapi.Record{}, err
	}
	return s.completeRecord(ctx, key, first, options.MinVersion, func(ctx context.Context, files []ids.FileInfo) error {
		err := s.newRecordCheck(key)(ctx, files)
		if _, isLost := errors.AsType[*storeapi.LostFilesError](err); isLost {
			// A purge during the check removes an evicted file at once.
			if _, readErr := s.readRecordPage(ctx, key, &shard.RecordRange{}, 0); readErr != nil {
				return readErr
			}
		}
		return err
	})
}

// findReceiptRecord returns nil on any failure, because the write has succeeded.
func (s *EnvelopeService) findReceiptRecord(ctx context.Context, key ids.EnvelopeKey, result *shard.Result) *storeapi.Record {
	first, version := result.Record, result.Receipt.Version
	if first == nil {
		readCtx, cancel := context.WithTimeout(ctx, receiptRecordTimeout)
		defer cancel()
		var err error
		if first, err = s.readRecordPage(readCtx, key, &shard.RecordRange{}, version); err != nil {
			return nil
		}
	}
	record, err := s.completeRecord(ctx, key, first, version, func(ctx context.Context, files []ids.FileInfo) error {
		ctx, cancel := context.WithTimeout(ctx, receiptRecordTimeout)
		defer cancel()
		return s.options.Files.Resolver.CheckLocalCopies(ctx, files)
	})
	if err != nil {
		return nil
	}
	return &record
}

// completeRecord returns the record whose first page is first.
func (s *EnvelopeService) completeRecord(ctx context.Context, key ids.EnvelopeKey, first *shard.Record, minVersion uint32, checkFiles fileCheck) (storeapi.Record, error) {
	steps, err := first.DecodeSteps()
	if err != nil {
		return storeapi.Record{}, err
	}
	if version := max(uint32(len(steps)), first.GetRemainder().GetLastVersion()); len(steps) == 0 || version < minVersion {
		return storeapi.Record{}, problem.Unavailablef(problem.ReasonVersionUnavailable,
			"envelope %s has version %d at site %s, below min_version %d", key.GetID(), version, s.site, minVersion)
	}
	record := storeapi.Record{HomeSite: ids.Site(first.HomeSite), EncodedSize: max(int64(first.SizeVT()), first.Remainder.GetEncodedSize())}
	if first.Remainder == nil {
		record.Steps = steps
		return record, checkStepFiles(ctx, key, steps, checkFiles)
	}
	record.LoadSteps = func() ([]*envelope.Step, error) {
		all, err := s.recordPager.readRemainder(ctx, steps, first.Remainder, func(next *shard.RecordRange) ([]*envelope.Step, error) {
			page, err := s.readRecordPage(ctx, key, next, 0)
			if err != nil {
				return nil, err
			}
			return page.DecodeSteps()
		})
		if err != nil {
			return nil, err
		}
		return all, checkStepFiles(ctx, key, all, checkFiles)
	}
	return record, nil
}

func (s *EnvelopeService) readRecordPage(ctx context.Context, key ids.EnvelopeKey, versions *shard.RecordRange, sessionVersion uint32) (*shard.Record, error) {
	result, err := s.submitOperation(ctx, s.getShard(key),
		&shard.Operation{Kind: shard.OperationKind_OPERATION_KIND_READ, EnvelopeKey: key[:], RecordRange: versions, SessionVersion: sessionVersion})
	return result.GetRecord(), err
}

func checkStepFiles(ctx context.Context, key ids.EnvelopeKey, steps []*envelope.Step, checkFiles fileCheck) error {
	var files []ids.FileInfo
	isListed := map[ids.FileKey]bool{}
	for _, step := range steps {
		for _, file := range step.Request.GetFileInfos(key.GetTenant()) {
			if !isListed[file.Key] {
				isListed[file.Key], files = true, append(files, file)
			}
		}
	}
	defer timing.StartSpan(ctx).EndSpan(timing.StageFileRead, 0)
	return checkFiles(ctx, files)
}
