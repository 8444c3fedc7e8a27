package coordinator

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/flow/admission"
)

const (
	// recordChunkTimeout leaves the read of a record the time to get its files from the peer site.
	recordChunkTimeout = 2 * time.Second
	maxReadsPerRecord  = 4
)

// newRecordCheck returns the check of the files of an envelope's record. It promotes no file that this site's bundle can deliver.
func (s *EnvelopeService) newRecordCheck(key ids.EnvelopeKey) fileCheck {
	if !s.hasArchive() {
		return s.options.Files.Resolver.Check
	}
	return func(ctx context.Context, files []ids.FileInfo) error {
		return s.options.Files.Resolver.CheckWithArchive(ctx, files, func(missing []ids.FileInfo) []ids.FileInfo {
			return s.archive.verifyFiles(ctx, key, missing)
		})
	}
}

// verifyFiles returns those of files that it could not read from the envelope's bundle. Of the files that are prefixes
// of one root, it reads only the longest.
func (a *archiveReader) verifyFiles(ctx context.Context, envelope ids.EnvelopeKey, files []ids.FileInfo) (unverified []ids.FileInfo) {
	type rootCheck struct {
		longest  archivedFile
		isIntact bool
	}
	keys := make([]ids.FileKey, len(files))
	for index, file := range files {
		keys[index] = file.Key
	}
	checksByRoot, checksByFile := map[ids.Hash]*rootCheck{}, map[ids.FileKey]*rootCheck{}
	for index, found := range a.findInEnvelope(ctx, envelope, keys) {
		file, isFound := found.(archivedFile)
		if !isFound {
			continue
		}
		root := ids.Hash(file.location.RootHash)
		if checksByRoot[root] == nil {
			checksByRoot[root] = &rootCheck{longest: file}
		} else if file.GetSize() > checksByRoot[root].longest.GetSize() {
			checksByRoot[root].longest = file
		}
		checksByFile[keys[index]] = checksByRoot[root]
	}
	if len(checksByRoot) > 0 {
		admission.ReleaseTicket(ctx) // No step may queue behind a wait for the archive.
	}
	var reads errgroup.Group
	reads.SetLimit(maxReadsPerRecord)
	for _, check := range checksByRoot {
		reads.Go(func() error {
			check.isIntact = check.longest.verifyChunks(ctx) == nil
			return nil
		})
	}
	_ = reads.Wait() // No task fails.
	return slices.DeleteFunc(files, func(file ids.FileInfo) bool { return checksByFile[file.Key] != nil && checksByFile[file.Key].isIntact })
}

func (f archivedFile) verifyChunks(ctx context.Context) error {
	for offset := int64(0); offset < f.GetSize(); offset += pack.ChunkSize {
		chunkCtx, cancel := context.WithTimeout(ctx, recordChunkTimeout)
		_, err := f.ReadRange(chunkCtx, offset, min(f.GetSize()-offset, pack.ChunkSize))
		if cancel(); err != nil {
			return err
		}
		watchdog.ReportFile(ctx, f.GetSize())
	}
	return nil
}
