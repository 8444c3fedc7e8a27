package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/atomicfile"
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

// ExportEnvelopes writes the ZIP file of `serafin export` for each selected envelope. For a tenant or all, it replaces the exports of earlier versions.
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
		case errors.Is(err, repository.ErrDamaged) || errors.Is(err, errPruned) || errors.Is(err, errOtherFile):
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
	if err == nil {
		c.checkCompleteness(options.Selection)
	}
	return cmp.Or(err, c.checkProblems(options.SkipsDamage))
}

// exportEntry returns no outcome for a record of the audit log.
func (c *catalog) exportEntry(ctx context.Context, entry repository.Entry, options ExportOptions, path string) (Outcome, error) {
	if entry.MissingErr != nil && (!options.SkipsDamage || entry.MayBeOutdated || entry.HasTombstone) {
		return "", entry.MissingErr
	}
	var existing *client.Step
	if len(options.EnvelopeIDs) == 0 {
		if entry.Key.GetTenant() == ids.AuditTenant {
			return "", nil
		}
		if tombstone, err := c.findEffectiveTombstone(ctx, entry, options.Selection); tombstone != nil || err != nil {
			return OutcomePurged, err
		}
		var err error
		if existing, err = readExistingExport(ctx, path); err != nil {
			return "", err
		} else if newest, isFound := entry.FindNewestBundle(); isFound && existing != nil && existing.Hash == client.Hash(newest.StepHash) {
			return OutcomeUnchanged, nil
		}
	}
	if newest, isFound := entry.FindNewestBundle(); isFound && len(options.EnvelopeIDs) > 1 && options.StepHash == (ids.Hash{}) {
		// An interrupted command may have written this file. writeExport refuses any other.
		if written, _ := readExistingExport(ctx, path); written != nil && written.Hash == client.Hash(newest.StepHash) {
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
		if existing != nil && !loaded.Record.HasStep(uint32(existing.Version), existing.Hash[:]) {
			return fmt.Errorf("%w: %q has steps that the backup lacks", errOtherFile, path)
		}
		if name.IsOpen {
			c.printNote("Envelope %s was open at its last backup, and may have had steps after version %d.", entry.Key.GetID(), name.Version)
		}
		if existing != nil {
			return c.replaceExport(loaded, path)
		}
		return c.writeExport(loaded, path)
	})
}

var errOtherFile = errors.New("not exported, because another file has its name")

// readExistingExport returns the last step of the export at path, or nil if there is no file.
func readExistingExport(ctx context.Context, path string) (*client.Step, error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	report, err := export.VerifyExport(ctx, path, nil)
	if err != nil {
		return nil, cmp.Or(ctx.Err(), fmt.Errorf("%w: %q is not an intact export: %w", errOtherFile, path, err))
	}
	return &report.Record.Steps[len(report.Record.Steps)-1], nil
}

// replaceExport keeps the file at path until the new one is durable.
func (c *catalog) replaceExport(loaded *repository.Envelope, path string) error {
	temporaryPath := filepath.Join(filepath.Dir(path), ".serafin-"+rand.Text()+".partial")
	defer os.Remove(temporaryPath)
	if err := c.writeExport(loaded, temporaryPath); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	return atomicfile.SyncPath(vfs.Default, filepath.Dir(path))
}

func (c *catalog) writeExport(loaded *repository.Envelope, path string) error {
	key := loaded.Record.GetKey()
	record, recordErr := client.ParseRecord(envelope.AppendRecordJSON(nil, key.GetID(), key.GetOrigin(), loaded.Record.GetChain()))
	encodedKeys, encodeErr := json.Marshal(loaded.SealKeys)
	keys, keysErr := client.ParseKeySet(encodedKeys)
	if err := cmp.Or(recordErr, encodeErr, keysErr); err != nil {
		return err
	}
	return cli.CreateExportFile(path, record, keys, func(file export.File, output io.Writer) error {
		hash := ids.Hash(file.SHA256)
		return repository.CopyFile(output, loaded.OpenFile(hash), ids.FileInfo{Key: ids.NewFileKey(key.GetTenant(), hash), Size: file.Size})
	})
}
