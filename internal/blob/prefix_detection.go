package blob

// This file finds the base of a file that a client sends whole.

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/problem"
)

// SelectPrefixCandidates returns those of the files of keys that are large enough for a base and have the
// expected fingerprint, in ascending order of size. It omits a file that it cannot describe.
func (u *Uploader) SelectPrefixCandidates(ctx context.Context, keys []ids.FileKey, expected Fingerprint) []ids.FileInfo {
	files := make([]ids.FileInfo, len(keys))
	var describing sync.WaitGroup
	for index, key := range keys {
		describing.Go(func() {
			if description, err := u.quorum.derived.describer.describeFile(ctx, key, withFingerprint); err == nil && description.fingerprint == expected {
				files[index] = ids.FileInfo{Key: key, Size: description.size}
			}
		})
	}
	describing.Wait()
	slices.SortFunc(files, func(a, b ids.FileInfo) int { return cmp.Compare(a.Size, b.Size) })
	return slices.DeleteFunc(files, func(file ids.FileInfo) bool { return file.Size < pack.MinBaseSize })
}

// uploadWithoutPrefix holds the body back until it knows the longest candidate that is a prefix of it.
func (u *Uploader) uploadWithoutPrefix(ctx context.Context, request UploadRequest) (*Upload, error) {
	spooled, body := u.newSpool(), request.Body
	defer spooled.discardBytes()
	baseKey, err := u.findLongestPrefix(ctx, spooled, body, request.PrefixCandidates)
	if err != nil {
		return nil, err
	}
	uploadSpooled := func(request UploadRequest) (*Upload, error) {
		request.PrefixCandidates, request.Body = nil, io.MultiReader(spooled.newReader(request.Form.BaseSize), body)
		return u.Upload(ctx, request)
	}
	// The client has sent the base, so the upload must not fail for the lack of it.
	derived := request
	if baseKey == nil || !u.SetLocalBase(ctx, &derived, *baseKey) {
		return uploadSpooled(request)
	}
	rest := &io.LimitedReader{R: body, N: pack.ChunkSize}
	if err := spooled.appendBody(ctx, rest); err != nil {
		return nil, err
	}
	upload, err := uploadSpooled(derived)
	if isSpooledWhole := rest.N > 0; isSpooledWhole && problem.HasCode(err, problem.Unavailable) {
		return uploadSpooled(request)
	}
	return upload, err
}

// findLongestPrefix moves body to spooled up to the size of the last candidate.
func (u *Uploader) findLongestPrefix(ctx context.Context, spooled *spool, body io.Reader, candidates []ids.FileInfo) (baseKey *ids.FileKey, err error) {
	for _, candidate := range candidates {
		if err := spooled.appendBody(ctx, io.LimitReader(body, candidate.Size-spooled.digest.size)); err != nil {
			return nil, err
		}
		if spooled.digest.getHash() == candidate.Key.GetHash() {
			baseKey = &candidate.Key
			u.quorum.derived.describer.cache.Add(candidate.Key, spooled.digest.getDescription())
		}
	}
	return baseKey, nil
}
