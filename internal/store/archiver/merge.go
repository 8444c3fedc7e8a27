package archiver

// This file finds the files of a quarantined chain, whose bundle has no locator until a merge has restored its last step.

import (
	"context"
	"fmt"
	"slices"

	"serafin.example/store/internal/archive/bundle"
	"serafin.example/store/internal/base/ids"
)

// SelectBundledFiles returns those of files that a bundle of the envelope with the last step stepHash contains. A bundle with a
// damaged manifest counts for all files, because its repair reads them from the peer site.
func (s *Service) SelectBundledFiles(ctx context.Context, id ids.Shard, key ids.EnvelopeKey, stepHash ids.Hash, files []ids.FileInfo) ([]ids.FileInfo, error) {
	if s.options.Archives.GetAttachment().ID == 0 {
		return nil, nil
	}
	var manifests []*bundle.Manifest
	current, err := s.openSession(id)
	if err == nil {
		err = current.runInSlot(ctx, func(ctx context.Context) (err error) {
			manifests, err = current.readManifests(ctx, key, stepHash)
			return err
		})
	}
	if err != nil {
		return nil, fmt.Errorf("search the archive for envelope %s: %w", key.GetID(), err)
	}
	return slices.DeleteFunc(slices.Clone(files), func(file ids.FileInfo) bool {
		return !slices.ContainsFunc(manifests, func(manifest *bundle.Manifest) bool { return manifest == nil || containsFile(manifest.Files, file.Key) })
	}), nil
}

// readManifests returns one element for each bundle of the envelope with the last step stepHash, which is nil for a damaged manifest.
func (s *session) readManifests(ctx context.Context, key ids.EnvelopeKey, stepHash ids.Hash) (manifests []*bundle.Manifest, err error) {
	for object, err := range s.archive.Store.List(ctx, s.archive.GetEnvelopePrefix(key), "") {
		if err != nil {
			return nil, err
		}
		if stored, isBundle := s.archive.ParseObject(object); isBundle && stored.Name.StepHash == stepHash {
			manifest, err := s.readBundle(ctx, key, stored.Name, bundle.ReadManifestWithoutRecord)
			if err != nil {
				return nil, err
			}
			manifests = append(manifests, manifest)
		}
	}
	return manifests, s.checkIdentity(ctx)
}
