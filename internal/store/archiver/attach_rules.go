package archiver

// This file decides whether a store may become the site's archive, and under which identity. It sends no request.

import (
	"fmt"
	"math/rand/v2"
	"time"

	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/records/shard"
)

var errShardsUnknown = problem.Unavailablef(problem.ReasonStarting, "a shard is not seeded or has no leader, so the site may still need its former archive")

// formerArchive is the newest archive that a shard has had, and may still need.
type formerArchive struct {
	shard.ArchiveIdentity
	// IsAwaited means that the attachment is not that archive.
	IsAwaited bool
	// isKnown means that every shard is seeded and has answered.
	isKnown bool
}

type attachPlan struct {
	// previous is nil if the site has no archive.
	previous, next         *sitemap.ArchiveAttachment
	former                 formerArchive
	mayReplace, needsProbe bool
	hasGenerations         bool
	// namesLocation means that an operator has named the location, which another store may have taken over.
	namesLocation bool
	// marker is read only from a store without a generation.
	marker configuredMarker
	now    time.Time
}

// isMove reports whether the store with the identity found is another copy of the attached archive.
func (p *attachPlan) isMove(found sitearchive.Identity) bool {
	previous := p.previous
	return previous != nil && found.ID == previous.Id && (p.next.Location != previous.Location || found.Generation < previous.Generation ||
		sitearchive.IsOtherEndpoint(previous.Endpoint, p.next.Endpoint))
}

// isNewEndpoint takes the endpoint of a node, which is empty if that has not answered.
func (p *attachPlan) isNewEndpoint(endpoint string) bool {
	return endpoint != "" && sitearchive.IsOtherEndpoint(p.previous.GetEndpoint(), endpoint)
}

// selectIdentity sets the identity in p.next, and the checks that follow a move. found is zero for a store without an identity.
func (p *attachPlan) selectIdentity(found sitearchive.Identity) error {
	next, former, isMove := p.next, p.former, p.isMove(found)
	isOutdated := shard.ArchiveIdentity{ID: found.ID, Generation: found.Generation}.IsOutdatedCopyOf(former.ArchiveIdentity)
	isAwaited := former.IsAwaited && found.ID == former.ID && !isOutdated
	// A copy may be incomplete, which a shard without all its locators cannot notice.
	isMoveInRebuild := isMove && !isAwaited && found.ID == former.ID
	isFormerCopy := (former.Generation != 0 || p.marker == markerAttached) && found == sitearchive.Identity{ID: former.ID, Generation: former.Generation}
	// Nothing distinguishes a copy under the attached name from a repeat of the command, which must succeed in a rebuild too.
	mayBeMove := isMove || p.namesLocation && p.previous != nil && found.ID == p.previous.Id
	switch {
	case next.IsConfigured && !former.isKnown && p.marker != markerAttached:
		// A shard's leader of release 0.3 never answers, so only the marker can show that this is the site's store.
		return errShardsUnknown
	case next.IsConfigured && p.previous == nil && former.ID != 0 && !former.IsConfigured && !isFormerCopy:
		return fmt.Errorf("the site had archive %s, which may have left the configured location %s; run `serafin archive attach`", sitearchive.FormatID(former.ID), next.Location)
	case next.IsConfigured && (p.previous == nil && p.marker == markerAbandoned || isMove && found.Generation < p.previous.Generation):
		return fmt.Errorf("archive %s has left the configured location %s; update this node's configuration, or run `serafin archive attach`", sitearchive.FormatID(found.ID), next.Location)
	case p.mayReplace:
	case isOutdated:
		return fmt.Errorf("%s is a copy of archive %s from before its last move or upgrade; attach the current one, or add --replace if that is lost for good", next.Location, sitearchive.FormatID(former.ID))
	case isMoveInRebuild:
		return fmt.Errorf("a rebuilt shard has not read archive %s yet; move it once the site is in_sync, or add --replace", sitearchive.FormatID(former.ID))
	case p.previous != nil && found.ID != p.previous.Id && !isAwaited:
		return fmt.Errorf("%s is not the attached archive %s; if that is lost for good, add --replace, and the site copies its files from the other site again",
			next.Location, sitearchive.FormatID(p.previous.Id))
	}
	next.Id, next.Generation = found.ID, found.Generation
	canRaiseGeneration := p.hasGenerations && former.isKnown && found.ID != former.ID
	switch {
	case found.ID == 0 || isOutdated || isMoveInRebuild:
		next.Id = rand.Uint64() | 1
		p.raiseGeneration()
	case isAwaited:
	case isMove && p.hasGenerations && !canRaiseGeneration:
		return errShardsUnknown
	case mayBeMove && canRaiseGeneration:
		p.raiseGeneration()
	case canRaiseGeneration && (found.Generation == 0 || p.previous != nil && p.previous.Generation == 0):
		// The programs below cluster version 6 did not read every bundle back. An attempt that failed may have written a generation.
		p.raiseGeneration()
		next.ScrubRequestTimeUnixMicro = max(next.ScrubRequestTimeUnixMicro, p.now.UnixMicro())
	}
	if next.Id != p.previous.GetId() {
		next.MoveTimeUnixMicro = 0
	} else if mayBeMove {
		p.requestMoveChecks()
	}
	return nil
}

// raiseGeneration uses the time, so that two attempts with different stores do not give both the same generation.
func (p *attachPlan) raiseGeneration() {
	if p.hasGenerations {
		p.next.Generation = max(p.next.Generation+1, p.previous.GetGeneration()+1, p.now.UnixMicro())
	}
}

// requestMoveChecks exceeds the earlier requests, so that no pass over the former location satisfies it.
func (p *attachPlan) requestMoveChecks() {
	next := p.next
	requestTime := max(p.now.UnixMicro(), next.AuditRequestTimeUnixMicro+1, next.ScrubRequestTimeUnixMicro+1)
	next.AuditRequestTimeUnixMicro, next.ScrubRequestTimeUnixMicro = requestTime, requestTime
	if p.hasGenerations {
		next.MoveTimeUnixMicro = requestTime
	}
}
