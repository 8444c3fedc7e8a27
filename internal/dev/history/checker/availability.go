package checker

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// A node admits at least minRequestLimit concurrent requests. Each bytesPerRequest of new files count as one more.
const minRequestLimit, bytesPerRequest = 256, 20 << 10

// isUnavailable reports a request that got 503 or no answer.
func isUnavailable(o *operation) bool {
	return o.IsRetryable() && o.Status != http.StatusTooManyRequests && o.Detail != revokedDetail && o.Detail != expandedDetail
}

// checkCreatesAccepted demands that a running site accepts an upload and a new envelope, whatever it is cut off from.
// checkNoFalseOverload judges a 429.
func checkCreatesAccepted(x *index, report reportFunc) {
	for _, o := range x.Operations {
		if !isUnavailable(o) {
			continue
		}
		if !x.isNewCreate(o) && o.Kind != history.Upload {
			continue
		}
		isHeld := overlapsAny(o.Interval, x.listIntervals(history.HoldBulk), 0)
		if !isHeld && x.isSettled(o.Target, o.Interval) && (o.Kind == history.Upload || x.hasFilesAtSite(o) && (!o.IsImport() || !overlapsAny(o.Interval, x.listCutOffs(o.Site), 0))) {
			report("%s", o)
		}
	}
}

// isNewCreate reports the first create with its key, or a repeat of one that only its own site has got and has not
// answered, such as a create that was in flight when the link was cut.
func (x *index) isNewCreate(o *operation) bool {
	if o.Kind != history.Create {
		return false
	}
	creates := x.createGroups[createKey{o.Tenant, o.Request.GetKeyOrID(), o.Request.RowNumber}]
	// Of two creates that start at once, the one that reports the other may be sorted first. The site must believe
	// that report even if the other create is never sent.
	return creates[0] == o && !o.ReportsOtherSite || !slices.ContainsFunc(creates, func(other *operation) bool {
		return other.Start <= o.End && !other.IsUnsent && (other.Site != o.Site || other.ReportsOtherSite || !other.IsRetryable())
	})
}

// checkSigningContinues demands an answer to each action and read of a known envelope, if the site has
// reported in_sync and has since lost nothing but single machines, the witness, or the other site.
func checkSigningContinues(x *index, report reportFunc) {
	for _, e := range x.envelopes {
		for _, o := range e.operations {
			if !isUnavailable(o) {
				continue
			}
			// Without the other site, an absent file is uncertain, and so is the outcome of a purge.
			isSelfContained := o.Kind == history.Read && o.MinVersion == 0 || o.Kind == history.Action && x.hasFilesAtSite(o)
			if !isSelfContained || e.purgeStart <= o.End || e.getSeenVersion(o.Start) == 0 || !x.isSettled(o.Target, o.Interval) {
				continue
			}
			if evidence := x.findHandoffEvidence(o); evidence != nil {
				report("%s, although no fault but a machine's, the witness's or the other site's followed %s", o, evidence)
			}
		}
	}
}

// findHandoffEvidence returns a status by which the site of o needs only the witness, or else only the other site.
func (x *index) findHandoffEvidence(o *operation) *operation {
	peerOutages := x.siteOutages[history.GetPeerSite(o.Site)]
	excusingFaults := slices.Concat(x.siteOutages[o.Site], x.listLinkOutages(), x.listIntervals(history.HoldBulk, history.Damage, history.Destroy))
	witnessOutages := slices.Concat(x.listGrantOutages(history.Sites[0]), x.listGrantOutages(history.Sites[1]))
	for _, status := range slices.Backward(x.statuses) {
		if status.End >= o.Start || status.Site != o.Site || status.SiteStatus.State != client.StateInSync || overlapsAny(status.Interval, peerOutages, 0) {
			continue
		}
		since := history.Interval{Start: status.Start, End: o.End}
		if overlapsAny(since, excusingFaults, 0) || overlapsAny(since, peerOutages, 0) && overlapsAny(since, witnessOutages, 0) {
			return nil
		}
		// A site that has returned may have acknowledged steps alone, before it failed again.
		if len(slices.DeleteFunc(slices.Clone(peerOutages), func(outage history.Interval) bool { return !outage.Overlaps(since) })) > 1 {
			return nil
		}
		return status
	}
	return nil
}

// checkNoFalseOverload demands that a node refuses a request only while it has its lowest limit of requests in flight,
// or while files are held back, which to the node is a saturated link, or if its own tenant overloads the link or floods a node.
func checkNoFalseOverload(x *index, report reportFunc) {
	holds := x.listIntervals(history.HoldBulk)
	operationsByNode := map[string][]*operation{}
	for _, o := range x.Operations {
		// The requests of a greedy tenant are no excuse for refusing another one.
		if !x.isGreedy(o) {
			operationsByNode[o.Node] = append(operationsByNode[o.Node], o)
		}
	}
	for _, operations := range operationsByNode {
		for _, o := range operations {
			if o.Status == http.StatusTooManyRequests && !overlapsAny(o.Interval, holds, settleTime) && !mayBeOverloaded(operations, o.Interval) {
				report("%s, although fewer than %d requests were in flight at that node", o, minRequestLimit)
			}
		}
	}
}

func (x *index) isGreedy(o *operation) bool {
	return slices.ContainsFunc(x.Faults, func(fault history.Fault) bool {
		return (fault.Kind == history.Overload || fault.Kind == history.Flood) && fault.Detail == o.Tenant && overlapsAny(o.Interval, []history.Interval{fault.Interval}, settleTime)
	})
}

// countUploadedBytes returns at most 1 MiB, which is what a node admits at once.
func countUploadedBytes(o *operation) (byteCount int) {
	if o.Request == nil || !o.Request.IsMultipart {
		return 0
	}
	for _, file := range o.Request.Files {
		byteCount += file.Size
	}
	return min(byteCount, 1<<20)
}

// mayBeOverloaded assumes that a node works on an abandoned request for another recoveryAllowance, and counts each row of a bulk send.
func mayBeOverloaded(operations []*operation, interval history.Interval) bool {
	first, _ := slices.BinarySearchFunc(operations, interval.Start-2*recoveryAllowance, func(o *operation, start time.Duration) int { return cmp.Compare(o.Start, start) })
	requestCount := 0
	for _, o := range operations[first:] {
		if o.Start > interval.End || requestCount >= minRequestLimit {
			break
		}
		if o.End >= interval.Start || o.Status == 0 && !o.IsUnsent && o.End+recoveryAllowance >= interval.Start {
			requestCount += 1 + countUploadedBytes(o)/bytesPerRequest
		}
	}
	return requestCount >= minRequestLimit
}

func checkNoHang(x *index, report reportFunc) {
	for _, o := range x.Operations {
		if o.Silence <= hangLimit+deliveryAllowance {
			continue
		}
		isExcused := slices.ContainsFunc(x.Faults, func(fault history.Fault) bool {
			isPaused := fault.Kind == history.Pause && (fault.Target == o.Site || fault.Target == o.Node)
			return (isPaused || fault.Kind == history.Stall) && fault.Overlaps(o.Interval)
		})
		if !isExcused {
			report("%s was silent for %s", o, o.Silence.Round(time.Millisecond))
		}
	}
}
