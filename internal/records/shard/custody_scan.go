package shard

import (
	"encoding/binary"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/backupapi"
)

// answerPolicyScan lists no release that the peer lacks, because the cluster keeps that hold if this site loses its disks.
// It waits for the peer. In an outage it omits the releases of such a policy, and later scans list the policy again.
func (e mergeOperation) answerPolicyScan(page *backupapi.ScanPage, request *backupapi.ScanRequest, afterPositions [2]uint64) {
	evaluator, m, site := e.evaluator, e.evaluator.machine, e.evaluator.machine.options.Site
	// The peer's cursor passes a change of this site only once both sites have it.
	if peerCursor := getSiteCursor(request.Cursor, m.getPeerSite()); peerCursor != nil {
		afterPositions[site] = min(afterPositions[site], peerCursor.Positions[site])
	}
	var awaitedPosition uint64
	size := 0
	page.NextStart = scanPolicyChanges(m.storage, request.Start, afterPositions, func(subject ids.EnvelopeKey) (hasRoom bool) {
		row := m.readCustodyRow(subject)
		if position := row.Positions[site]; position > evaluator.peer.confirmedPosition {
			if active := row.Policy.OmitReleases(); evaluator.peer.isAbsent || evaluator.protocol.IsDetached {
				row.Policy = active
			} else if !active.Includes(row.Policy) {
				awaitedPosition = max(awaitedPosition, position)
			}
		}
		page.Items, size = append(page.Items, &backupapi.ScanItem{EnvelopeKey: subject[:], Policy: row.Policy}), size+row.Policy.SizeVT()
		return len(page.Items) < MaxPageLength && size < maxPageLoadSize
	})
	answer := func() { e.answerNow(&MergeResult{ScanPage: page}) }
	if awaitedPosition == 0 {
		answer()
	} else {
		evaluator.awaitConfirmation(e.operation, awaitedPosition, answer)
	}
}

// scanPolicyChanges visits the subjects that have changed after afterPositions. start and nextStart are a site and the last position read from its log.
func scanPolicyChanges(storage Reader, start []byte, afterPositions [2]uint64, visit func(ids.EnvelopeKey) (hasRoom bool)) (nextStart []byte) {
	site := ids.SiteA
	if len(start) == 1+8 && ids.Site(start[0]) <= ids.SiteB {
		site = ids.Site(start[0])
		afterPositions[site] = binary.BigEndian.Uint64(start[1:])
	}
	for ; site <= ids.SiteB; site++ {
		for position, subject := range ScanCustodyChanges(storage, site, afterPositions[site]) {
			if !visit(subject) {
				return binary.BigEndian.AppendUint64([]byte{byte(site)}, position)
			}
		}
	}
	return nil
}
