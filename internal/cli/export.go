package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/filename"
	"serafin.example/store/internal/cli/export"
)

// exportResult is the JSON output of ExportEnvelope.
type exportResult struct {
	Path       string                `json:"path"`
	EnvelopeID string                `json:"envelope_id"`
	Version    int                   `json:"version"`
	Status     client.EnvelopeStatus `json:"status"`
	IsSealed   bool                  `json:"sealed"`
	IsImported bool                  `json:"imported,omitzero"`
}

// ExportEnvelope writes a ZIP file, by default ID.zip.
func (s Session) ExportEnvelope(ctx context.Context, envelopeID, outputPath string) error {
	record, err := s.Client.GetEnvelope(ctx, envelopeID)
	if err != nil {
		return err
	}
	keys, err := s.Client.GetKeys(ctx)
	if err != nil {
		return err
	}
	outputPath = cmp.Or(outputPath, filename.SanitizeName(envelopeID)+".zip")
	files := export.ListFiles(record)
	bar := s.newFileProgressBar(files)
	err = createFile(outputPath, func(output io.Writer) error {
		takeContent, stopPrefetching := iter.Pull2(s.prefetchFiles(ctx, envelopeID, files, bar))
		defer stopPrefetching()
		return export.WriteExport(output, record, keys, func(file export.File, entry io.Writer) error {
			content, err, _ := takeContent()
			switch {
			case err != nil:
				return err
			case content == nil:
				return s.copyFile(ctx, envelopeID, file, entry, bar)
			}
			_, err = content.WriteTo(entry)
			return err
		})
	})
	if bar.erase(); err != nil {
		return err
	}
	if err := atomicfile.SyncPath(vfs.Default, filepath.Dir(outputPath)); err != nil {
		return err
	}
	s.printResult(exportResult{outputPath, record.ID, record.Version, record.Status, record.Seal != "", record.Import != nil}, "%s", outputPath)
	if record.Import != nil {
		s.printNote("The envelope was imported, so the export proves the import and no signature.")
	} else if record.Seal == "" {
		s.printNote("The envelope has status %s and no seal, so the export cannot prove its origin.", record.Status)
	}
	return nil
}

// prefetchFiles yields the content of each file, or nil for one that is too large to hold in memory.
func (s Session) prefetchFiles(ctx context.Context, envelopeID string, files []export.File, bar *progressBar) iter.Seq2[*bytes.Buffer, error] {
	const maxPrefetchSize = 1 << 20
	return mapConcurrently(ctx, files, func(ctx context.Context, file export.File) (*bytes.Buffer, error) {
		if file.Size < 0 || file.Size > maxPrefetchSize {
			return nil, nil
		}
		content := bytes.NewBuffer(make([]byte, 0, file.Size))
		return content, s.copyFile(ctx, envelopeID, file, content, bar)
	})
}

// PrintKeys prints the public seal keys. The JSON form is the JWK set that VerifyExport takes.
func (s Session) PrintKeys(ctx context.Context) error {
	keys, err := s.Client.GetKeys(ctx)
	if err != nil {
		return err
	}
	if s.isJSON {
		s.printJSON(keys)
		return nil
	}
	rows := [][]string{{"KEY ID", "THUMBPRINT"}}
	for _, key := range keys.Keys {
		thumbprint, err := export.ComputeThumbprint(key)
		if err != nil {
			return fmt.Errorf("key %q: %w", key.KeyID, err)
		}
		rows = append(rows, []string{key.KeyID, thumbprint})
	}
	s.printTable(rows)
	return nil
}

// verifyResult is the JSON output of VerifyExport.
type verifyResult struct {
	EnvelopeID       string                `json:"envelope_id"`
	Version          int                   `json:"version"`
	Status           client.EnvelopeStatus `json:"status"`
	IsOriginVerified bool                  `json:"origin_verified"`
	Import           *client.Import        `json:"import,omitzero"`
	KeySource        export.KeySource      `json:"key_source"`
	KeyID            string                `json:"key_id,omitzero"`
	KeyThumbprint    string                `json:"key_thumbprint,omitzero"`
	Files            []export.File         `json:"files"`
}

// VerifyOptions controls VerifyExport.
type VerifyOptions struct {
	// KeysPath, unless empty, is a JWK set that the user trusts.
	KeysPath string
	// Without these, an export whose origin is not proved, or that of an imported envelope, is an error after its report.
	AllowsUnverifiedOrigin, AllowsImported bool
}

// VerifyExport checks an export offline.
func (p *Printer) VerifyExport(ctx context.Context, exportPath string, options VerifyOptions) error {
	var trustedKeys *client.KeySet
	if options.KeysPath != "" {
		data, err := os.ReadFile(options.KeysPath)
		if err == nil {
			trustedKeys, err = client.ParseKeySet(data)
		}
		if err != nil {
			return fmt.Errorf("--keys must be the output of `serafin public-keys --json`: %w", err)
		}
	}
	report, err := export.VerifyExport(ctx, exportPath, trustedKeys)
	if err != nil {
		return fmt.Errorf("%s is NOT verified:\n%w", exportPath, err)
	}
	p.printReport(report)
	if report.KeySource != export.KeysTrusted && !options.AllowsUnverifiedOrigin {
		return fmt.Errorf("the origin of %s is NOT verified; pass --keys, or --integrity-only to check only for accidental damage", exportPath)
	}
	if report.Record.Import != nil && !options.AllowsImported && !options.AllowsUnverifiedOrigin {
		return fmt.Errorf("the signatures in %s are NOT verified, because the envelope was imported; pass --allow-imported to accept the seal of the import", exportPath)
	}
	return nil
}

func (p *Printer) printReport(report *export.Report) {
	record := report.Record
	if p.isJSON {
		p.printJSON(verifyResult{
			EnvelopeID: record.ID, Version: record.Version, Status: record.Status, IsOriginVerified: report.KeySource == export.KeysTrusted,
			KeySource: report.KeySource, KeyID: report.KeyID, KeyThumbprint: report.KeyThumbprint, Files: report.Files, Import: record.Import,
		})
		return
	}
	// The verdict comes last, below everything that the export's author can influence.
	p.printRecord(record)
	p.printLine("")
	p.printLine("The hash chain is intact, and every file matches its SHA-256.")
	if record.Import != nil {
		p.printLine("IMPORTED, NOT SIGNED HERE: the store received this envelope at %s. Its status, parties and times are the importer's statement.", formatTime(record.Steps[0].Time))
	}
	switch report.KeySource {
	case export.KeysTrusted:
		if record.Import != nil {
			p.printLine("The seal of the import was made with a key that you trust through --keys (thumbprint %s). It proves no signature.", report.KeyThumbprint)
			return
		}
		p.printLine("ORIGIN VERIFIED: the seal was made with a key that you trust through --keys (thumbprint %s).", report.KeyThumbprint)
	case export.KeysFromExport:
		p.printLine("ORIGIN NOT VERIFIED: the seal matches a key that came with the export (thumbprint %s).", report.KeyThumbprint)
		p.printLine("Anyone can make such an export. Get the public keys from the store's operator and pass them with --keys.")
	default:
		p.printLine("ORIGIN NOT VERIFIED: the envelope has no seal. Anyone can make such an export.")
	}
}
