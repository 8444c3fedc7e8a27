package shard

import (
	"encoding/binary"
	"log/slog"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
)

// A merge appends one log entry per step, so a mirror or a takeover can hold any prefix of a restored chain. Such a
// partial chain has a fork row, which blocks the envelope until its last step arrives or the operator resolves it.

// getAwaitedVersion returns the last version of the chain of which the envelope has only a prefix, or 0.
func (m *machine) getAwaitedVersion(key ids.EnvelopeKey) uint32 {
	if m.header.Forks.GetPartialCount() == 0 {
		return 0
	}
	if row := m.getForkRows().Get(makeForkKey(key)); len(row) == partialChainRowSize {
		return binary.BigEndian.Uint32(row)
	}
	return 0
}

// setAwaitedVersion takes 0 for a whole chain. It does nothing for a forked envelope.
func (m *machine) setAwaitedVersion(key ids.EnvelopeKey, version uint32) {
	switch previous := m.getAwaitedVersion(key); {
	case version == previous || m.isForked(key):
	case version == 0:
		m.writeForkRow(makeForkKey(key), nil)
		m.header.Forks.PartialCount--
	default:
		if m.writeForkRow(makeForkKey(key), binary.BigEndian.AppendUint32(nil, version)); previous == 0 {
			m.header.Forks.PartialCount++
		}
	}
}

// updateAwaitedVersion takes the step that has become the last of the envelope.
func (m *machine) updateAwaitedVersion(key ids.EnvelopeKey, last *StoredStep) {
	if version := last.Restoration.GetChainVersion(); version > last.Step.Version {
		m.setAwaitedVersion(key, version)
	} else {
		m.setAwaitedVersion(key, 0)
	}
}

// truncateAwaitedVersion runs before the steps of target after version are deleted.
func (m *machine) truncateAwaitedVersion(target *history, version uint32) {
	if version == 0 {
		m.setAwaitedVersion(target.key, 0)
	} else if version < target.getVersion() && target.steps[version].location.IsRestored {
		m.updateAwaitedVersion(target.key, mustDecode[StoredStep](target.loadCompleteStep(m.storage, int(version-1)).encoded))
	}
}

// getChainVersion returns the Restoration.ChainVersion for the restored steps of key that end with last.
func (m *machine) getChainVersion(key ids.EnvelopeKey, last *StoredStep) uint32 {
	if !m.isVersionActive(clusterversion.CorrectedRules) {
		return 0
	}
	return max(last.Step.Version, last.Restoration.GetChainVersion(), m.getAwaitedVersion(key))
}

// reportAwaitedSteps reports the steps that the operator gives up by resolving a partial chain.
func (m *machine) reportAwaitedSteps(target *history) {
	if version := m.getAwaitedVersion(target.key); version != 0 {
		m.header.renewLossReport("").LostStepCount += int64(version - target.getVersion())
		slog.Warn("steps lost", "envelope_id", target.key.GetID().String(), "first_version", target.getVersion()+1, "last_version", version)
	}
}
