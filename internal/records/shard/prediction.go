package shard

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

// An attached leader ships a step before its followers have compared their digests. So each Append carries a
// prediction: a hash of the state from which the leader built the step, and a hash of that step. A replica that has the
// same inputs and another result stops. Any other outcome than the predicted one is confirmed by a quorum before the
// next shipment. See journal/bugs/divergence-at-a-transfer.md.

// HasDiverged reports whether this replica has ever contradicted a prediction. It must then never serve.
func (r *Replica) HasDiverged() bool { return r.machine.header.HasDiverged }

// predictStep adds the prediction to requested, and the seal if needsSeal is set.
func (m *machine) predictStep(command *Command, requested *Append, needsSeal bool) {
	// A detached leader confirms every result.
	needsPrediction := m.isVersionActive(clusterversion.ExtendedRules) && !m.header.Protocol.IsDetached
	if requested.Request == nil || requested.IsPurge || !needsPrediction && !needsSeal {
		return
	}
	target := m.getStepTarget(requested, &history{})
	step := m.buildStepIfValid(target, requested.Request, command.TimeUnixMicro)
	if step == nil {
		return
	}
	if needsPrediction {
		requested.PredictedInputHash, requested.PredictedStepHash = m.hashStepInputs(target), hashPredictedStep(step)
	}
	if !needsSeal {
		return
	}
	if sealer := m.options.Sealer.SelectKey(command.SealKeyId); sealer != nil {
		sealer.SealStep(target.key.GetID(), step)
		requested.Seal, requested.SealedHash = step.Seal, step.Hash
	}
}

// verifyPrediction returns the unsealed step of requested if it is the predicted one, and otherwise nil.
func (m *machine) verifyPrediction(requested *Append, timeUnixMicro int64) *envelope.Step {
	if requested.PredictedInputHash == 0 {
		return nil
	}
	target := m.getStepTarget(requested, &history{})
	if m.hashStepInputs(target) != requested.PredictedInputHash {
		return nil // For example, another step of the envelope has applied since the proposal.
	}
	step := m.buildStepIfValid(target, requested.Request, timeUnixMicro)
	if step == nil || hashPredictedStep(step) != requested.PredictedStepHash {
		m.header.HasDiverged = true
		return nil
	}
	return step
}

// getStepTarget returns the history that requested would extend. For a create that is empty, which gets the new key.
func (m *machine) getStepTarget(requested *Append, empty *history) *history {
	key := ids.EnvelopeKey(requested.EnvelopeKey)
	if !isCreate(requested.Request) {
		return m.histories.getCompactHistory(key)
	}
	empty.key = m.newEnvelopeKey(key)
	return empty
}

// buildStepIfValid returns nil if the rules of the envelope reject request.
func (m *machine) buildStepIfValid(target *history, request *envelope.Request, timeUnixMicro int64) *envelope.Step {
	if m.checkAction(target, request) != nil || isAfterExpiry(target, request, timeUnixMicro) {
		return nil
	}
	return m.buildUnsealedStep(target, request, timeUnixMicro)
}

// hashStepInputs must cover all replicated state that getStepTarget and buildStepIfValid read. Otherwise a command
// that applies between the proposal of an Append and its apply would stop healthy replicas. The result is not 0.
func (m *machine) hashStepInputs(target *history) uint64 {
	inputs := append(make([]byte, 0, 128), target.getLastHash()...)
	for _, value := range [...]uint64{
		uint64(target.state.GetRequestBytes()), target.state.GetPreconditionHash(), uint64(m.header.ClusterVersion), m.header.IdEpoch, uint64(m.header.IdGeneration),
	} {
		inputs = binary.LittleEndian.AppendUint64(inputs, value)
	}
	return xxh3.Hash(inputs) | 1
}

func hashPredictedStep(step *envelope.Step) uint64 {
	return binary.LittleEndian.Uint64(step.Hash) ^ uint64(step.Status)
}

// isOutcomePredicted reports whether each request of command became its predicted step, and the log gained nothing else.
func isOutcomePredicted(command *Command, result *outcome) bool {
	requestCount := 0
	for _, requested := range command.Appends {
		if requested.Request != nil {
			requestCount++
		}
	}
	return result.predictedStepCount == requestCount && result.predictedStepCount == len(result.records)
}
