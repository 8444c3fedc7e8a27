package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/cli/export"
	"serafin.example/store/internal/domain/envelope"
)

// ExportOptions configures ExportEnvelopes.
type ExportOptions struct {
	// Selection includes the purged envelopes among EnvelopeIDs, whatever PurgedSince is.
	Selection
	// OutputPath is the file for a single id, and otherwise a directory. The default is ID.zip in the working directory.
	OutputPath string
	// StepHash, unless zero, selects the branch that ends with that step instead of the newest.
	StepHash ids.Hash
	// SkipsDamage exports what is intact. Otherwise all selected objects are verified before the first file is written.
	SkipsDamage bool
}

// ExportEnvelopes writes the ZIP file of `serafin export` for each selected envelope. In a directory it skips existing files.
func (s Session) ExportEnvelopes(ctx context.Context, options ExportOptions) (Report, error) {
	progress := s.startProgress("Exporting")
	c, err := s.readCatalog(ctx, progress)
	if err != nil {
		return progress.finishReport(err)
	}
	if err := c.checkExport(ctx, options); err != nil {
		return progress.finishReport(fmt.Errorf("nothing was exported: %w", err))
	}
	info, statErr := os.Stat(options.OutputPath)
	isDirectory := len(options.EnvelopeIDs) != 1 || options.OutputPath == "" || statErr == nil && info.IsDir()
	_, err = c.visitEntries(ctx, "Exporting", options.Selection, c.Concurrency, func(ctx context.Context, entry repository.Entry) error {
		path := options.OutputPath
		if isDirectory {
			if err := os.MkdirAll(cmp.Or(path, "."), 0o700); err != nil {
				return err
			}
			path = filepath.Join(path, entry.Key.GetID().String()+".zip")
		}
		outcome, err := c.exportEntry(ctx, entry, options, path)
		switch {
		case errors.Is(err, repository.ErrDamaged) || errors.Is(err, errPruned):
			c.reportEnvelope(entry.Key, err)
		case err != nil:
			return fmt.Errorf("envelope %s: %w", entry.Key.GetID(), err)
		case outcome != "":
			c.countOutcome(outcome)
		}
		return nil
	})
	return progress.finishReport(err)
}

// checkExport writes nothing.
func (c *catalog) checkExport(ctx context.Context, options ExportOptions) error {
	err := c.verifySelection(ctx, options.Selection, func(ctx context.Context, entry repository.Entry, verifiedRoots *oncePerFile) error {
		if options.SkipsDamage {
			return nil
		}
		tombstone, err := c.findEffectiveTombstone(ctx, entry, options.Selection)
		if err == nil && (tombstone == nil || len(options.EnvelopeIDs) > 0) {
			err = c.verifyNewestBundle(ctx, entry, verifiedRoots)
		}
		return err
	})
	return cmp.Or(err, c.checkProblems(options.SkipsDamage))
}

// exportEntry returns no outcome for a record of the audit log, and for an envelope of which checkExport has reported a missing object.
func (c *catalog) exportEntry(ctx context.Context, entry repository.Entry, options ExportOptions, path string) (Outcome, error) {
	if entry.MissingErr != nil && options.SkipsDamage {
		return "", nil
	} else if entry.MissingErr != nil {
		return "", entry.MissingErr
	}
	if len(options.EnvelopeIDs) == 0 {
		if entry.Key.GetTenant() == ids.AuditTenant {
			return "", nil
		}
		if tombstone, err := c.findEffectiveTombstone(ctx, entry, options.Selection); tombstone != nil || err != nil {
			return OutcomePurged, err
		}
		if _, err := os.Lstat(path); err == nil {
			return OutcomeUnchanged, nil
		}
	}
	if options.StepHash != (ids.Hash{}) {
		if entry.Bundles = slices.DeleteFunc(entry.Bundles, func(name repository.BundleName) bool { return name.StepHash != options.StepHash }); len(entry.Bundles) == 0 {
			return "", fmt.Errorf("no bundle ends with step %s", options.StepHash)
		}
	}
	return OutcomeExported, c.readNewestBundle(ctx, entry, func(name repository.BundleName) error {
		loaded, err := c.Repository.LoadEnvelope(ctx, entry, name, c.sealKeys)
		if err != nil {
			return err
		}
		defer loaded.Close()
		if name.IsOpen {
			c.printNote("Envelope %s was open at its last backup, and may have had steps after version %d.", entry.Key.GetID(), name.Version)
		}
		return c.writeExport(loaded, path)
	})
}

func (c *catalog) writeExport(loaded *repository.Envelope, path string) error {
	key := loaded.Record.GetKey()
	record, recordErr := client.ParseRecord(envelope.AppendRecordJSON(nil, key.GetID(), key.GetOrigin(), loaded.Record.GetChain()))
	encodedKeys, encodeErr := json.Marshal(c.sealKeys)
	keys, keysErr := client.ParseKeySet(encodedKeys)
	if err := cmp.Or(recordErr, encodeErr, keysErr); err != nil {
		return err
	}
	return cli.CreateExportFile(path, record, keys, func(file export.File, output io.Writer) error {
		hash := ids.Hash(file.SHA256)
		return repository.CopyFile(output, loaded.OpenFile(hash), ids.FileInfo{Key: ids.NewFileKey(key.GetTenant(), hash), Size: file.Size})
	})
}
