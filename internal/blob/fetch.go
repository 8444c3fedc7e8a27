package blob

import (
	"context"
	"crypto/sha256"
	"errors"
	"time"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/transfer"
	"serafin.example/store/internal/transport"
)

// unknownSize is the FileInfo.Size of a file that is known only by its key.
const unknownSize = -1

// minFetchCost limits fetchBudget to 256 transfers at a time, however small the files.
const minFetchCost = maxFetchBytes / 256

func getFetchCost(size int64) int64 {
	if size == unknownSize {
		return pack.ChunkSize
	}
	return min(max(size, minFetchCost), pack.ChunkSize)
}

// startFetch makes a file durable at this site at live priority, from a copy here or at the peer
// site. The flight ends with errAbsent if neither has one.
func (s *Service) startFetch(file ids.FileInfo) *flight {
	return s.startFlight(&s.fetches, file.Key, func(ctx context.Context, state *flight) error {
		size, isAtPeer, err := s.fetchFirstChunk(ctx, file, state)
		if err != nil || size <= pack.ChunkSize {
			return err
		}
		source := func(ctx context.Context, read *chunkRead) error {
			switch {
			case read.index == 0:
				// The reader reuses its chunks as buffers, and waiters of the flight share this one.
				read.answer, read.data = state.firstChunk.answer, append(read.data[:0], state.firstChunk.data...)
				return nil
			case isAtPeer:
				return s.readFromPeer(ctx, transport.ChannelBulkStream, read)
			default:
				return s.readLiveChunk(ctx, read)
			}
		}
		return s.copyLargeFile(ctx, ids.FileInfo{Key: file.Key, Size: size}, state.observeReads(source), func() transfer.Sink {
			return newVerifyingSink(file.Key, s.openSiteStream(transport.ChannelBulkStream, file.Key))
		})
	})
}

// fetchFirstChunk publishes the first chunk in state, and stores it if it is the whole file.
func (s *Service) fetchFirstChunk(ctx context.Context, file ids.FileInfo, state *flight) (size int64, isAtPeer bool, err error) {
	cost := getFetchCost(file.Size)
	if err := s.fetchBudget.Acquire(ctx, cost); err != nil {
		return 0, false, err
	}
	defer s.fetchBudget.Release(cost)
	read := newChunkRead(file.Key, 0)
	s.readFromSite(ctx, transport.ChannelBulk, []*chunkRead{read})
	if isAtPeer = !read.answer.isHeld(); isAtPeer {
		siteAnswer := read.answer
		if err := s.readFromPeer(ctx, transport.ChannelBulk, read); err != nil {
			return 0, false, err
		}
		if siteAnswer == answerAbsent && read.answer == answerAbsent {
			return 0, false, errAbsent
		}
		if !read.answer.isHeld() || read.answer <= pack.ChunkSize && sha256.Sum256(read.data) != file.Key.GetHash() {
			return 0, false, newFileUnavailableError(file.Key, nil)
		}
	}
	state.firstChunk = read
	close(state.located)
	if read.answer <= pack.ChunkSize {
		_, err = s.writeToSite(ctx, transport.ChannelBulk, file.Key, read.data, func() {})
	}
	return int64(read.answer), isAtPeer, err
}

// fetchForRequest is startFetch for a caller that reports errAbsent to a client. A flight that began
// before requestTime may have looked before the file's upload was acknowledged, so only a later
// flight's errAbsent counts. wait returns the outcome of a flight.
func (s *Service) fetchForRequest(key ids.FileKey, requestTime time.Time, wait func(*flight) error) error {
	for {
		state := s.startFetch(ids.FileInfo{Key: key, Size: unknownSize})
		if err := wait(state); !errors.Is(err, errAbsent) || state.startTime.After(requestTime) {
			return err
		}
	}
}
