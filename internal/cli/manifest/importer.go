package manifest

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"serafin.example/store/client"
)

const (
	// maxInlineSize is the size of a line's files up to which they travel in its request. Larger ones are uploaded
	// concurrently before it, so that a failed attempt repeats one file.
	maxInlineSize = 4 << 20
	// maxUploadSize bounds the bytes of all requests in progress. More would only queue in front of signers (journal/import.md).
	maxUploadSize = 8 << 20
	// maxRequestCharge is what a larger request counts, because it is streamed.
	maxRequestCharge = 2 << 20
	// maxUploadsPerLine bounds the concurrent uploads of one line.
	maxUploadsPerLine = 32
)

// Store is the part of *client.Client that an import needs.
type Store interface {
	CheckImport(context.Context, client.ImportRequest) (*client.Receipt, error)
	ImportEnvelope(context.Context, client.ImportRequest) (client.Receipt, error)
	UploadFile(context.Context, client.File) (client.FileReceipt, error)
}

// lineImporter imports single lines. It is safe for concurrent use.
type lineImporter struct {
	Options
	uploadBudget *semaphore.Weighted
}

// importEntry asks the store before it sends a file, so that a repeated command uploads nothing twice.
func (i *lineImporter) importEntry(ctx context.Context, parsed *entry, current *task) error {
	files, err := i.Directory.hashDocuments(parsed.Documents)
	defer closeFiles(files)
	if err != nil {
		return err
	}
	request := parsed.buildRequest(files)
	switch known, err := i.Store.CheckImport(ctx, request); {
	case err != nil:
		return err
	case known != nil:
		current.result.setReceipt(AlreadyImported, *known)
		return nil
	case i.IsDryRun:
		return current.predictOutcome(request)
	}
	receipt, err := i.sendImport(ctx, request)
	if err == nil {
		current.result.setReceipt(Imported, receipt)
	}
	return err
}

func (i *lineImporter) sendImport(ctx context.Context, request client.ImportRequest) (receipt client.Receipt, err error) {
	var inlineSize int64
	for _, file := range request.Documents {
		inlineSize += file.Size
	}
	if inlineSize > maxInlineSize {
		if request.Documents, err = i.uploadFiles(ctx, request.Documents); err != nil {
			return receipt, err
		}
		inlineSize = 0
	}
	err = i.runUpload(ctx, inlineSize, func() (err error) {
		receipt, err = i.Store.ImportEnvelope(ctx, request)
		return err
	})
	return receipt, err
}

// uploadFiles returns files without their content.
func (i *lineImporter) uploadFiles(ctx context.Context, files []client.File) (references []client.File, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxUploadsPerLine)
	for _, file := range files {
		if references = append(references, file.GetReference()); file.Content == nil {
			continue
		}
		group.Go(func() error {
			return i.runUpload(ctx, file.Size, func() error {
				_, err := i.Store.UploadFile(ctx, file)
				return err
			})
		})
	}
	return references, group.Wait()
}

func (i *lineImporter) runUpload(ctx context.Context, size int64, upload func() error) error {
	if size = min(size, maxRequestCharge); size > 0 {
		if err := i.uploadBudget.Acquire(ctx, size); err != nil {
			return err
		}
		defer i.uploadBudget.Release(size)
	}
	return upload()
}

// predictOutcome takes a valid request that the store does not know.
func (t *task) predictOutcome(request client.ImportRequest) error {
	encoded, err := json.Marshal(request, json.Deterministic(true))
	if err != nil {
		return err
	}
	content := newContent{t.result.LineNumber, sha256.Sum256(encoded)}
	switch {
	case t.firstContent.lineNumber == 0:
		t.result.Outcome, t.firstContent = New, content
	case t.firstContent.digest == content.digest:
		t.result.Outcome = AlreadyImported
	default:
		t.result.Outcome, t.result.Message = Changed, fmt.Sprintf("line %d has the same identity and other content", t.firstContent.lineNumber)
	}
	return nil
}
