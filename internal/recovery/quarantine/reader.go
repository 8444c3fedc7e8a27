package quarantine

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"serafin.example/store/internal/disk/salvage"
	"serafin.example/store/internal/disk/wal"
	"serafin.example/store/internal/multiraft"
)

// Reader reads one quarantined replica. It is not safe for concurrent use, but a visit may call it. Its
// methods return all that is readable, and then an error if they have skipped a damaged part. A replica with
// IsDamaged may also have missing or outdated keys without an error.
type Reader struct {
	multiraft.ReplicaReader
	io.Closer
}

// OpenReplica returns a reader, which the caller must close.
func (s *Store) OpenReplica(replica Replica) (*Reader, error) {
	sources := *s.sources.Load()
	index := slices.IndexFunc(sources, func(other source) bool { return other.name == replica.Source })
	if index < 0 {
		return nil, fmt.Errorf("the quarantine has no source %q", replica.Source)
	}
	var spans []salvage.Span
	for _, span := range append(multiraft.GetReplicaSpans(replica.Group), multiraft.GetNodeSpan()) {
		spans = append(spans, salvage.Span(span))
	}
	files, err := s.openSource(sources[index], s.getPath(replica.Source), spans...)
	if err != nil {
		return nil, fmt.Errorf("open the quarantined replica of group %d: %w", replica.Group, err)
	}
	return &Reader{multiraft.NewReplicaReader(files.Scan, replica.Group), files}, nil
}

// openSource returns a reader of the DB at path and of the write-ahead log's records that follow it.
func (s *Store) openSource(opened source, path string, spans ...salvage.Span) (*salvage.Reader, error) {
	fileSystem := recordingFS{s.fs, opened.failedReads}
	files, err := salvage.Open(fileSystem, path, opened.Layout, spans...)
	if err != nil {
		return nil, err
	}
	log, err := wal.ReadFile(fileSystem, s.fs.PathJoin(path, logFileName))
	if err != nil {
		return nil, errors.Join(err, files.Close())
	}
	// Only a damaged source has a log, so a gap is expected. ScanCommands reports it.
	batches, _ := multiraft.KeyScanner(files.Scan).SelectLoggedBatches(log.ListPayloads(cmp.Or(opened.LogSalt, log.FindSalt()), wal.StreamRaft))
	files.ApplyBatches(batches)
	return files, nil
}
