package blob

import (
	"context"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/files/transfer"
)

// BaseListTimeout is the time within which UploadRequest.ListBases must answer. The crossing waits for it; the local copies do not.
const BaseListTimeout = 50 * time.Millisecond

// earlyCopyRatio is the largest ratio of a base to the bytes received so far at which the peer site starts to copy it.
const earlyCopyRatio = 8

// baseSearch holds back the crossing of an upload until it is known which base the file starts with, if any.
// It takes each segment after matcher has.
type baseSearch struct {
	upload *Upload
	// digest uses matcher until the search ends.
	digest  *fileDigest
	matcher prefixMatcher
	misses  *baseMissCounter
	// listed delivers the result of ListBases. It is nil once candidates is set.
	listed chan []ids.FileInfo
	// candidates are the possible bases that are longer than the bytes so far.
	candidates []ids.FileInfo
	// base is the longest match, and streamBase that of upload.peerStream. Each may be the zero value.
	base, streamBase ids.FileInfo
	// held is the end of the bytes so far: those after base, unless there is no base and they exceeded transfer.InitialWindow.
	held     iobuffer.Sequence
	hasEnded bool
}

// startBaseSearch returns nil if the whole file crosses as it arrives.
func (u *Upload) startBaseSearch(request UploadRequest, digest *fileDigest) *baseSearch {
	misses := u.peer.baseMisses.getCounter(request.Tenant)
	isSmall := request.MaxSize > 0 && request.MaxSize < minBaseSize
	if request.ListBases == nil || isSmall || u.peerStream == nil || !u.peer.supportsExtensions() || !misses.admitSearch() {
		return nil
	}
	listed := make(chan []ids.FileInfo, 1)
	search := &baseSearch{upload: u, digest: digest, matcher: newPrefixMatcher(), misses: misses, listed: listed}
	digest.hasher = &search.matcher
	request.ListBases(func(files []ids.FileInfo) { listed <- files })
	return search
}

func (s *baseSearch) isRunning() bool { return s != nil && !s.hasEnded }

func (s *baseSearch) releaseSegments() {
	if s != nil {
		s.held.Release()
	}
}

// matchCandidates waits for the list, and compares it with the new bytes.
func (s *baseSearch) matchCandidates() {
	if s.listed != nil {
		s.candidates = slices.DeleteFunc(<-s.listed, func(file ids.FileInfo) bool { return file.Size < minBaseSize || file.Size > maxLiveBaseSize })
		s.listed = nil
	}
	if prefix := s.matcher.findLongestPrefix(s.candidates); prefix.Size > 0 {
		s.base = prefix
		s.held.DiscardPrefix(s.held.Size - int(s.upload.Size-prefix.Size))
	}
	s.candidates = slices.DeleteFunc(s.candidates, func(file ids.FileInfo) bool { return file.Size <= s.upload.Size })
}

// selectStream replaces the stream to the peer site, which has carried no bytes yet, unless it is for base.
func (s *baseSearch) selectStream(ctx context.Context, base ids.FileInfo) {
	if u := s.upload; base != s.streamBase {
		u.peerStream.Abort()
		u.peerStream, s.streamBase = u.peer.openPeerStream(ctx, u.peerStream.GetNode(), u.Key, base), base
	}
}

// addSegment takes a segment that is not the last.
func (s *baseSearch) addSegment(ctx context.Context, segment iobuffer.Shared) {
	if s.held.AppendPart(segment); s.listed != nil && len(s.listed) == 0 && s.held.Size < transfer.InitialWindow {
		return
	}
	s.matchCandidates()
	isFull := s.held.Size > transfer.InitialWindow
	if len(s.candidates) == 0 || isFull && s.base.Size > 0 {
		s.upload.writeToPeer(ctx, s.endSearch(ctx))
		s.held.Release()
		return
	}
	if isFull {
		s.held.Release()
	}
	// The peer site copies the most probable base while the body arrives.
	if longest := slices.MaxFunc(s.candidates, compareFileSizes); longest.Size <= earlyCopyRatio*s.upload.Size {
		s.selectStream(ctx, longest)
		s.upload.peerStream.SendOpening()
	}
}

// endSearch sends the held segments except the last, which stays valid until they are released.
func (s *baseSearch) endSearch(ctx context.Context) (last iobuffer.Shared) {
	u := s.upload
	s.hasEnded, s.digest.hasher = true, s.matcher.Cloner
	s.misses.recordSearch(s.base.Size > 0)
	if s.base.Size+int64(s.held.Size) < u.Size {
		// WaitForPeer pushes the file from this site's copies.
		u.peerStream.Abort()
		u.peerStream = nil
		return last
	}
	s.selectStream(ctx, s.base)
	for index, segment := range s.held.Parts {
		if last = segment; index < len(s.held.Parts)-1 {
			u.writeToPeer(ctx, segment)
		}
	}
	return last
}

// searchingSink is the write to this site of an upload whose search lasts until its end.
type searchingSink struct {
	*verifyingSink
	search *baseSearch
}

// Commit starts the local commits before it waits for the list of bases.
func (s searchingSink) Commit(ctx context.Context, last iobuffer.Shared, done func([]byte, error)) {
	s.verifyingSink.Commit(ctx, last, done)
	if s.search.held.AppendPart(last); s.search.upload.Size >= minBaseSize {
		s.search.matchCandidates()
	}
	s.search.upload.commitToPeer(ctx, s.search.endSearch(ctx))
}
