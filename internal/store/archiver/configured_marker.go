package archiver

// Below cluster version 6, the peer site does not remember whether this site's archive has left the configured location.
// This file keeps that fact in the configured store, where it outlasts a wipe of the site.

import (
	"context"
	"errors"
	"log/slog"
	"strings"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/clock"
)

// configuredMarker is the content of the object configuredMarkerKey, or "" if that is missing.
type configuredMarker string

const (
	configuredMarkerKey                      = "configured"
	maxConfiguredMarkerSize                  = 64
	markerAttached          configuredMarker = "attached"
	markerAbandoned         configuredMarker = "abandoned"
)

// maintainConfiguredMarker runs on every node, because a node of release 0.3 may lead the site map or serve a command.
func (s *Service) maintainConfiguredMarker() {
	configured := s.options.Configured
	var recorded sitearchive.Attachment
	for delay := adoptionPollInterval; configured != nil && clock.Sleep(s.lifetime, delay) == nil; {
		attachment := s.options.Archives.GetAttachment()
		if attachment.Generation != 0 {
			return
		}
		if attachment.ID == 0 || attachment == recorded {
			continue
		}
		marker := markerAbandoned
		if attachment.Location == configured.Location && attachment.CredentialsFile == configured.CredentialsFile {
			marker = markerAttached
		}
		if err := s.setConfiguredMarker(marker); err != nil {
			slog.Debug("the marker of the configured archive is not up to date", "error", err)
			delay = min(2*delay, maxAttachRetryDelay)
		} else {
			recorded, delay = attachment, adoptionPollInterval
		}
	}
}

// setConfiguredMarker fails for a store without this site's identity, which may be an empty mount point.
func (s *Service) setConfiguredMarker(marker configuredMarker) error {
	archive, err := s.options.Archives.OpenArchive(sitearchive.Attachment{Location: s.options.Configured.Location, CredentialsFile: s.options.Configured.CredentialsFile})
	if err != nil {
		return err
	}
	return runUntilCanceled(s.lifetime, archive, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, identityTimeout)
		defer cancel()
		if _, err := archive.ReadIdentity(ctx); err != nil {
			return err
		}
		if stored, err := readConfiguredMarker(ctx, archive.Store); err != nil || stored == marker {
			return err
		}
		return archive.Store.Put(ctx, configuredMarkerKey, int64(len(marker)), strings.NewReader(string(marker)))
	})
}

func readConfiguredMarker(ctx context.Context, store objectstore.Store) (configuredMarker, error) {
	content, err := objectstore.ReadAll(ctx, store, configuredMarkerKey, maxConfiguredMarkerSize)
	if errors.Is(err, objectstore.ErrNotFound) {
		return "", nil
	}
	return configuredMarker(content), err
}
