package checker

import (
	"net/http"
	"slices"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// codesByStatus holds the error answers that a well-formed request can get.
var codesByStatus = map[int][]client.Code{
	http.StatusNotFound:            {client.CodeNotFound},
	http.StatusConflict:            {client.CodeVersionConflict, client.CodeInvalidTransition, client.CodeRetained},
	http.StatusGone:                {client.CodePurged},
	http.StatusUnprocessableEntity: {client.CodeFileNotFound, client.CodeIdempotencyKeyReused},
	http.StatusTooManyRequests:     {client.CodeOverloaded},
	http.StatusServiceUnavailable:  {client.CodeUnavailable},
}

// finalStatusesByKind holds the answers other than 429 and 503.
var finalStatusesByKind = map[history.Kind][]int{
	history.Create:   {http.StatusCreated, http.StatusGone, http.StatusUnprocessableEntity},
	history.Action:   {http.StatusOK, http.StatusNotFound, http.StatusConflict, http.StatusGone, http.StatusUnprocessableEntity},
	history.Read:     {http.StatusOK, http.StatusNotFound, http.StatusGone},
	history.Purge:    {http.StatusNoContent, http.StatusNotFound, http.StatusConflict},
	history.Upload:   {http.StatusOK, http.StatusCreated},
	history.Download: {http.StatusOK, http.StatusPartialContent, http.StatusNotFound},
	history.List:     {http.StatusOK},
	history.Feed:     {http.StatusOK},
	history.Status:   {http.StatusOK},

	history.VoidBulkSend: {http.StatusOK, http.StatusNotFound},

	history.PlaceHold:   {http.StatusOK, http.StatusNoContent, http.StatusNotFound, http.StatusGone},
	history.ReleaseHold: {http.StatusOK, http.StatusNoContent, http.StatusNotFound, http.StatusConflict, http.StatusGone},
	history.ListHolds:   {http.StatusOK, http.StatusNotFound, http.StatusGone},
}

func checkValidAnswers(x *index, report reportFunc) {
	for _, o := range x.Operations {
		isAcknowledgement := o.IsSuccess() && (o.Request != nil || o.Kind == history.Upload)
		switch {
		case o.Defect != "" && (o.Kind != history.Download || !o.IsSuccess()):
			report("%s: %s", o, o.Defect)
		case o.Status == 0, x.isRevokedCursor(o):
		case !o.IsSuccess() && !slices.Contains(codesByStatus[o.Status], o.Code), !o.IsRetryable() && !slices.Contains(finalStatusesByKind[o.Kind], o.Status):
			report("%s is not an answer to a well-formed request", o)
		case isAcknowledgement && o.Durability != client.TwoSite && o.Durability != client.SingleSite:
			report("%s has no valid durability", o)
		}
	}
}

func checkTwoSiteDurability(x *index, report reportFunc) { checkDurability(x, client.TwoSite, report) }

func checkSingleSiteDurability(x *index, report reportFunc) {
	checkDurability(x, client.SingleSite, report)
}

// checkDurability looks for each acknowledged step in the audit. checkPurge judges a 410, and checkConvergence a 503.
func checkDurability(x *index, durability client.Durability, report reportFunc) {
	for _, e := range x.envelopes {
		for _, audit := range e.listAudits() {
			if audit.Result == nil && audit.Status != http.StatusNotFound {
				continue
			}
			var hashes []client.Hash
			if audit.Result != nil {
				hashes = x.ListSteps(audit.Result.StepHash)
			}
			for _, o := range e.operations {
				if o.Result != nil && o.Durability == durability && o.End < audit.Start && !slices.Contains(hashes, o.Result.StepHash) {
					report("%s is missing from %s", o, audit)
				}
			}
		}
	}
}

func checkOneOrder(x *index, report reportFunc) {
	for _, e := range x.envelopes {
		hashes, sources, records := map[int]client.Hash{}, map[int]*operation{}, map[int]*operation{}
		for _, o := range e.operations {
			if o.Result == nil {
				continue
			}
			// The walk ends at a step that is known with its predecessors.
			for version, hash := o.Result.Version, o.Result.StepHash; version > 0; version, hash = version-1, x.Steps[hash].PreviousHash {
				if source := sources[version]; source != nil {
					if hashes[version] != hash {
						report("version %d differs between %s and %s", version, source, o)
					}
					break
				}
				hashes[version], sources[version] = hash, o
				if _, isKnown := x.Steps[hash]; !isKnown {
					break
				}
			}
			if o.Kind != history.Read {
				continue
			}
			if other := records[o.Result.Version]; other != nil && other.Result.Digest != o.Result.Digest {
				report("the records of %s and %s differ in more than home_site", other, o)
			}
			records[o.Result.Version] = o
		}
	}
}

func checkFixedSeals(x *index, report reportFunc) {
	for _, e := range x.envelopes {
		var terminal, sealed *operation
		for _, o := range e.operations {
			if o.Result != nil && history.IsTerminal(o.Result.Status) && terminal == nil {
				terminal = o
			}
			if o.Result != nil && o.Result.Seal != "" && sealed == nil {
				sealed = o
			}
		}
		for _, o := range e.operations {
			switch {
			case terminal == nil || o.Result == nil || !history.IsTerminal(o.Result.Status) && o.Result.Version < terminal.Result.Version:
			case o.Result.StepHash != terminal.Result.StepHash || o.Result.Status != terminal.Result.Status:
				report("%s differs from the terminal state of %s", o, terminal)
			case sealed != nil && o.Kind == history.Read && o.Result.Seal != sealed.Result.Seal:
				report("the seals of %s and %s differ", sealed, o)
			}
		}
	}
}

func checkStepsMatchRequests(x *index, report reportFunc) {
	for _, e := range x.envelopes {
		checkSignatureChain(e, report)
		for _, step := range e.steps {
			if step.Type == client.StepExpire {
				continue // checkExpiry judges it.
			}
			attempts := x.attempts[step.RequestID]
			switch {
			case attempts == nil || !matchesRequest(step, attempts[0].Request) || step.Version > 1 && !x.isAddressedTo(attempts[0], e):
				report("no client requested step %+v of envelope %s", step, e.id)
			case step.Version == 1 || e.states == nil:
			case !e.states[step.Version-1].allowsTransition(attempts[0].Request):
				report("step %+v of envelope %s is not a valid transition", step, e.id)
			case !e.states[step.Version-1].allowsReplacement(attempts[0].Request):
				report("step %+v of envelope %s replaces a file that was not current", step, e.id)
			}
		}
		for _, o := range e.operations {
			if o.Result == nil {
				continue
			}
			step, isKnown := x.Steps[o.Result.StepHash]
			if isKnown && o.Request != nil && (step.RequestID != o.Request.ID || step.Version != o.Result.Version) {
				report("%s names the step %+v", o, step)
			} else if o.Result.Version < len(e.states) && e.states[o.Result.Version].status != o.Result.Status {
				report("%s, but the steps give the status %s", o, e.states[o.Result.Version].status)
			}
		}
	}
}

func matchesRequest(step history.Step, request *history.Request) bool {
	return step.Type == request.Type && step.PartyID == request.PartyID && step.Email == request.Email && (request.RowNumber != 0 || step.Key == request.Key) &&
		(request.ExpectedVersion == 0 || request.ExpectedVersion == step.Version-1) &&
		slices.EqualFunc(step.FileHashes, request.Files, func(hash client.Hash, file history.File) bool { return hash == file.Hash })
}

// checkRefusalsNotApplied demands for each step an attempt that was not refused and that began before the step was seen.
func checkRefusalsNotApplied(x *index, report reportFunc) {
	for _, e := range x.envelopes {
		for _, step := range e.steps {
			earliest := x.getEarliestEffect(step.RequestID)
			position := slices.IndexFunc(e.operations, func(o *operation) bool {
				return o.Result != nil && o.Result.Version >= step.Version && o.End < earliest
			})
			if attempts := x.attempts[step.RequestID]; attempts != nil && position >= 0 {
				report("%s includes version %d, whose request was unsent or refused until then; first attempt: %s", e.operations[position], step.Version, attempts[0])
			}
		}
	}
}

func checkTenantIsolation(x *index, report reportFunc) {
	owners := map[string]string{}
	sentFiles := map[tenantFile]bool{}
	for _, o := range x.Operations {
		if o.Kind == history.Create && o.Result != nil {
			owners[o.EnvelopeID] = o.Tenant
		}
		for _, hash := range listSentFiles(o) {
			sentFiles[tenantFile{o.Tenant, hash}] = true
		}
	}
	for _, e := range x.envelopes {
		for _, o := range e.operations {
			if owner, isOwned := owners[e.id]; isOwned && owner != o.Tenant && !o.IsRetryable() && o.Status != http.StatusNotFound {
				report("%s was sent by tenant %s, but the envelope belongs to %s", o, o.Tenant, owner)
			}
		}
	}
	for _, o := range x.Operations {
		isForeign := func(hash client.Hash) bool { return !sentFiles[tenantFile{o.Tenant, hash}] }
		if o.IsSuccess() && slices.ContainsFunc(listRequestedFiles(o), isForeign) {
			report("%s uses a file that tenant %s never sent", o, o.Tenant)
		}
	}
}

func checkConvergence(x *index, report reportFunc) {
	for _, message := range x.RecoveryErrors {
		report("%s", message)
	}
	for _, e := range x.envelopes {
		audits := e.listAudits()
		// forgetLostAnswers has removed every result of an envelope that has no copy left.
		hasCopy := slices.ContainsFunc(e.operations, func(o *operation) bool { return o.Result != nil })
		for _, audit := range audits {
			if audit.IsRetryable() && (!audit.IsEnvelopeMissing() || hasCopy || !x.followsDiskLoss(audit.Start)) {
				report("the audit has no answer: %s", audit)
			}
		}
		if len(audits) < len(history.Sites) || slices.ContainsFunc(audits, (*operation).IsRetryable) {
			continue
		}
		first, second := audits[0], audits[1]
		if first.Status != second.Status || first.Result != nil && second.Result != nil && first.Result.Digest != second.Result.Digest && !isExpiryBetween(first, second) {
			report("%s differs from %s", first, second)
		}
	}
	lastDownloads := map[siteFile]*operation{}
	for _, o := range x.Operations {
		if o.Kind == history.Download && o.IsAudit {
			lastDownloads[siteFile{o.Site, tenantFile{o.Tenant, o.FileHash}}] = o
		}
	}
	for _, download := range lastDownloads {
		if download.IsRetryable() {
			report("the audit has no answer: %s", download)
		}
	}
	for _, pages := range slices.Concat(x.listPasses(history.List), x.listPasses(history.Feed)) {
		if last := pages[len(pages)-1]; last.IsAudit && last.IsRetryable() {
			report("the audit has no answer: %s", last)
		}
	}
}

func checkNoCrash(x *index, report reportFunc) {
	for _, description := range x.Crashes {
		report("%s", description)
	}
}
