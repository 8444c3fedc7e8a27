package backup

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"serafin.example/store/internal/archive/bundle"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cli/backup/clusterapi"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/domain/backupapi"
	"serafin.example/store/internal/domain/envelope"
)

// errVanished is wrapped by the error for steps that only the repository has.
var errVanished = errors.New("vanished")

func isVanished(err error) bool { return errors.Is(err, errVanished) }

func describeCopyFailure(err error) error {
	if clusterapi.GetReason(err) == problem.ReasonForked {
		return fmt.Errorf("forked: %w", err)
	}
	return fmt.Errorf("unreadable: %w", suggestRepair(err))
}

// isEntryCurrent reports whether a run has nothing to do for the envelope that item describes.
func isEntryCurrent(entry repository.Entry, item *backupapi.ScanItem) bool {
	if item.Tombstone != nil || entry.HasTombstone {
		return item.Tombstone != nil && entry.HasTombstone
	}
	current := slices.DeleteFunc(slices.Clone(entry.Bundles), func(name repository.BundleName) bool { return name.IsSuperseded })
	return len(current) == 1 && current[0].Version == item.Version && bytes.Equal(current[0].StepHash[:], item.StepHash)
}

// classifyBundles sorts stored bundles by their last step, which is that of live, an earlier one of live, or none of its steps.
func classifyBundles(stored []repository.BundleName, live *backupapi.Record) (equal, contained, foreign []repository.BundleName) {
	for _, name := range stored {
		switch {
		case !live.HasStep(name.Version, name.StepHash[:]):
			foreign = append(foreign, name)
		case int(name.Version) == len(live.Steps):
			equal = append(equal, name)
		default:
			contained = append(contained, name)
		}
	}
	return equal, contained, foreign
}

const (
	// Below minSharedSize, a copy in each bundle costs no more than a reference object.
	minSharedSize = 8 << 10
	// A document of minTemplateSize counts as shared at once, because two more objects then cost little.
	minTemplateSize = 1 << 20
	// maxRememberedFileCount bounds each cache of files.
	maxRememberedFileCount = 1 << 15
)

func newFileCache[Key comparable, Value any]() *lru.Cache[Key, Value] {
	cache, _ := lru.New[Key, Value](maxRememberedFileCount) // It fails only for a size below 1.
	return cache
}

// sharingDetector guesses which roots several envelopes list. A wrong guess costs only space or requests. It is safe for concurrent use.
type sharingDetector struct {
	firstEnvelopes *lru.Cache[ids.FileKey, ids.EnvelopeID]
}

func newSharingDetector() *sharingDetector {
	return &sharingDetector{newFileCache[ids.FileKey, ids.EnvelopeID]()}
}

func (d *sharingDetector) isShared(record *backupapi.Record, root bundle.Content) bool {
	if root.Size < minSharedSize {
		return false
	}
	create, key := record.Steps[0].Step.Request, record.GetKey()
	isDocument := slices.ContainsFunc(create.Files, func(file *envelope.File) bool { return bytes.Equal(file.Sha256, root.Hash[:]) })
	if isDocument && (create.IsBulk || root.Size >= minTemplateSize) {
		return true
	}
	fileKey := ids.NewFileKey(key.GetTenant(), root.Hash)
	d.firstEnvelopes.ContainsOrAdd(fileKey, key.GetID())
	first, isKnown := d.firstEnvelopes.Get(fileKey)
	return isKnown && first != key.GetID()
}
