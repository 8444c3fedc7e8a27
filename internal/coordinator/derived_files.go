package coordinator

// This file holds the uploads whose body is only the bytes that follow a base file.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"

	"serafin.example/store/internal/blob"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/problem"
)

// uploadDerivedFile fails with problem.FileNotFound if the tenant has no such base, after it has read the body.
func (c *Coordinator) uploadDerivedFile(ctx context.Context, request blob.UploadRequest, baseKey ids.FileKey) (*blob.Upload, error) {
	if files := c.options.Files; files.SupportsDerivedFiles() && files.Uploader.SetLocalBase(ctx, &request, baseKey) {
		return c.uploadOnLocalBase(ctx, request, baseKey)
	}
	sizes, err := c.resolveFiles(ctx, []ids.FileKey{baseKey})
	switch {
	case err != nil:
		if upload, renewErr := c.renewWithoutBase(ctx, request, baseKey.GetHash(), newHashingReader(request.Body)); renewErr == nil {
			return upload, nil
		}
		return nil, err
	case sizes[0] == blob.UnknownSize:
		return c.renewWithoutBase(ctx, request, baseKey.GetHash(), newHashingReader(request.Body))
	case sizes[0] > 0 && c.options.Files.SupportsDerivedFiles():
		request.Form = ids.FileForm{BaseHash: baseKey.GetHash(), BaseSize: sizes[0]}
	default:
		base, _, err := c.options.Files.Downloader.Open(ctx, baseKey)
		if err != nil {
			return nil, problem.Unavailablef(problem.ReasonFileUnavailable, "base file %s cannot be read", baseKey.GetHash())
		}
		defer base.Close()
		request.Body = io.MultiReader(base, request.Body)
	}
	return c.options.Files.Uploader.Upload(ctx, request)
}

// uploadOnLocalBase takes a request with the result of SetLocalBase. Only the write finds that the base has been
// collected since, or is derived from a file that no longer exists.
func (c *Coordinator) uploadOnLocalBase(ctx context.Context, request blob.UploadRequest, baseKey ids.FileKey) (*blob.Upload, error) {
	appended := newHashingReader(request.Body)
	request.Body = appended
	upload, err := c.options.Files.Uploader.Upload(ctx, request)
	if failure, ok := errors.AsType[*problem.Error](err); !ok || failure.Reason != problem.ReasonFileUnavailable {
		return upload, err
	}
	if sizes, resolveErr := c.resolveFiles(ctx, []ids.FileKey{baseKey}); resolveErr != nil || sizes[0] != blob.UnknownSize {
		return nil, err
	}
	request.Form = ids.FileForm{}
	return c.renewWithoutBase(ctx, request, baseKey.GetHash(), appended)
}

// renewWithoutBase accepts the repeat of an upload whose base has been collected since, or cannot be reached.
func (c *Coordinator) renewWithoutBase(ctx context.Context, request blob.UploadRequest, baseHash ids.Hash, appended *hashingReader) (*blob.Upload, error) {
	appendedHash, appendedSize, err := appended.finishHash()
	if err != nil {
		return nil, err
	}
	var missingBase error = problem.Errorf(problem.FileNotFound, "no base file with sha256 %s has been uploaded; send the whole file", baseHash)
	stored, size, err := c.options.Files.Downloader.Open(ctx, ids.NewFileKey(request.Tenant, *request.ExpectedHash))
	if problem.HasCode(err, problem.NotFound) {
		return nil, missingBase
	}
	if err != nil {
		return nil, err
	}
	defer stored.Close()
	if prefixHash, _, err := newHashingReader(io.LimitReader(stored, size-appendedSize)).finishHash(); err != nil || prefixHash != baseHash {
		return nil, cmp.Or(err, missingBase)
	}
	if suffixHash, _, err := newHashingReader(stored).finishHash(); err != nil || suffixHash != appendedHash {
		return nil, cmp.Or(err, missingBase)
	}
	if _, err := stored.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	request.Body = stored
	return c.options.Files.Uploader.Upload(ctx, request)
}

// hashingReader computes the SHA-256 and the size of the bytes that are read from source.
type hashingReader struct {
	source io.Reader
	hasher hash.Hash
	size   int64
}

func newHashingReader(source io.Reader) *hashingReader {
	return &hashingReader{source: source, hasher: sha256.New()}
}

func (r *hashingReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.hasher.Write(buffer[:count])
	r.size += int64(count)
	return count, err
}

// finishHash reads the rest of source.
func (r *hashingReader) finishHash() (ids.Hash, int64, error) {
	_, err := io.Copy(io.Discard, r)
	return ids.Hash(r.hasher.Sum(nil)), r.size, err
}
