package archiver

// This file serves the operator's commands.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/domain/archiveapi"
)

const (
	// maxAttachAttemptCount bounds the repeats of a command that other commands overtake.
	maxAttachAttemptCount = 3
	// maxAttachRetryDelay bounds the pause between two attachments that no operator has requested.
	maxAttachRetryDelay = 5 * time.Second
)

// Attach makes the store at request.Location the site's archive, or changes the settings of the attached one.
func (s *Service) Attach(ctx context.Context, request archiveapi.AttachRequest) (*archiveapi.Attachment, error) {
	for attemptCount := 1; ; attemptCount++ {
		previous := s.options.SiteMap.GetMap().GetArchive()
		next, err := buildAttachment(previous, request)
		if err != nil {
			return nil, err
		}
		err = s.attachArchive(ctx, attachPlan{
			previous: previous, next: next, former: s.findFormerArchive(ctx),
			namesLocation: request.Location != "", mayReplace: request.Replaces, needsProbe: request.Location != "" || request.CredentialsFile != "" || request.Replaces,
		})
		if err == nil {
			return describeAttachment(next), nil
		}
		if !errors.Is(err, sitemap.ErrAttachmentConflict) || attemptCount == maxAttachAttemptCount {
			return nil, err
		}
	}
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

// attachArchive completes plan.next, and commits it.
func (s *Service) attachArchive(ctx context.Context, plan attachPlan) error {
	if err := s.options.SiteMap.CheckArchiveSupport(); err != nil {
		return err
	}
	watchdog.ReportProgress(ctx)
	next := plan.next
	plan.hasGenerations, plan.now = s.hasGenerations(), s.options.GetTime()
	archive, err := s.options.Archives.OpenArchive(sitearchive.Attachment{Location: next.Location, CredentialsFile: next.CredentialsFile})
	if err == nil && plan.hasGenerations {
		next.Endpoint, err = objectstore.ReadEndpoint(next.Location, next.CredentialsFile)
	}
	var found sitearchive.Identity
	if err == nil {
		found, err = s.prepareStore(ctx, archive, &plan)
	}
	if err != nil {
		return s.newAttachError(err)
	}
	proposed := archive.Attachment
	proposed.ID, proposed.Generation = found.ID, found.Generation
	writesObjects := plan.needsProbe || plan.isMove(found)
	endpoints, err := s.probeStore(ctx, archive.Store, proposed, writesObjects)
	if err == nil && !writesObjects && slices.ContainsFunc(endpoints, plan.isNewEndpoint) {
		// A copy has the same identity, so only a written object shows that the endpoint names this store.
		endpoints, err = s.probeStore(ctx, archive.Store, proposed, true)
	}
	if err != nil {
		return err
	}
	if plan.hasGenerations {
		next.Endpoint = sitearchive.JoinEndpoints(append(endpoints, next.Endpoint))
	}
	// Only a store that is about to be attached gets a new generation, because that outranks all other copies.
	watchdog.ReportProgress(ctx)
	written := sitearchive.Identity{ID: next.Id, Generation: next.Generation}
	if err := replaceIdentity(ctx, archive, found, written); err != nil {
		return s.newAttachError(err)
	}
	watchdog.ReportProgress(ctx)
	err = s.options.SiteMap.AttachArchive(ctx, plan.previous, next)
	if errors.Is(err, sitemap.ErrAttachmentConflict) && s.options.SiteMap.GetMap().GetArchive().GetLocation() != next.Location {
		if err := replaceIdentity(context.WithoutCancel(ctx), archive, written, found); err != nil {
			return s.newAttachError(err)
		}
	}
	if err == nil {
		slog.Info("archive attached", "archive_id", sitearchive.FormatID(next.Id), "generation", next.Generation, "location", next.Location)
	}
	return err
}

func (s *Service) hasGenerations() bool {
	return s.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules)
}

// newAttachError keeps a 503.
func (s *Service) newAttachError(err error) error {
	if problem.HasCode(err, problem.Unavailable) {
		return err
	}
	return problem.Errorf(problem.InvalidTransition, "node %s: %v", s.options.Transport.GetSelf(), err)
}

func replaceIdentity(ctx context.Context, archive *sitearchive.Archive, stored, next sitearchive.Identity) error {
	if stored == next {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, identityTimeout)
	defer cancel()
	return archive.WriteIdentity(ctx, next)
}

// prepareStore completes plan.next. It returns the store's identity, which it writes if there is none.
func (s *Service) prepareStore(ctx context.Context, archive *sitearchive.Archive, plan *attachPlan) (found sitearchive.Identity, err error) {
	ctx, cancel := context.WithTimeout(ctx, identityTimeout)
	defer cancel()
	if found, err = archive.ReadIdentity(ctx); err != nil && !errors.Is(err, sitearchive.ErrNoIdentity) {
		return found, err
	}
	if plan.next.IsConfigured && found.ID != 0 && found.Generation == 0 {
		if plan.marker, err = readConfiguredMarker(ctx, archive.Store); err != nil {
			return found, fmt.Errorf("read the object `%s` of %s: %w", configuredMarkerKey, archive.Location, err)
		}
	}
	if err := plan.selectIdentity(found); err != nil {
		return found, err
	}
	lockPeriod, err := archive.Store.GetLockPeriod(ctx)
	if err != nil {
		return found, fmt.Errorf("read the Object Lock configuration of %s: %w", archive.Location, err)
	}
	if lockPeriod > s.options.EraseWithin {
		return found, fmt.Errorf("the Object Lock of %s retains objects for %s, but erase_within is %s", archive.Location, lockPeriod, s.options.EraseWithin)
	}
	if found.ID != 0 {
		return found, nil
	}
	for object, err := range archive.Store.List(ctx, "", "") {
		if err != nil {
			return found, fmt.Errorf("list %s: %w", archive.Location, err)
		}
		if plan.mayReplace {
			break
		}
		return found, fmt.Errorf("%s has no object `identity` and is not empty (%.100q); use an empty location, or add --replace", archive.Location, object.Key)
	}
	found = sitearchive.Identity{ID: plan.next.Id, Generation: plan.next.Generation}
	return found, archive.WriteIdentity(ctx, found)
}

// maintainAttachment attaches the configured archive, and gives one from before cluster version 6 its first generation.
func (s *Service) maintainAttachment() {
	for lastMessage, delay := "", adoptionPollInterval; clock.Sleep(s.lifetime, delay) == nil; {
		plan, isDue, err := s.planAutomaticAttachment()
		if isDue && s.options.SiteMap.IsLeader() {
			err = s.attachAutomatically(plan)
		}
		switch {
		case err == nil && !isDue:
			delay = pollInterval
		case err == nil || errors.Is(err, errShardsUnknown):
			delay = adoptionPollInterval
		default:
			if delay = min(2*delay, maxAttachRetryDelay); err.Error() != lastMessage {
				lastMessage = err.Error()
				slog.Warn("the archive is not attached as configured, or has no generation yet", "error", err)
			}
		}
	}
}

func (s *Service) planAutomaticAttachment() (plan attachPlan, isDue bool, err error) {
	plan.previous = s.options.SiteMap.GetMap().GetArchive()
	if configured := s.options.Configured; configured != nil && (plan.previous == nil || plan.previous.IsConfigured) {
		request := archiveapi.AttachRequest{Location: configured.Location, CredentialsFile: configured.CredentialsFile, ArchiveAfter: configured.ArchiveAfter, IsEvictionEnabled: configured.IsEvictionEnabled}
		if plan.next, err = buildAttachment(plan.previous, request); err != nil {
			return plan, false, err
		}
		if plan.next.IsConfigured = true; !proto.Equal(plan.previous, plan.next) {
			plan.needsProbe = true
			return plan, true, nil
		}
	}
	plan.next = proto.CloneOf(plan.previous)
	return plan, plan.previous != nil && plan.previous.Generation == 0 && s.hasGenerations(), nil
}

func (s *Service) attachAutomatically(plan attachPlan) error {
	ctx, cancel := context.WithTimeout(s.lifetime, stallTimeout)
	defer cancel()
	isChange := !proto.Equal(plan.previous, plan.next)
	switch plan.former = s.findFormerArchive(ctx); {
	case !plan.former.isKnown && (s.hasGenerations() || plan.previous != nil):
		return errShardsUnknown
	case plan.former.ID != 0 && !isChange:
		return errors.New("a shard is still being rebuilt")
	}
	return s.attachArchive(ctx, plan)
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
	if _, err := s.callAllShards(ctx, nodeCall{ConfirmsLoss: true}); err != nil {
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
