package sites

// mutation names one weakened rule. The empty string is the protocol as written.
type mutation string

const (
	confirmationWithoutTakeover mutation = "confirmation-without-takeover"
	voidedEntryFinal            mutation = "voided-entry-final"
	skippedEntryFinal           mutation = "skipped-entry-final"
	stepAtNonHome               mutation = "step-at-non-home"
	stepWithoutGrant            mutation = "step-without-grant"
	privateAnyBirth             mutation = "private-any-birth"
	purgeSingleSite             mutation = "purge-single-site"
	detachWhileDetached         mutation = "detach-while-detached"
	detachOnSilenceOnly         mutation = "detach-on-silence-only"
	soloUnconditional           mutation = "solo-unconditional"
	takeoverUnconditional       mutation = "takeover-unconditional"
	takeoverKeepsGranted        mutation = "takeover-keeps-granted"
	witnessOverwrites           mutation = "witness-overwrites"
	grantAnyNumber              mutation = "grant-any-number"
	grantSurvivesResync         mutation = "grant-survives-resync"
	takeoverWithSoloGrant       mutation = "takeover-with-solo-grant"
	takeoverWithOpenMirror      mutation = "takeover-with-open-mirror"
	takeoverWithoutSkip         mutation = "takeover-without-skip"
	takeoverKeepsOwnWatermark   mutation = "takeover-keeps-own-watermark"
	ingestWithoutDetach         mutation = "ingest-without-detach"
	ingestWithoutVoid           mutation = "ingest-without-void"
	ingestWithoutWatermarks     mutation = "ingest-without-watermarks"
	resyncUnconfirmed           mutation = "resync-unconfirmed"
	transferWhileDetached       mutation = "transfer-while-detached"
	transferOwnAnyWatermark     mutation = "transfer-own-any-watermark"
	transferBackAnyWatermark    mutation = "transfer-back-any-watermark"
	grantBeforeLeaseExpiry      mutation = "grant-before-lease-expiry"
	privateBeforeLeaseExpiry    mutation = "private-before-lease-expiry"
	leaseAnyNumber              mutation = "lease-any-number"
	leaseWhileDetached          mutation = "lease-while-detached"
	readTentativeStep           mutation = "read-tentative-step"
	grantReadAtNonHome          mutation = "grant-read-at-non-home"
	notFoundWithGrant           mutation = "not-found-with-grant"
	rejectionWithoutRead        mutation = "rejection-without-read"
	roundTripStaleReply         mutation = "round-trip-stale-reply"
	roundTripAtNonHome          mutation = "round-trip-at-non-home"
	actionKeyNotMirrored        mutation = "action-key-not-mirrored"
	voidKeepsActionKey          mutation = "void-keeps-action-key"
	createKeyWithoutOrigin      mutation = "create-key-without-origin"
	witnessTrustsOldDisk        mutation = "witness-trusts-old-disk"
	witnessOneReport            mutation = "witness-one-report"
	witnessStaleReport          mutation = "witness-stale-report"
	witnessRecoversGrantedOnly  mutation = "witness-recovers-granted-only"
	reseedLiveGroup             mutation = "reseed-live-group"
	reseedKeepsPosition         mutation = "reseed-keeps-position"
	reseedKeepsNumber           mutation = "reseed-keeps-number"
	reseedKeepsSkipping         mutation = "reseed-keeps-skipping"
	reseedIgnoresExpressCopy    mutation = "reseed-ignores-express-copy"
	expressCopyWithoutVoid      mutation = "express-copy-without-void"
	expressCopyOfTentativeStep  mutation = "express-copy-of-tentative-step"
	createWithoutTieBreak       mutation = "create-without-tie-break"
	bothSitesWithdraw           mutation = "both-sites-withdraw"
	ingestUndecidedCreate       mutation = "ingest-undecided-create"
	withdrawAfterDetach         mutation = "withdraw-after-detach"
	stepOnWithdrawableCreate    mutation = "step-on-withdrawable-create"
	createNeedsGrant            mutation = "create-needs-grant"
	keptBeforeLeaseExpiry       mutation = "kept-before-lease-expiry"
	takeoverVoidsKeptCreate     mutation = "takeover-voids-kept-create"
	skipKeptCreate              mutation = "skip-kept-create"
	skipUndecidedCreate         mutation = "skip-undecided-create"
	forcedDetachReportsKept     mutation = "forced-detach-reports-kept"
	witnessTrustsIntactDisk     mutation = "witness-trusts-intact-disk"
	confirmOldDisk              mutation = "confirm-old-disk"
	confirmEmptyDisk            mutation = "confirm-empty-disk"
	confirmationSurvivesRestart mutation = "confirmation-survives-restart"
	witnessReportOverwrites     mutation = "witness-report-overwrites"
	takeoverBarsOnlyClosed      mutation = "takeover-bars-only-closed"
	takeoverGrantForAnyClosed   mutation = "takeover-grant-for-any-closed"
	takeoverGrantSurvivesReport mutation = "takeover-grant-survives-report"
	reportIgnoresOpenMirror     mutation = "report-ignores-open-mirror"
	peerGrantUnconfirmed        mutation = "peer-grant-unconfirmed"
	peerGrantBeforeTakeover     mutation = "peer-grant-before-takeover"
	peerGrantBeforeLeaseExpiry  mutation = "peer-grant-before-lease-expiry"
	partialGrantUnconfirmed     mutation = "partial-grant-unconfirmed"
	partialGrantAnyBirth        mutation = "partial-grant-any-birth"
	partialGrantOfSkippedStep   mutation = "partial-grant-of-skipped-step"
	readIgnoresTentativePurge   mutation = "read-ignores-tentative-purge"
	keptAfterQuery              mutation = "kept-after-query"
	undecidedCreateIsFinal      mutation = "undecided-create-is-final"
	undecidedKeepIsReported     mutation = "undecided-keep-is-reported"
	undecidedSiteIngests        mutation = "undecided-site-ingests"
)

// mutationsByScenario lists each mutation under the scenario whose search must find a violation.
var mutationsByScenario = map[string][]mutation{
	"core": {
		confirmationWithoutTakeover, voidedEntryFinal, skippedEntryFinal, stepAtNonHome, stepWithoutGrant, privateAnyBirth,
		detachOnSilenceOnly, soloUnconditional, takeoverUnconditional, takeoverKeepsGranted, witnessOverwrites, grantAnyNumber,
		grantSurvivesResync, takeoverWithSoloGrant, takeoverWithOpenMirror, takeoverWithoutSkip, takeoverKeepsOwnWatermark,
		ingestWithoutDetach, ingestWithoutVoid, ingestWithoutWatermarks, resyncUnconfirmed, grantBeforeLeaseExpiry,
		privateBeforeLeaseExpiry, leaseAnyNumber, readTentativeStep, grantReadAtNonHome, notFoundWithGrant, rejectionWithoutRead,
		detachWhileDetached, createNeedsGrant, keptBeforeLeaseExpiry, takeoverVoidsKeptCreate, skipKeptCreate, skipUndecidedCreate, forcedDetachReportsKept,
		takeoverBarsOnlyClosed, takeoverGrantForAnyClosed, peerGrantUnconfirmed, peerGrantBeforeTakeover, peerGrantBeforeLeaseExpiry,
		partialGrantUnconfirmed, partialGrantAnyBirth, partialGrantOfSkippedStep,
	},
	"transfer":   {transferWhileDetached, transferOwnAnyWatermark, transferBackAnyWatermark},
	"purge":      {purgeSingleSite, readIgnoresTentativePurge},
	"round-trip": {roundTripStaleReply, roundTripAtNonHome},
	"retry": {
		actionKeyNotMirrored, voidKeepsActionKey, createKeyWithoutOrigin,
		createWithoutTieBreak, bothSitesWithdraw, ingestUndecidedCreate, withdrawAfterDetach, stepOnWithdrawableCreate,
	},
	"keep-check": {keptAfterQuery, undecidedCreateIsFinal, undecidedKeepIsReported, undecidedSiteIngests},
	"witness": {
		witnessTrustsOldDisk, witnessOneReport, witnessStaleReport, witnessRecoversGrantedOnly,
		witnessTrustsIntactDisk, confirmOldDisk, confirmEmptyDisk, confirmationSurvivesRestart, witnessReportOverwrites,
		takeoverGrantSurvivesReport, reportIgnoresOpenMirror,
	},
	"reseed":  {reseedLiveGroup, reseedKeepsPosition, reseedKeepsNumber, reseedKeepsSkipping},
	"express": {reseedIgnoresExpressCopy, expressCopyWithoutVoid, expressCopyOfTentativeStep},
}

// redundantMutations drop preconditions that no invariant needs. The search of "core" must find no violation.
var redundantMutations = []mutation{leaseWhileDetached}
