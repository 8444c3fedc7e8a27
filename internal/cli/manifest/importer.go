package manifest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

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
	PreviewImport(context.Context, client.ImportRequest) (client.ImportPreview, error)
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
	switch preview, err := i.Store.PreviewImport(ctx, request); {
	case err != nil:
		return err
	case preview.Receipt != nil:
		current.result.setReceipt(AlreadyImported, *preview.Receipt)
		return nil
	case i.IsDryRun:
		return current.predictOutcome(request, preview.Fingerprint)
	}
	receipt, err := i.sendImport(ctx, request)
	if err == nil {
		current.result.setReceipt(Imported, receipt)
	}
	return err
}

func (i *lineImporter) sendImport(ctx context.Context, request client.ImportRequest) (receipt client.Receipt, err error) {
	if sumInlineSizes(request.Documents) > maxInlineSize {
		if request.Documents, err = i.uploadFiles(ctx, request.Documents); err != nil {
			return receipt, err
		}
	}
	err = i.runUpload(ctx, sumInlineSizes(request.Documents), func() (err error) {
		receipt, err = i.Store.ImportEnvelope(ctx, request)
		return err
	})
	return receipt, err
}

func sumInlineSizes(files []client.File) (size int64) {
	for _, file := range files {
		if file.Content != nil {
			size += file.Size
		}
	}
	return size
}

// uploadFiles returns files without their content, except for those with a single_site receipt: the import may
// go to the other site, which cannot fetch them.
func (i *lineImporter) uploadFiles(ctx context.Context, files []client.File) (references []client.File, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxUploadsPerLine)
	references = slices.Clone(files)
	for index, file := range files {
		if file.Content == nil {
			continue
		}
		group.Go(func() error {
			return i.runUpload(ctx, file.Size, func() error {
				receipt, err := i.Store.UploadFile(ctx, file)
				if receipt.Durability != client.SingleSite {
					references[index] = file.GetReference()
				}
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

// predictOutcome takes a valid request that the store does not know. fingerprint is empty if a node of release 0.3 has answered.
func (t *task) predictOutcome(request client.ImportRequest, fingerprint string) error {
	encoded, err := json.Marshal(request, json.Deterministic(true))
	if err != nil {
		return err
	}
	content := newContent{t.result.LineNumber, sha256.Sum256(encoded), fingerprint}
	switch {
	case t.firstContent.lineNumber == 0:
		t.result.Outcome, t.firstContent = New, content
	case t.firstContent.digest == content.digest || fingerprint != "" && t.firstContent.fingerprint == fingerprint:
		t.result.Outcome = AlreadyImported
	default:
		t.result.Outcome, t.result.Message = Changed, fmt.Sprintf("line %d has the same identity and other content", t.firstContent.lineNumber)
	}
	return nil
}
