// Package checker tests a history against the promises in docs/guarantees.md. It shares no code with the server.
package checker

import (
	"fmt"

	"serafin.example/store/internal/dev/history"
)

// Violation is a part of a history that contradicts a promise.
type Violation struct {
	// Check is the name of the check in docs/guarantees.md.
	Check string
	// IsTiming is true if a machine that is short of CPU or disk time can cause the violation.
	IsTiming bool
	Message  string
}

func (v Violation) String() string { return v.Check + ": " + v.Message }

type reportFunc func(format string, arguments ...any)

type check struct {
	name string
	run  func(*index, reportFunc)
	// needsFaults excludes the check from histories with unrecorded faults.
	isTiming, needsFaults bool
}

var checks = []check{
	{name: "valid_answers", run: checkValidAnswers},
	{name: "two_site_durability", run: checkTwoSiteDurability},
	{name: "other_site_confirms", run: checkOtherSiteConfirms, needsFaults: true},
	{name: "single_site_durability", run: checkSingleSiteDurability},
	{name: "exact_bytes", run: checkExactBytes},
	{name: "files_kept", run: checkFilesKept},
	{name: "files_stay_deleted", run: checkFilesStayDeleted},
	{name: "listed_files_served", run: checkListedFilesServed, isTiming: true, needsFaults: true},
	{name: "one_order", run: checkOneOrder},
	{name: "fixed_seals", run: checkFixedSeals},
	{name: "no_going_backwards", run: checkNoGoingBackwards},
	{name: "justified_rejections", run: checkJustifiedRejections},
	{name: "steps_match_requests", run: checkStepsMatchRequests},
	{name: "refusals_not_applied", run: checkRefusalsNotApplied},
	{name: "idempotency", run: checkIdempotency},
	{name: "one_envelope_per_key", run: checkOneEnvelopePerKey, needsFaults: true},
	{name: "one_envelope_per_import", run: checkOneEnvelopePerImport, needsFaults: true},
	{name: "purge", run: checkPurge},
	{name: "holds", run: checkHolds},
	{name: "bulk_void", run: checkBulkVoids},
	{name: "tenant_isolation", run: checkTenantIsolation},
	{name: "expiry", run: checkExpiry},
	{name: "feed", run: checkFeed},
	{name: "lists", run: checkLists},
	{name: "single_site_needs_outage", run: checkSingleSiteNeedsOutage, needsFaults: true},
	{name: "single_site_ends", run: checkSingleSiteEnds, isTiming: true, needsFaults: true},
	{name: "creates_accepted", run: checkCreatesAccepted, isTiming: true, needsFaults: true},
	{name: "signing_continues", run: checkSigningContinues, isTiming: true, needsFaults: true},
	{name: "no_false_overload", run: checkNoFalseOverload, isTiming: true, needsFaults: true},
	{name: "in_sync_is_true", run: checkInSyncIsTrue},
	{name: "status_follows_faults", run: checkStatusFollowsFaults, isTiming: true, needsFaults: true},
	{name: "no_unauthorized_handoff", run: checkNoUnauthorizedHandoff, needsFaults: true},
	{name: "no_hang", run: checkNoHang, isTiming: true, needsFaults: true},
	{name: "no_crash", run: checkNoCrash},
	{name: "convergence", run: checkConvergence},
}

// FindViolations runs every check that applies to recorded.
func FindViolations(recorded *history.History) (violations []Violation) {
	indexed := newIndex(recorded)
	for _, current := range checks {
		if current.needsFaults && recorded.HasUnrecordedFaults {
			continue
		}
		current.run(indexed, func(format string, arguments ...any) {
			violations = append(violations, Violation{current.name, current.isTiming, fmt.Sprintf(format, arguments...)})
		})
	}
	return violations
}

// SummarizeViolations returns up to limit lines per check, and a count of the rest.
func SummarizeViolations(violations []Violation, limit int) (lines []string) {
	counts := map[string]int{}
	for _, violation := range violations {
		if counts[violation.Check]++; counts[violation.Check] <= limit {
			lines = append(lines, violation.String())
		}
	}
	for _, current := range checks {
		if counts[current.name] > limit {
			lines = append(lines, fmt.Sprintf("%s: %d more", current.name, counts[current.name]-limit))
		}
	}
	return lines
}
