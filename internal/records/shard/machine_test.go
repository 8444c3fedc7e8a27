package shard

import (
	"testing"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

func newKeyedMachine(t testing.TB, current jose.JSONWebKey, others ...jose.JSONWebKey) *pebbleMachine {
	sealer, err := envelope.NewSealer(current, others...)
	require.NoError(t, err)
	return newPebbleMachine(t, sealer)
}

func (p *pebbleMachine) getLastStep(key []byte) *envelope.Step {
	return mustDecode[StoredStep](readHistory(p, ids.EnvelopeKey(key)).getLastStep().encoded).Step
}

func TestReplicasSealWithTheKeyThatTheCommandNames(t *testing.T) {
	oldKey, newKey := newSealKey("old"), newSealKey("new")
	command := &Command{TimeUnixMicro: 1, SealKeyId: newKey.KeyID}
	for stepIndex := range lifecycleLength {
		command.Appends = append(command.Appends, newLifecycleAppend(0, stepIndex))
	}
	for _, replica := range []*pebbleMachine{newKeyedMachine(t, oldKey, oldKey, newKey), newKeyedMachine(t, newKey)} {
		replica.applyCommand(command)
		signature, err := jose.ParseSignedCompact(replica.getLastStep(command.Appends[0].EnvelopeKey).Seal, []jose.SignatureAlgorithm{jose.EdDSA})
		require.NoError(t, err)
		require.Equal(t, newKey.KeyID, signature.Signatures[0].Header.KeyID)
		_, err = signature.Verify(newKey.Public())
		require.NoError(t, err)
	}
	lacking := newKeyedMachine(t, oldKey)
	require.Panics(t, func() { lacking.applyCommand(command) })
}

func TestLeadersSealIsUsedOnlyForItsOwnStep(t *testing.T) {
	var sealedHash []byte
	sealEnvelope := func(timeUnixMicro int64) *envelope.Step {
		p, command := newKeyedMachine(t, newSealKey("key")), &Command{TimeUnixMicro: timeUnixMicro}
		for stepIndex := range lifecycleLength {
			command.Appends = append(command.Appends, newLifecycleAppend(0, stepIndex))
		}
		last := command.Appends[lifecycleLength-1]
		last.Seal, last.SealedHash = "of the leader", sealedHash
		p.applyCommand(command)
		return p.getLastStep(last.EnvelopeKey)
	}
	sealedHash = sealEnvelope(1).Hash
	require.Equal(t, "of the leader", sealEnvelope(1).Seal)
	_, err := jose.ParseSignedCompact(sealEnvelope(2).Seal, []jose.SignatureAlgorithm{jose.EdDSA})
	require.NoError(t, err)
}

func TestActionAtExpiryTimeExpiresTheEnvelope(t *testing.T) {
	const expiryTime = 1000
	p, create := newKeyedMachine(t, newSealKey("key")), newLifecycleAppend(0, 0)
	create.Request.ExpiresAtUnixMicro = expiryTime
	p.applyCommand(&Command{TimeUnixMicro: expiryTime - 1, Appends: []*Append{create, newLifecycleAppend(0, 2)}})
	require.Equal(t, envelope.StepType_STEP_TYPE_SIGN, p.getLastStep(create.EnvelopeKey).Request.Type)

	p.applyCommand(&Command{TimeUnixMicro: expiryTime, Appends: []*Append{newLifecycleAppend(0, 4), newLifecycleAppend(0, 4)}})
	last := p.getLastStep(create.EnvelopeKey)
	require.Equal(t, envelope.Status_STATUS_EXPIRED, last.Status)
	require.EqualValues(t, 3, last.Version)
	start, end := getPrefixRange(prefixExpiry)
	p.Scan(start, end, func(key, _ []byte) bool {
		t.Errorf("expiry row %x remains", key)
		return true
	})
}

type rangeCountingBatch struct {
	*pebbleMachine
	rangeCount int
}

func (b *rangeCountingBatch) DeleteRange(start, end []byte) {
	b.rangeCount++
	b.pebbleMachine.DeleteRange(start, end)
}

func TestOnlyLargeConfirmationWritesRangeTombstone(t *testing.T) {
	sealer, err := envelope.NewSealer(newSealKey("test"))
	require.NoError(t, err)
	p := newPebbleMachine(t, sealer)
	for expectedRangeCount, entryCount := range []uint64{3, maxPointDeleteCount + 1} {
		p.batch = p.db.NewBatch()
		firstPosition := p.machine.header.Protocol.ConfirmedPosition + 1
		endPosition := firstPosition + entryCount
		for position := firstPosition; position <= endPosition; position++ {
			p.Set(makeLogKey(position), []byte{1})
		}
		batch := &rangeCountingBatch{pebbleMachine: p}
		p.machine.batch = batch
		p.machine.applyConfirmation(endPosition - 1)
		require.NoError(t, p.batch.Commit(nil))
		require.Equal(t, expectedRangeCount, batch.rangeCount)
		require.Nil(t, p.Get(makeLogKey(firstPosition)))
		require.Nil(t, p.Get(makeLogKey(endPosition-1)))
		require.NotNil(t, p.Get(makeLogKey(endPosition)))
	}
}
