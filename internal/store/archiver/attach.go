package archiver

// This file serves the operator's commands.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/domain/archiveapi"
)

// Attach makes the store at request.Location the site's archive, or changes the settings of the attached one.
func (s *Service) Attach(ctx context.Context, request archiveapi.AttachRequest) (*archiveapi.Attachment, error) {
	previous := s.options.SiteMap.GetMap().GetArchive()
	next, err := buildAttachment(previous, request)
	if err != nil {
		return nil, err
	}
	if err := s.attachArchive(ctx, previous.GetId(), next, request.Replaces); err != nil {
		return nil, err
	}
	return describeAttachment(next), nil
}

// buildAttachment takes the settings that request omits from previous, which may be nil.
func buildAttachment(previous *sitemap.ArchiveAttachment, request archiveapi.AttachRequest) (*sitemap.ArchiveAttachment, error) {
	next := &sitemap.ArchiveAttachment{ArchiveAfterNanoseconds: int64(archiveapi.DefaultArchiveAfter), IsEvictionEnabled: archiveapi.IsEvictionDefault}
	if previous != nil {
		next = proto.CloneOf(previous)
	}
	next.IsConfigured = false
	if request.Location != "" && request.Location != next.Location {
		next.Location, next.CredentialsFile = request.Location, ""
	}
	if request.CredentialsFile != "" {
		next.CredentialsFile = request.CredentialsFile
	}
	if request.IsEvictionEnabled != nil {
		next.IsEvictionEnabled = *request.IsEvictionEnabled
	}
	if request.ArchiveAfter != "" {
		archiveAfter, err := time.ParseDuration(request.ArchiveAfter)
		if err != nil || archiveAfter < 0 {
			return nil, problem.Errorf(problem.InvalidRequest, "archive_after %.40q is not a duration of at least 0s, such as 168h", request.ArchiveAfter)
		}
		next.ArchiveAfterNanoseconds = int64(archiveAfter)
	}
	switch {
	case !strings.HasPrefix(next.Location, "s3://") && !filepath.IsAbs(next.Location):
		return nil, problem.Errorf(problem.InvalidRequest, "location %.200q is neither an absolute path nor s3://BUCKET/PREFIX", next.Location)
	case next.CredentialsFile != "" && !filepath.IsAbs(next.CredentialsFile):
		return nil, problem.Errorf(problem.InvalidRequest, "credentials_file %.200q is not an absolute path on the nodes", next.CredentialsFile)
	}
	return next, nil
}

// attachArchive sets next.Id.
func (s *Service) attachArchive(ctx context.Context, previousID uint64, next *sitemap.ArchiveAttachment, mayReplace bool) error {
	if err := s.options.SiteMap.CheckArchiveSupport(); err != nil {
		return err
	}
	proposed := sitearchive.Attachment{Location: next.Location, CredentialsFile: next.CredentialsFile}
	archive, err := s.options.Archives.OpenArchive(proposed)
	if err == nil {
		proposed.ID, err = s.prepareStore(ctx, archive, previousID, mayReplace)
	}
	if err != nil {
		return problem.Errorf(problem.InvalidTransition, "node %s: %v", s.options.Transport.GetSelf(), err)
	}
	watchdog.ReportProgress(ctx)
	replies := s.callNodes(ctx, nodeCall{Proposed: &proposed})
	for _, node := range s.options.SiteMap.GetMap().GetNodes() {
		if reply, hasReplied := replies[node]; reply.Error != "" {
			return problem.Errorf(problem.InvalidTransition, "every node of the site must reach the same archive, but node %s fails: %s", node, reply.Error)
		} else if !hasReplied && s.options.IsUp(node) {
			return problem.Unavailablef(problem.ReasonTimeout, "node %s has not confirmed that it reaches the archive", node)
		}
	}
	watchdog.ReportProgress(ctx)
	next.Id = proposed.ID
	if err := s.options.SiteMap.AttachArchive(ctx, previousID, next); err != nil {
		return err
	}
	slog.Info("archive attached", "archive_id", sitearchive.FormatID(next.Id), "location", next.Location)
	return nil
}

// prepareStore returns the id of the store's identity, which it writes if there is none.
func (s *Service) prepareStore(ctx context.Context, archive *sitearchive.Archive, previousID uint64, mayReplace bool) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, identityTimeout)
	defer cancel()
	id, err := archive.ReadID(ctx)
	if err != nil && !errors.Is(err, sitearchive.ErrNoIdentity) {
		return 0, err
	}
	if previousID != 0 && id != previousID && !mayReplace {
		return 0, fmt.Errorf("%s is not the attached archive %s; if that is lost for good, add --replace, and the site copies its files from the other site again",
			archive.Location, sitearchive.FormatID(previousID))
	}
	lockPeriod, err := archive.Store.GetLockPeriod(ctx)
	if err != nil {
		return 0, fmt.Errorf("read the Object Lock configuration of %s: %w", archive.Location, err)
	}
	if lockPeriod > s.options.EraseWithin {
		return 0, fmt.Errorf("the Object Lock of %s retains objects for %s, but erase_within is %s", archive.Location, lockPeriod, s.options.EraseWithin)
	}
	if id != 0 {
		return id, nil
	}
	for object, err := range archive.Store.List(ctx, "", "") {
		if err != nil {
			return 0, fmt.Errorf("list %s: %w", archive.Location, err)
		}
		if mayReplace {
			break
		}
		return 0, fmt.Errorf("%s has no object `identity` and is not empty (%.100q); use an empty location, or add --replace", archive.Location, object.Key)
	}
	id = rand.Uint64() | 1
	return id, archive.WriteIdentity(ctx, id)
}

// attachConfiguredArchive runs until the site map has the configured archive, or one that an operator has attached.
func (s *Service) attachConfiguredArchive() {
	configured := s.options.Configured
	for lastMessage := ""; configured != nil && clock.Sleep(s.lifetime, adoptionPollInterval) == nil; {
		previous := s.options.SiteMap.GetMap().GetArchive()
		next, err := buildAttachment(previous, archiveapi.AttachRequest{Location: configured.Location, CredentialsFile: configured.CredentialsFile, ArchiveAfter: configured.ArchiveAfter, IsEvictionEnabled: configured.IsEvictionEnabled})
		if err == nil {
			next.IsConfigured = true
		}
		if previous != nil && (!previous.IsConfigured || proto.Equal(previous, next)) {
			return
		}
		if err == nil && s.options.SiteMap.IsLeader() {
			ctx, cancel := context.WithTimeout(s.lifetime, stallTimeout)
			err = s.attachArchive(ctx, previous.GetId(), next, false)
			cancel()
		}
		if err != nil && err.Error() != lastMessage {
			lastMessage = err.Error()
			slog.Warn("the configured archive is not attached yet", "error", err)
		}
	}
}

// RequestAudit returns the time that archiveapi.Status.AuditTime reaches once the audit is complete.
func (s *Service) RequestAudit(ctx context.Context, request archiveapi.AuditRequest) (*archiveapi.AuditReply, error) {
	now := s.options.GetTime().Truncate(time.Microsecond).UTC()
	return &archiveapi.AuditReply{RequestTime: now}, s.options.SiteMap.RequestArchiveAudit(ctx, now.UnixMicro(), request.IncludesScrub)
}

// ConfirmLoss makes a reseeded site stop waiting for the archive that it had before.
func (s *Service) ConfirmLoss(ctx context.Context) error {
	if err := s.options.SiteMap.CheckArchiveSupport(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, identityTimeout)
	defer cancel()
	if err := s.callAllShards(ctx, nodeCall{ConfirmsLoss: true}); err != nil {
		return problem.Unavailablef(problem.ReasonNoQuorum, "%v", err)
	}
	return nil
}

func describeAttachment(record *sitemap.ArchiveAttachment) *archiveapi.Attachment {
	if record == nil {
		return nil
	}
	return &archiveapi.Attachment{
		ID: sitearchive.FormatID(record.Id), Location: record.Location, CredentialsFile: record.CredentialsFile,
		ArchiveAfter: time.Duration(record.ArchiveAfterNanoseconds).String(), IsEvictionEnabled: record.IsEvictionEnabled,
	}
}
