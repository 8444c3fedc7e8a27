package blob

// The summaries count a derived copy whether or not its base exists, and the peer site need not have that
// base. So each node checks the bases of its own copies whenever their file group may have lost files.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"serafin.example/store/internal/ctxtime"
	"serafin.example/store/internal/ids"
)

const baseAuditInterval = 250 * time.Millisecond

// baseAudit is the state of the goroutine of runAudits.
type baseAudit struct {
	*Service
	records     Records
	findBases   BaseFinder
	gracePeriod time.Duration
	// auditedTokens holds the tokens from before each group's latest audit, or nil if one is due.
	auditedTokens [ids.FileGroupCount]tokenMap
	// view is the latest one under which no audit remained due.
	view        *coverageView
	knownLosses map[ids.FileKey]loss
	// incomplete holds the groups that lack the base of a referenced file.
	incomplete groupSet
}

func (a *baseAudit) runAudits(ctx context.Context) {
	for delay := baseAuditInterval; ctxtime.Sleep(ctx, delay) == nil; {
		delay = baseAuditInterval
		if err := errors.Join(a.auditGroups(ctx), a.auditSuspects(ctx)); err != nil {
			slog.Debug("audit of the bases of derived copies failed", "error", err)
			delay = restoreDelay
		} else {
			a.setIncomplete(groupSet{})
		}
	}
}

func (a *baseAudit) setIncomplete(groups groupSet) {
	if groups != a.incomplete {
		a.incomplete = groups
		a.Coverage.setIncompleteGroups(groups)
	}
}

// auditGroups passes the bases that it cannot find on to auditSuspects.
func (a *baseAudit) auditGroups(ctx context.Context) error {
	view, files, startTime := a.Coverage.view.Load(), a.options.GetPlacement(), time.Now()
	if view == a.view {
		return nil
	}
	for group, tokens := range &a.auditedTokens {
		if countChangedTokens(tokens, view.tokens, files.Groups[group].GetMembers()) >= writeQuorum {
			a.auditedTokens[group] = nil
		}
	}
	for group := range ids.FileGroup(ids.FileGroupCount) {
		if time.Since(startTime) > pullPhaseDuration {
			return nil
		}
		if a.auditedTokens[group] == nil {
			if err := a.auditGroup(ctx, group); err != nil {
				return err
			}
			a.auditedTokens[group] = view.tokens
		}
	}
	a.view = view
	return nil
}

func (a *baseAudit) auditGroup(ctx context.Context, group ids.FileGroup) error {
	for keys := getGroupRange(group); ; {
		bases, err := a.options.Packs.ListBases(keys.start, keys.end, maxBatchFiles)
		if err != nil || len(bases) == 0 {
			return err
		}
		err = runThrottled(ctx, func() error {
			locations, err := a.Quorum.runQuery(ctx, queryOptions{mode: modeStat, keys: bases})
			for index := range locations {
				if locations[index].holderCount == 0 {
					a.cleanup.suspectBases.addKey(bases[index])
				}
			}
			return err
		})
		if err != nil || len(bases) < maxBatchFiles || !keys.skipThrough(bases[len(bases)-1]) {
			return err
		}
	}
}

// auditSuspects also takes the files that another node has newly reported as lost.
func (a *baseAudit) auditSuspects(ctx context.Context) (failure error) {
	suspects, losses := &a.cleanup.suspectBases, a.cleanup.losses.getLosses()
	for key := range losses {
		if _, isKnown := a.knownLosses[key]; !isKnown {
			suspects.addKey(key)
		}
	}
	a.knownLosses = losses
	for bases := range slices.Chunk(suspects.takeKeys(), maxFlightsPerCall) {
		if err := runThrottled(ctx, func() error { return a.restoreBases(ctx, bases) }); err != nil {
			failure = err
			for _, base := range bases {
				suspects.addKey(base)
			}
		}
	}
	return failure
}

// restoration lists the files to fetch because bases are missing.
type restoration struct {
	bases      []ids.FileInfo
	referenced []ids.FileKey
	// unreferenced files are not reported as lost: a node that was down during their delete brings them back without their base.
	unreferenced []ids.FileInfo
}

// restoreBases fetches the missing bases that are needed. Where the peer site has none either, it fetches
// the dependents, or records them as lost.
func (a *baseAudit) restoreBases(ctx context.Context, bases []ids.FileKey) error {
	locations, err := a.Quorum.runQuery(ctx, queryOptions{mode: modeStat, keys: bases})
	var plan restoration
	for index := 0; index < len(locations) && err == nil; index++ {
		if locations[index].holderCount == 0 {
			err = a.planRestoration(ctx, &plan, bases[index], locations[index].isWorthFetching())
		}
	}
	if err != nil {
		return err
	}
	runFlights(ctx, plan.bases, a.Peer.startFetch) // The dependents of those that failed are fetched next.
	unpinned, _ := a.Resolver.findUnpinned(ctx, plan.unreferenced)
	for _, fetchErr := range runFlights(ctx, unpinned, a.Peer.startFetch) {
		if !errors.Is(fetchErr, errAbsent) {
			err = errors.Join(err, fetchErr)
		}
	}
	for keys := range slices.Chunk(plan.referenced, maxFlightsPerCall) {
		if failed := a.Repairer.restoreFiles(ctx, keys); len(failed) > 0 {
			return fmt.Errorf("%d files whose base is missing were not fetched", len(failed))
		}
	}
	return err
}

// planRestoration omits the dependents that only wait for cleanup.
func (a *baseAudit) planRestoration(ctx context.Context, plan *restoration, base ids.FileKey, isMissing bool) error {
	packs := a.options.Packs
	dependents, err := packs.ListDependents(base, maxLostFiles)
	if err != nil || len(dependents) == 0 {
		return err
	}
	if !isMissing {
		return newNoAnswerError(base)
	}
	isReferenced, err := a.records.FindReferenced(ctx, dependents)
	if err != nil {
		return err
	}
	isBase, isNeeded := a.findBases(dependents), false
	for index, key := range dependents {
		switch info, err := packs.Stat(key); {
		case err != nil:
		case isReferenced[index]:
			plan.referenced, isNeeded = append(plan.referenced, key), true
			if groups := a.incomplete; !a.cleanup.losses.mayBeLost(key) {
				groups.addGroup(base.GetGroup())
				a.setIncomplete(groups)
			}
		case isBase[index] || packs.GetTime().Sub(info.UploadTime) < a.gracePeriod:
			plan.unreferenced, isNeeded = append(plan.unreferenced, ids.FileInfo{Key: key, Size: info.Size}), true
		}
	}
	if isNeeded {
		plan.bases = append(plan.bases, ids.FileInfo{Key: base, Size: UnknownSize})
	}
	return nil
}
