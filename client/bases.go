package client

// This file decides when a file is sent as only the bytes that follow a stored file, its base.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
)

const (
	// minBaseSize is the size below which a base saves too little to search for it.
	minBaseSize = 8 << 10
	// minSizeForBaseLookup is the size from which sending a file costs more than asking for the size of its base.
	minSizeForBaseLookup = 32 << 10
)

// BaseFile names a stored file whose bytes are the first bytes of another file.
type BaseFile struct {
	SHA256 Hash
	Size   int64
}

// WithBase returns the file with base as its Base.
func (f File) WithBase(base File) File {
	f.Base = BaseFile{SHA256: base.SHA256, Size: base.Size}
	return f
}

func (f File) hasBase() bool { return f.Content != nil && f.Base.Size > 0 && f.Base.Size < f.Size }

// getSentPart returns the bytes of the file that a request carries.
func (f File) getSentPart() File {
	if f.hasBase() {
		f.Size -= f.Base.Size
		f.Content, f.Base = io.NewSectionReader(f.Content, f.Base.Size, f.Size), BaseFile{}
	}
	return f
}

// sendFiles sends a call whose body encode builds from files. It omits the bases that it knows, until an
// answer shows that the cluster cannot use one.
func sendFiles[Result any](ctx context.Context, c *Client, request *call, envelopeID string, files []File, encode func([]File) error) (result Result, err error) {
	files = slices.Clone(files)
	for index, file := range files {
		if file.Content != nil && file.Base == (BaseFile{}) && file.Size > minBaseSize {
			files[index].Base = c.findBase(ctx, envelopeID, file)
		}
	}
	for {
		if err := encode(files); err != nil {
			return result, err
		}
		request.omitsBase = slices.ContainsFunc(files, File.hasBase)
		if result, err = sendForJSON[Result](ctx, c, request); !request.needsWholeFiles(err) {
			return result, err
		}
		for index := range files {
			files[index].Base = BaseFile{}
		}
	}
}

// needsWholeFiles reports whether an omitted base may be the cause of err. A release without derived
// files answers CodeHashMismatch or CodeInvalidRequest.
func (c *call) needsWholeFiles(err error) bool {
	problem, ok := errors.AsType[*Problem](err)
	return c.omitsBase && ok && (slices.Contains([]Code{CodeFileNotFound, CodeHashMismatch, CodeInvalidRequest}, problem.Code) ||
		problem.Reason == "file_unavailable" || problem.Reason == "peer_unreachable")
}

// findBase returns the longest known file that is a prefix of file, or the zero value.
func (c *Client) findBase(ctx context.Context, envelopeID string, file File) BaseFile {
	if c.knownFiles == nil {
		return BaseFile{}
	}
	// A file that is sent again may be meant to replace lost copies, so it does not depend on other files.
	if _, isKnown := c.knownFiles.getSize(c.authorization, file.SHA256); isKnown {
		return BaseFile{}
	}
	if file.Replaces != (Hash{}) {
		size, isKnown := c.knownFiles.getSize(c.authorization, file.Replaces)
		if !isKnown && file.Size >= minSizeForBaseLookup {
			singleAttempt := *c
			singleAttempt.retryTimeout = 0
			size, _ = singleAttempt.GetFileSize(ctx, file.Replaces) // After an error the size is 0, which is no base.
		}
		return findLongestPrefix(file, []BaseFile{{SHA256: file.Replaces, Size: size}})
	}
	return findLongestPrefix(file, c.knownFiles.findCandidates(c.authorization, envelopeID, file))
}

// findLongestPrefix reads file once, and reorders candidates.
func findLongestPrefix(file File, candidates []BaseFile) (longest BaseFile) {
	slices.SortFunc(candidates, func(a, b BaseFile) int { return cmp.Compare(a.Size, b.Size) })
	hasher, content, hashedSize := sha256.New(), file.openContent(), int64(0)
	for _, candidate := range candidates {
		if candidate.Size < minBaseSize || candidate.Size >= file.Size {
			continue
		}
		if _, err := copyWithPooledBuffer(hasher, io.LimitReader(content, candidate.Size-hashedSize)); err != nil {
			break // Sending the file reports the error.
		}
		if hashedSize = candidate.Size; Hash(hasher.Sum(nil)) == candidate.SHA256 {
			longest = candidate
		}
	}
	return longest
}
