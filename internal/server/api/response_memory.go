package api

import (
	"slices"

	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/flow/admission"
)

const (
	// escapedMemoryFactor covers JSON, which can be six times its stored size, in a buffer that grows by a quarter.
	escapedMemoryFactor = 8
	// The memory of a decoded step, and of each of its files, parties and metadata entries, apart from their text.
	decodedStepSize    = 512
	decodedElementSize = 128
)

// responseMemory charges a record or a page, which stays in memory for as long as the client takes to read it.
type responseMemory struct {
	call         *call
	chargedBytes int64
	// reservationIndex locates chargedBytes in call.reservations.
	reservationIndex int
}

// raiseCharge takes the total memory of the response. It exempts what fits in the buffer that every call may have.
func (m *responseMemory) raiseCharge(totalBytes int64) error {
	if totalBytes <= max(m.chargedBytes, maxCallBufferSize) {
		return nil
	}
	m.call.account.Class = admission.ClassDownload
	if totalBytes > maxOrdinaryResponseSize {
		m.call.account.Class = admission.ClassBulk
	}
	// The total replaces the earlier charge, because a budget lets only a single reservation take all that is free.
	if reservations := m.call.reservations; len(reservations) > m.reservationIndex && m.chargedBytes > 0 {
		earlier := reservations[m.reservationIndex]
		earlier.budget.ReleaseAmount(earlier.account, earlier.amount)
		m.call.reservations = slices.Delete(reservations, m.reservationIndex, m.reservationIndex+1)
	}
	m.chargedBytes, m.reservationIndex = totalBytes, len(m.call.reservations)
	return m.call.reserveMemory(totalBytes)
}

// computeChunkMemory returns the size of the buffer of streamAppended.
func computeChunkMemory(maxStepSize int) int64 {
	return int64(2*recordChunkSize + escapedMemoryFactor*maxStepSize)
}

// estimateStreamMemory returns what a streamed record takes in addition to its stored size.
func estimateStreamMemory(steps []*envelope.Step) int64 {
	decodedSize, maxStepSize := 0, 0
	for _, step := range steps {
		request := step.Request
		decodedSize += decodedStepSize + decodedElementSize*(len(request.Files)+len(request.Parties)+len(request.Metadata))
		maxStepSize = max(maxStepSize, step.SizeVT())
	}
	return int64(decodedSize) + computeChunkMemory(maxStepSize)
}

// keepBuffer is the flush function of a response that is not streamed.
func keepBuffer(buffer []byte) []byte { return buffer }
