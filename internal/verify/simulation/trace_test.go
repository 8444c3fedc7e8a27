package simulation

import (
	"fmt"
	"strings"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

// The types of this file format their values only when a trace or a failure prints them.

type keyDescription ids.EnvelopeKey

func (d keyDescription) String() string { return ids.EnvelopeKey(d).GetID().String()[:7] }

type fileDescription ids.FileKey

func (d fileDescription) String() string { return fmt.Sprintf("f%x", d[:3]) }

// joinParts omits empty parts.
func joinParts(parts ...string) string {
	return strings.Join(strings.Fields(strings.Join(parts, " ")), " ")
}

type stepDescription struct{ stored *shard.StoredStep }

func (d stepDescription) String() string {
	step := d.stored.Step
	text := fmt.Sprintf("v%d %x %s %s by %s at %#x", step.Version, step.Hash[:3], step.Request.Type.GetName(), step.Request.IdempotencyKey, ids.Site(step.Site), d.stored.Position)
	for _, file := range step.Request.GetFileInfos(tenant) {
		text += " " + fileDescription(file.Key).String()
	}
	return joinParts(text, describeIf(d.stored.IsBacklog, "backlog"))
}

type operationDescription struct{ operation *shard.Operation }

func (d operationDescription) String() string {
	o := d.operation
	text := strings.ToLower(strings.TrimPrefix(o.Kind.String(), "OPERATION_KIND_"))
	if len(o.EnvelopeKey) > 0 {
		text += " " + keyDescription(o.EnvelopeKey).String()
	}
	if o.Request != nil {
		text = joinParts(text, o.Request.Type.GetName(), o.Request.PartyId, o.Request.IdempotencyKey,
			describeIf(o.Request.ExpectedVersion != nil, "expected_version=%d", o.Request.GetExpectedVersion()))
	}
	for _, file := range o.StagedFiles {
		text += " " + fileDescription(file.Key).String()
	}
	return joinParts(text, describeIf(o.IsAmbiguous, "ambiguous"), describeIf(o.MissingFileHash != nil, "missing_file"))
}

type resultDescription struct{ result *shard.Result }

func (d resultDescription) String() string {
	r := d.result
	return joinParts(
		describeIf(r.Receipt != nil, "receipt %s v%d two_site=%t", ids.Site(r.Receipt.GetOrigin()), r.Receipt.GetVersion(), r.Receipt.GetIsTwoSite()),
		describeIf(r.Record != nil, "record v%d", len(r.Record.GetSteps())), r.Problem.GetCode(), r.Problem.GetReason(),
		describeIf(r.NeedsRetry, "retry"), describeIf(r.IsAmbiguous, "ambiguous"))
}

func describeReport(report *shard.Report) string {
	confirmation := report.GetConfirmation()
	return describeIf(report != nil, "{log=%#x mirror=%#x n=%#x detached=%t owes=%t suspended=%t}",
		confirmation.GetLogPosition(), confirmation.GetMirrorPosition(), report.GetDetachNumber(), report.GetIsDetached(), report.GetOwesFiles(), report.GetIsSuspended())
}

type callDescription struct{ call *shard.Call }

func (d callDescription) String() string {
	c := d.call
	text := joinParts(
		describeIf(c.IsProbe, "probe"), describeIf(c.Comparison != nil, "comparison"),
		describeIf(c.Shipment != nil, "shipment %#x+%d", c.Shipment.GetPreviousPosition(), len(c.Shipment.GetRecords())),
		describeIf(c.Express != nil, "express files=%d position=%#x", len(c.Express.GetFiles()), c.Express.GetCopy().GetPosition()),
		describeIf(c.SeedRequest != nil, "seed_request id=%x closed=%#x", c.SeedRequest.GetSeedId(), c.SeedRequest.GetExpectedClosed()),
		describeIf(c.SeedPageRequest != nil, "seed_page_request id=%x", c.SeedPageRequest.GetSeedId()),
		describeIf(c.FeedRequest != nil, "%s after=%#x", c.FeedRequest.GetMode(), c.FeedRequest.GetAfterPositions()),
		describeIf(c.CleanupRequest != nil, "cleanup epoch=%d", c.CleanupRequest.GetEpoch()))
	for _, operation := range c.Operations.GetOperations() {
		text += fmt.Sprintf("[%v]", operationDescription{operation})
	}
	return joinParts(text, describeReport(c.Report))
}

type replyDescription struct{ reply *shard.Reply }

func (d replyDescription) String() string {
	r := d.reply
	text := joinParts("reply", describeIf(r.IsEmpty, "empty"), describeIf(r.IsRefused, "refused"), describeIf(r.HasLease, "lease"),
		describeIf(r.AcceptedPosition != 0, "accepted=%#x", r.AcceptedPosition), describeIf(r.SeedHeader != nil, "seed_header"),
		describeIf(r.FeedPage != nil, "events=%d", len(r.FeedPage.GetEvents())), describeIf(r.SeedPage != nil, "seed_page"), describeIf(r.CleanupReply != nil, "cleanup"))
	for _, result := range r.Results {
		text += fmt.Sprintf(" [%v]", resultDescription{result})
	}
	return joinParts(text, describeReport(r.Report))
}

type commandDescription struct{ command *shard.Command }

func (d commandDescription) String() string {
	c := d.command
	return joinParts(
		describeIf(c.ConfirmedPosition != 0, "confirmation"),
		describeIf(c.Ingest != nil, "ingest %#x+%d", c.Ingest.GetPreviousPosition(), len(c.Ingest.GetRecords())),
		describeIf(len(c.Appends) > 0, "appends=%d", len(c.Appends)),
		describeIf(len(c.ExpressCopies) > 0, "express_copies=%d", len(c.ExpressCopies)),
		describeIf(len(c.SettledOwedSequences) > 0, "settled=%d", len(c.SettledOwedSequences)),
		describeIf(c.Transition != nil, "transition %s grant=%#x", c.Transition.GetMarkerKind(), c.Transition.GetGrantDetachNumber()),
		describeIf(c.Halt != nil, "halt"), describeIf(c.Reseed != nil, "reseed"), describeIf(c.CutBack != nil, "cut_back"),
		describeIf(c.Seed != nil, "seed id=%x start=%t", c.Seed.GetSeedId(), c.Seed.GetIsStart()),
		describeIf(c.Recover != nil, "recover {%v}", c.Recover), describeIf(c.Cleanup != nil, "cleanup epoch=%d", c.Cleanup.GetEpoch()))
}

type headerDescription struct{ header *shard.Header }

func (d headerDescription) String() string {
	p := d.header.Protocol
	if p == nil {
		return "empty"
	}
	return joinParts(
		fmt.Sprintf("log=%#x confirmed=%#x mirror=%#x n=%#x closed=%#x watermarks=%#x/%#x owed=%d",
			p.LogPosition, p.ConfirmedPosition, p.MirrorPosition, p.DetachNumber, p.Closed, p.OwnWatermark, p.PeerWatermark, d.header.Owed.GetRecordCount()),
		describeIf(p.IsDetached, "detached"), describeIf(p.HasSoloGrant, "grant"), describeIf(p.IsMirrorOpen, "open"), describeIf(p.IsSkipping, "skipping"),
		describeIf(p.IsRecovering(), "{%v}", p.Recovery))
}
