package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"io"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/domain/storeapi"
)

// maxConcurrentParts bounds the buffered parts of one request that wait for their disk commit.
const maxConcurrentParts = 32

// maxConcurrentPartBytes bounds the size of those parts, so that one request cannot congest the link between the sites.
const maxConcurrentPartBytes = 2 * transferBufferSize

// partStager passes the file parts of one request to the store.
type partStager struct {
	call   *call
	ctx    context.Context
	target storeapi.StageTarget
	// group is nil if the request lists only one hash, which is then staged directly.
	group      *errgroup.Group
	partBudget *semaphore.Weighted
	// stagedBytes is the size of the parts that the store has accepted.
	stagedBytes atomic.Int64
	// references has one entry for each distinct hash in the request.
	references []fileReference
	// staged never grows beyond its capacity, so goroutines can hold pointers into it.
	staged []storeapi.StagedFile
}

type fileReference struct {
	hash                      ids.Hash
	referenceCount, partCount int
}

// findReference returns nil for a hash that the request does not list.
func (s *partStager) findReference(hash ids.Hash) *fileReference {
	for index := range s.references {
		if s.references[index].hash == hash {
			return &s.references[index]
		}
	}
	return nil
}

// stageParts returns one StagedFile for each distinct hash that has a part.
func (c *call) stageParts(parts *partReader, target storeapi.StageTarget) ([]storeapi.StagedFile, error) {
	files := target.Request.Files
	s := &partStager{call: c, ctx: c.ctx, target: target, staged: make([]storeapi.StagedFile, 0, len(files))}
	for _, file := range files {
		if known := s.findReference(ids.Hash(file.Sha256)); known != nil {
			known.referenceCount++
		} else {
			s.references = append(s.references, fileReference{hash: ids.Hash(file.Sha256), referenceCount: 1})
		}
	}
	if len(s.references) <= 1 {
		err := s.readParts(parts)
		return s.staged, err
	}
	s.group, s.ctx = errgroup.WithContext(c.ctx)
	s.group.SetLimit(maxConcurrentParts)
	s.partBudget = semaphore.NewWeighted(maxConcurrentPartBytes)
	readErr := s.readParts(parts)
	// A failed goroutine cancels s.ctx, so its error is the cause of readErr.
	return s.staged, cmp.Or(s.group.Wait(), readErr)
}

func (s *partStager) readParts(parts *partReader) error {
	for s.ctx.Err() == nil {
		name, found, err := parts.openNextPart()
		if err != nil || !found {
			return err
		}
		hash, err := ids.ParseHash(name)
		reference := s.findReference(hash)
		if err != nil || reference == nil {
			return problem.Errorf(problem.InvalidRequest, "part name %.80q is not the sha256 of a file in the request", name)
		}
		content := storeapi.FileContent{ExpectedHash: &hash, Body: &fileReader{source: parts}, MaxSize: s.call.request.ContentLength}
		if s.group == nil {
			content.IsRequestComplete = func() bool { return parts.detector.byteCount == s.call.request.ContentLength }
		}
		switch reference.partCount++; {
		case reference.partCount == 1:
			err = s.stagePart(content)
		case reference.partCount <= reference.referenceCount:
			err = verifyRepeatedPart(content)
		default:
			err = problem.Errorf(problem.InvalidRequest, "part %q occurs more often than the request lists that file", name)
		}
		if err != nil {
			return err
		}
	}
	return s.ctx.Err()
}

// stagePart reads the part to its end. It buffers a small part and stages it in the background, so
// that the parts of one request share disk commits. It streams a large part, the last one, and any
// part for which the node has no spare memory.
func (s *partStager) stagePart(content storeapi.FileContent) error {
	s.staged = append(s.staged, storeapi.StagedFile{})
	result := &s.staged[len(s.staged)-1]
	memory, account := s.call.Admission.Memory, s.call.account
	if len(s.staged) == len(s.references) || memory.ReserveAmount(account, transferBufferSize) != nil {
		return s.streamPart(content, result)
	}
	buffer := transferBuffers.Get().(*[transferBufferSize]byte)
	releaseBuffer := func() {
		transferBuffers.Put(buffer)
		memory.ReleaseAmount(account, transferBufferSize)
	}
	prefix, err := iobuffer.AppendToCapacity(buffer[:0], content.Body)
	if err == nil && len(prefix) < cap(prefix) {
		content.Body = bytes.NewReader(prefix)
		target, size := s.target, int64(len(prefix))
		if err := s.partBudget.Acquire(s.ctx, size); err != nil {
			releaseBuffer()
			return err
		}
		s.target.PrecedingBytes += size
		s.group.Go(func() error {
			defer releaseBuffer()
			defer s.partBudget.Release(size)
			return s.stageFile(target, content, result)
		})
		return nil
	}
	defer releaseBuffer()
	if err != nil {
		return err
	}
	content.Body = io.MultiReader(bytes.NewReader(prefix), content.Body)
	return s.streamPart(content, result)
}

func (s *partStager) streamPart(content storeapi.FileContent, result *storeapi.StagedFile) error {
	err := s.stageFile(s.target, content, result)
	s.target.PrecedingBytes += result.Size
	return err
}

func (s *partStager) stageFile(target storeapi.StageTarget, content storeapi.FileContent, result *storeapi.StagedFile) (err error) {
	if *result, err = s.call.Store.StageFile(s.ctx, s.call.identity.Tenant, target, content); err == nil {
		watchdog.ReportFile(s.ctx, s.stagedBytes.Add(result.Size))
	}
	return err
}

// verifyRepeatedPart checks a further part for a file that the request lists under several names.
func verifyRepeatedPart(content storeapi.FileContent) error {
	hasher, expected := sha256.New(), *content.ExpectedHash
	if _, err := io.Copy(hasher, content.Body); err != nil {
		return err
	}
	if actual := ids.Hash(hasher.Sum(nil)); actual != expected {
		return problem.Errorf(problem.HashMismatch, "part %s has the SHA-256 %s", expected, actual)
	}
	return nil
}
