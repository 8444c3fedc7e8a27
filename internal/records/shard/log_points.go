package shard

import (
	"bytes"
	"encoding/binary"
	"slices"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
)

// This file keeps the running hashes by which a merge relates another copy's logs to this one's, after both are trimmed.

const (
	// checkpointInterval is the distance between the positions of a log whose running hashes are kept.
	checkpointInterval = 1024
	// maxLogPointCount bounds the points of one log and kind in a message.
	maxLogPointCount = 4096
)

// makeLogPointKey complements the position, so that the newest point of a log is first.
func makeLogPointKey(prefix byte, point *LogPoint) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix, byte(point.Site)}, ^point.Position)
}

func (m *machine) writeLogPoint(prefix byte, point *LogPoint) {
	if m.isVersionActive(clusterversion.Recovery) {
		m.batch.Set(makeLogPointKey(prefix, point), mustEncode(point))
	}
}

// recordLogHash takes the running hash of every entry of both logs.
func (m *machine) recordLogHash(site ids.Site, position, hash uint64) {
	if position%checkpointInterval == 0 {
		m.writeLogPoint(prefixCheckpoint, &LogPoint{Site: uint32(site), Position: position, Hash: hash})
	}
}

// recordOwnTakeover leaves out a mirror whose hash is 0, which identifies no log, and a doubtful Takeover.
func (m *machine) recordOwnTakeover() {
	if m.header.MirrorHash != 0 && !m.header.Protocol.MergesSkippedSteps() {
		m.writeLogPoint(prefixTakeover, &LogPoint{Site: uint32(m.getPeerSite()), Position: m.header.Protocol.MirrorPosition, Hash: m.header.MirrorHash})
	}
}

// forgetRevokedTakeovers precedes the replacement of the peer's group, after which no comparison can disprove this state.
func (m *machine) forgetRevokedTakeovers() {
	if site := byte(m.getPeerSite()); m.isVersionActive(clusterversion.ExtendedRules) && m.header.Protocol.MayHaveRevokedTakeover() {
		m.batch.DeleteRange([]byte{prefixTakeover, site}, []byte{prefixTakeover, site + 1})
	}
}

// readLogPoints returns the newest points of both logs.
func readLogPoints(storage Reader, prefix byte) (points []*LogPoint) {
	for site := range byte(2) {
		limit := len(points) + maxLogPointCount
		storage.Scan([]byte{prefix, site}, []byte{prefix, site + 1}, func(_, value []byte) bool {
			points = append(points, mustDecodeRow[LogPoint](value))
			return len(points) < limit
		})
	}
	return points
}

// describeShard takes checkpoints with the newest of each log first, and returns the first of each that is shared.
func (m *machine) describeShard(checkpoints []*LogPoint) *Description {
	result := &Description{
		Loss: cloneMessage(m.header.Loss), LogPosition: m.header.Protocol.LogPosition, IsRecovering: m.header.Protocol.IsRecovering() || m.header.Protocol.HasDoubtedBirths(),
		Takeovers: readLogPoints(m.storage, prefixTakeover), IsUnconfirmed: m.header.Protocol.IsUnconfirmed(),
		UnprovenRunId: m.header.Protocol.Recovery.GetUnprovenRunId(), UnmergedNodes: slices.Clone(m.header.UnmergedNodes),
	}
	isFound := map[uint32]bool{}
	for _, point := range checkpoints {
		if !isFound[point.Site] && bytes.Equal(m.storage.Get(makeLogPointKey(prefixCheckpoint, point)), mustEncode(point)) {
			result.SharedCheckpoints, isFound[point.Site] = append(result.SharedCheckpoints, point), true
		}
	}
	return result
}

// isFollowedBy reports whether record is the entry after the point in the same log.
func (p *LogPoint) isFollowedBy(record []byte) bool {
	if len(record) < recordHashSize {
		return false
	}
	return getRecordHash(record) == p.Hash && p.IsNextHash || getRecordHash(record) == computeRecordHash(p.Hash, record)
}
