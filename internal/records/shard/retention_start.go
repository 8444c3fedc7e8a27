package shard

import (
	"bytes"
	"slices"
	"time"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/domain/envelope"
)

// A step at a disputed time may be backdated by any amount. So the retention of an envelope that such a step
// completes starts when either site next has an undisputed time. The envelope's policy carries that start.

const (
	retentionStartBatchLength  = 256
	retentionStartScanInterval = time.Second
)

func makeUnknownStartKey(subject ids.EnvelopeKey) []byte {
	return slices.Concat([]byte{prefixCustody, custodyWithUnknownStart}, subject[:])
}

func hasUnknownStart(policy *custody.Policy) bool {
	return policy.GetRetentionStartUnixMicro() == custody.UnknownRetentionStart
}

// indexRetentionStart takes the policy of subject before and after a change. Either may be nil.
func (m *machine) indexRetentionStart(subject ids.EnvelopeKey, previous, current *custody.Policy) {
	if hasUnknownStart(current) {
		m.batch.Set(makeUnknownStartKey(subject), nil)
	} else if hasUnknownStart(previous) {
		m.batch.Delete(makeUnknownStartKey(subject))
	}
}

// deferRetentionStart precedes the entry of step, so that the peer never has the step without the change.
func (m *machine) deferRetentionStart(key ids.EnvelopeKey, step *envelope.Step) {
	if m.isCommandTimeDisputed && step.Status == envelope.Status_STATUS_COMPLETED {
		m.appendCustodyChange(key, &custody.Policy{RetentionStartUnixMicro: custody.UnknownRetentionStart})
	}
}

// deferCopiedRetentionStart applies the change of deferRetentionStart ahead of the peer's log, which may never bring it.
func (m *machine) deferCopiedRetentionStart(expressCopy *ExpressCopy) {
	key := ids.EnvelopeKey(expressCopy.EnvelopeKey)
	if !expressCopy.DefersRetentionStart || !m.isVersionActive(clusterversion.CorrectedRules) || m.histories.getCompactHistory(key).isPurged {
		return
	}
	row := m.readCustodyRow(key)
	previous := row.Policy
	row.Policy = custody.Join(previous, &custody.Policy{RetentionStartUnixMicro: custody.UnknownRetentionStart})
	m.indexRetentionStart(key, previous, row.Policy)
	m.writeCustodyRow(key, row)
}

func (m *machine) startRetention(keys [][]byte) {
	for _, key := range keys {
		if subject := ids.EnvelopeKey(key); hasUnknownStart(m.readCustodyRow(subject).Policy) {
			m.appendCustodyChange(subject, &custody.Policy{RetentionStartUnixMicro: m.commandTimeUnixMicro})
		}
	}
}

// retentionStarter requests no Flush, because the expiry scan causes one every expiryHorizon, and a late start only retains for longer.
type retentionStarter struct {
	isProposed   bool
	nextScanTime time.Time
}

// proposeStarts waits for an attached peer, because an unconfirmed change blocks the reads of an envelope's holds.
func (s *retentionStarter) proposeStarts(l *leader) {
	m := l.machine
	if s.isProposed || l.now.Before(s.nextScanTime) || l.protocol.IsDetached || l.peer.isAbsent || !m.isVersionActive(clusterversion.CorrectedRules) {
		return
	}
	s.nextScanTime = l.now.Add(retentionStartScanInterval)
	var keys [][]byte
	m.storage.Scan([]byte{prefixCustody, custodyWithUnknownStart}, []byte{prefixCustody, custodyWithUnknownStart + 1}, func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key[2:]))
		return len(keys) < retentionStartBatchLength
	})
	if len(keys) == 0 {
		return
	}
	if now, isCertain := l.evaluator.readStepTime(); isCertain && !m.options.Clocks.isTimeDisputed() {
		s.isProposed = true
		l.proposer.proposeCommand(&Command{TimeUnixMicro: now, RetentionStartKeys: keys}, func(*outcome) { *s = retentionStarter{} })
	}
}
