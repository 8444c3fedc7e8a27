package blob

// This file collects the evidence for existence_rules.go. Before cluster version 5 no copy has an origin, and every copy counts.

import (
	"context"
	"errors"
	"slices"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/net/transport"
)

func (e *environment) hasOrigins() bool {
	return e.options.Transport.GetClusterVersion().IsActive(clusterversion.ExtendedRules)
}

// describeLocalCopy answers modeExistence for one file.
func (r *LocalReplica) describeLocalCopy(key ids.FileKey) answer {
	packs := r.options.Packs
	info, err := packs.Stat(key)
	if errors.Is(err, pack.ErrNotFound) && packs.HasDamagedCopy(key) {
		info, err = r.verifyLocal(key, packs.BeginCheck(true)) // The damage may have been temporary.
	}
	if err != nil || !r.hasOrigins() {
		return r.getAnswer(key, info, err)
	}
	described := r.describeCopy(info)
	if described != recentUpload && described.origin.IsConfirmed() {
		// The copies of a node that is no member count in no quorum.
		if state := r.groups.getState(key.GetGroup()); state.hasFormerCopies && isMember(state.placement, r.self) {
			described.origin = pack.OriginUncertain
		}
	}
	return described.encodeAnswer()
}

// hasRecentUpload reports whether this node's copy alone proves that the file exists.
func (r *LocalReplica) hasRecentUpload(key ids.FileKey) bool {
	return isReplica(r.getFileNodes(key.GetGroup()), r.self) && r.describeLocalCopy(key) == recentUpload.encodeAnswer()
}

// collectEvidence asks the members of each file's group and, unless they prove that it exists, the nodes with misplaced files.
func (c *QuorumClient) collectEvidence(ctx context.Context, keys []ids.FileKey) ([]location, error) {
	if !c.hasOrigins() {
		return slices.Repeat([]location{{answerCounts: answerCounts{holderCount: writeQuorum}}}, len(keys)), nil
	}
	locations, err := c.runQuery(ctx, queryOptions{mode: modeExistence, keys: keys})
	var unproven []*chunkRead
	for index := range locations {
		if locations[index].getExistence() != existenceProven {
			unproven = append(unproven, &chunkRead{key: keys[index], index: index})
		}
	}
	if len(unproven) == 0 {
		return locations, err
	}
	plan := c.Coverage.planMisplacedReads(unproven)
	// This node may hand off a file before it has reported the group.
	plan[c.self] = slices.DeleteFunc(unproven, func(read *chunkRead) bool {
		return isMember(&c.options.GetPlacement().Groups[read.key.GetGroup()], c.self)
	})
	for node, reads := range plan {
		if len(reads) > 0 && c.isUp(node) {
			c.addMisplacedEvidence(ctx, node, reads, locations)
		}
	}
	return locations, ctx.Err()
}

// addMisplacedEvidence takes reads whose index selects an element of locations.
func (c *QuorumClient) addMisplacedEvidence(ctx context.Context, node ids.NodeID, reads []*chunkRead, locations []location) {
	// The stamp makes the answers independent of the placement.
	request, results := lookup{mode: modeExistence, stamp: stamp{placementVersion: copyPlacementVersion}}, make(chan []answer, 1)
	for _, read := range reads {
		request.keys = append(request.keys, read.key)
	}
	c.startLookup(node, request, func(answers []answer, _ error) { results <- answers })
	var answers []answer
	select {
	case answers = <-results:
	case <-ctx.Done():
	}
	for position, read := range reads {
		evidence := &locations[read.index].evidence
		if answers == nil {
			evidence.hasSilentMisplacedHolder = true
		} else if held, isHeld := decodeDescription(answers[position]); isHeld {
			evidence.hasMisplacedCopy = true
			evidence.addCopy(held, hasPendingProof(answers[position]))
		}
	}
}

// serveSiteExistence answers modeExistence for the peer site.
func (c *QuorumClient) serveSiteExistence(ctx context.Context, keys []ids.FileKey) ([]byte, error) {
	answers := slices.Repeat([]answer{answerUnknown}, len(keys))
	if c.hasOrigins() {
		locations, err := c.collectEvidence(ctx, keys)
		for index := range locations {
			answers[index] = answer(locations[index].getServedExistence())
		}
		return encodeAnswers(answers...), err
	}
	// The sender has tombstones, which count only if this site lacks the file.
	locations, err := c.runQuery(ctx, queryOptions{mode: modeStat, keys: keys})
	for index := range locations {
		if locations[index].isAbsent() {
			answers[index] = answerAbsent
		}
	}
	return encodeAnswers(answers...), err
}

// fetchExistences returns existenceUnknown for each file with an error.
func (p *PeerReplicator) fetchExistences(ctx context.Context, keys []ids.FileKey) ([]existence, error) {
	existences := slices.Repeat([]existence{existenceUnknown}, len(keys))
	if len(keys) == 0 || !p.hasOrigins() {
		return existences, nil
	}
	hasAnswered := false
	err := p.selector.tryPartners(ctx, func(partner ids.NodeID) error {
		answers, err := p.quorum.callLookup(ctx, partner, transport.ChannelRequest, lookup{mode: modeExistence, keys: keys})
		for index, value := range answers {
			if hasAnswered = true; existences[index] == existenceUnknown {
				existences[index] = existence(value)
			}
		}
		if err == nil && slices.Contains(existences, existenceUnknown) {
			return errUncertain // The partner may be stopping, or cut off from its site.
		}
		return err
	})
	if hasAnswered {
		err = ctx.Err()
	}
	return existences, err
}

// UnprovenFile is a file that exists only if an envelope references it.
type UnprovenFile struct {
	Key ids.FileKey
	// Err is set if a silent node or site, or an unknown age, leaves another possibility.
	Err error
}

// FindUnprovenFiles returns those of keys for which neither site has two confirmed copies or an upload inside the grace period.
// While no copy is found and a node is silent, it repeats the search for searchRetryTimeout.
func (d *Downloader) FindUnprovenFiles(ctx context.Context, keys []ids.FileKey) ([]UnprovenFile, error) {
	if !slices.ContainsFunc(keys, func(key ids.FileKey) bool { return !d.quorum.local.hasRecentUpload(key) }) {
		return nil, nil
	}
	for startTime := time.Now(); ; {
		files, isIncomplete, err := d.searchBothSites(ctx, keys)
		if err != nil || !isIncomplete || time.Since(startTime) > searchRetryTimeout {
			return files, err
		}
		if err := clock.Sleep(ctx, min(transfer.GetCheckDelay(startTime), maxRetryDelay)); err != nil {
			return nil, err
		}
	}
}

func (d *Downloader) searchBothSites(ctx context.Context, keys []ids.FileKey) (files []UnprovenFile, isIncomplete bool, err error) {
	locations, err := d.quorum.collectEvidence(ctx, keys)
	if err != nil {
		return nil, false, err
	}
	var unprovenKeys []ids.FileKey
	var ownExistences []existence
	for index, key := range keys {
		if own := locations[index].getServedExistence(); own != existenceProven {
			unprovenKeys, ownExistences = append(unprovenKeys, key), append(ownExistences, own)
			if !own.hasUnprovenCopy() {
				reportSiteMiss(ctx, key)
			}
		}
	}
	peerExistences, peerErr := d.peer.fetchExistences(ctx, unprovenKeys)
	for index, key := range unprovenKeys {
		switch own, peer := ownExistences[index], peerExistences[index]; {
		case peer == existenceProven:
		case own.isRuledOut() && peer.isRuledOut():
			files = append(files, UnprovenFile{Key: key})
		case peerErr != nil:
			files = append(files, UnprovenFile{key, newUnavailableError(problem.ReasonPeerUnreachable, "the other site cannot be asked for the file", peerErr)})
		case own.hasUnprovenCopy() || peer.hasUnprovenCopy():
			files = append(files, UnprovenFile{key, newMaybeDeletedError(key)})
		default:
			files, isIncomplete = append(files, UnprovenFile{key, newFileUnavailableError(key, errUncertain)}), true
		}
	}
	return files, isIncomplete, nil
}

// OmitUnprovenFiles removes the files that may have been deleted from a list that the peer site is to store as uploads.
// If an envelope references one, it is owed for that reason.
func (c *QuorumClient) OmitUnprovenFiles(ctx context.Context, files []ids.FileInfo) ([]ids.FileInfo, error) {
	locations, err := c.collectEvidence(ctx, getKeys(files))
	if err != nil {
		return nil, err
	}
	return selectFiles(files, locations, func(found *location) bool { return !found.getExistence().hasUnprovenCopy() }), nil
}
