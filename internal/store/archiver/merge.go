package archiver

// This file finds the files of a quarantined chain, whose bundle has no locator until a merge has restored its last step.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"serafin.example/store/internal/archive/bundle"
	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
)

// methodPromoteFiles takes a chainFiles as JSON, and copies those that the site's bundles deliver to its hot tier.
const methodPromoteFiles = transport.MethodArchiverPromoteFiles

// chainFiles are files of one envelope's quarantined steps.
type chainFiles struct {
	Shard ids.Shard       `json:"shard"`
	Key   ids.EnvelopeKey `json:"key"`
	Files []ids.FileInfo  `json:"files"`
}

// RecoverBundledFiles returns those of files that are in an intact bundle with the last step adoptedHash, which the drain adopts
// once that step ends the envelope's chain. Without such a bundle, it copies the files that the envelope's bundles deliver to the
// hot tier. If one of those is damaged, the peer site does the same. hasBundle is false if the call had no effect.
func (s *Service) RecoverBundledFiles(ctx context.Context, id ids.Shard, key ids.EnvelopeKey, adoptedHash ids.Hash, files []ids.FileInfo) (adopted []ids.FileInfo, hasBundle bool, err error) {
	chain := chainFiles{id, key, files}
	current, found, err := s.findChainBundles(ctx, chain)
	if len(found) == 0 {
		return nil, false, err
	}
	if index := slices.IndexFunc(found, func(each foundBundle) bool { return each.isIntact && each.Name.StepHash == adoptedHash }); index >= 0 {
		return slices.DeleteFunc(slices.Clone(files), func(file ids.FileInfo) bool { return !containsFile(found[index].table, file.Key) }), true, nil
	}
	chain.Files, err = current.promoteFiles(ctx, chain, found)
	if len(chain.Files) > 0 && slices.ContainsFunc(found, func(each foundBundle) bool { return !each.isIntact }) {
		// After a failure here, the next pass finds the files that the peer site has promoted.
		err = errors.Join(err, s.promoteFilesAtPeer(ctx, chain))
	}
	return nil, true, err
}

// findChainBundles returns no bundle with an error, or if the site has no archive.
func (s *Service) findChainBundles(ctx context.Context, chain chainFiles) (*session, []foundBundle, error) {
	if s.options.Archives.GetAttachment().ID == 0 {
		return nil, nil, nil
	}
	var found []foundBundle
	current, err := s.openSession(chain.Shard)
	if err == nil {
		err = current.runInSlot(ctx, func(ctx context.Context) (err error) {
			found, err = current.findBundles(ctx, &shard.ArchiveEnvelope{Key: chain.Key})
			return cmp.Or(err, current.checkIdentity(ctx))
		})
	}
	if err != nil {
		return nil, nil, fmt.Errorf("search the archive for envelope %s: %w", chain.Key.GetID(), err)
	}
	return current, found, nil
}

// promoteFiles returns the files that it has not made hot. Without an error, none of found has an intact copy of them.
func (s *session) promoteFiles(ctx context.Context, chain chainFiles, found []foundBundle) (remaining []ids.FileInfo, err error) {
	for _, file := range chain.Files {
		isPromoted, promoteErr := s.promoteFile(ctx, chain.Key, file, found)
		if !isPromoted {
			remaining = append(remaining, file)
		}
		if promoteErr != nil && err == nil {
			err = fmt.Errorf("copy file %s of envelope %s from the archive: %w", file.Key.GetHash(), chain.Key.GetID(), promoteErr)
		}
	}
	return remaining, err
}

func (s *session) promoteFile(ctx context.Context, key ids.EnvelopeKey, file ids.FileInfo, found []foundBundle) (isPromoted bool, err error) {
	for _, each := range found {
		if each.mayContainAnyFile() {
			err = fmt.Errorf("the store cannot read bundle %s", each.Name)
		}
		if !containsFile(each.table, file.Key) {
			continue
		}
		entry, _ := each.table.Find(file.Key.GetHash())
		copyErr := s.runInSlot(ctx, func(ctx context.Context) error {
			return s.options.Files.Backlog.PromoteFromBundle(ctx, file, func(ctx context.Context, offset, length int64) ([]byte, error) {
				return s.readFileRange(ctx, s.archive.GetBundleKey(key, each.Name.String()), entry, offset, length)
			})
		})
		if copyErr == nil {
			return true, nil
		}
		if !errors.Is(copyErr, bundle.ErrDamaged) && !errors.Is(copyErr, objectstore.ErrNotFound) {
			err = copyErr
		}
	}
	return false, err
}

func (s *session) readFileRange(ctx context.Context, bundleKey string, entry bundle.File, offset, length int64) ([]byte, error) {
	body, err := bundle.OpenFile(ctx, func(ctx context.Context, offset, length int64) (io.ReadCloser, error) {
		return s.archive.Store.Get(ctx, bundleKey, offset, length)
	}, entry, offset, length)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	data := make([]byte, length)
	_, err = io.ReadFull(progressReader{body, ctx}, data)
	return data, err
}

// promoteFilesAtPeer does nothing while the peer site is gone, as a merge then counts none of its files, or below cluster version 6.
func (s *Service) promoteFilesAtPeer(ctx context.Context, chain chainFiles) error {
	if s.options.IsPeerSiteGone() || !s.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules) {
		return nil
	}
	nodes := slices.DeleteFunc(slices.Clone(s.options.GetPeerNodes()), func(node ids.NodeID) bool { return !s.options.IsUp(node) })
	if len(nodes) == 0 {
		return fmt.Errorf("a bundle of envelope %s is damaged, and no node of the peer site is up", chain.Key.GetID())
	}
	// The peer continues after the timeout, and the next pass finds its copies.
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	payload, _ := json.Marshal(chain) // No field can fail.
	if _, err := s.options.Transport.Call(ctx, nodes[rand.IntN(len(nodes))], transport.ChannelBulkBacklog, methodPromoteFiles, payload); err != nil {
		return fmt.Errorf("ask the peer site for the files of envelope %s: %w", chain.Key.GetID(), err)
	}
	return nil
}

func (s *Service) handlePromotion(request *transport.Request) {
	var chain chainFiles
	if err := json.Unmarshal(request.Payload, &chain); err != nil {
		request.Fail(err)
		return
	}
	s.startWorker(func() {
		current, found, err := s.findChainBundles(s.lifetime, chain)
		if len(found) > 0 {
			_, err = current.promoteFiles(s.lifetime, chain, found)
		}
		request.Answer(nil, err)
	})
}
