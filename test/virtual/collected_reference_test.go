package virtual

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
)

// Each signature at site b names its own unreferenced file, which the home has already deleted. It arrives at another moment around
// the cleanup round in which site b deletes the file too.
func TestForwardedSignatureThatRacesTheCleanupOfItsFileReportsNoLoss(t *testing.T) {
	const signatureCount, signatureInterval, pinCount, pinInterval = 50, 40 * time.Millisecond, 750, 2 * time.Millisecond
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		newSignature := func(envelopeID string, files ...history.File) scenario.AttemptFunc {
			request := s.Recorder.NewRequest(client.StepSign)
			request.PartyID, request.Files = "p1", files
			return s.NewWrite(envelopeID, request)
		}
		voidedID := s.CreateEnvelope("b")
		s.WaitForSuccess("b", s.NewAction(voidedID, client.StepVoid))
		files, signatures := make([]history.File, signatureCount), make([]scenario.AttemptFunc, signatureCount)
		for index := range files {
			files[index] = history.NewFile(scenario.SmallFileSize)
			signatures[index] = newSignature(s.CreateEnvelope("a"), files[index])
		}
		s.SendConcurrently("a", len(files), func(index int) scenario.AttemptFunc { return s.NewUpload(files[index]) })

		// These rejected signatures pin the files at site b, which therefore postpones their deletion by one grace period.
		var requests sync.WaitGroup
		time.Sleep(s.Recorder.GetHistory().FileGracePeriod - 200*time.Millisecond)
		for range pinCount {
			requests.Go(func() { s.SendOnce("b1", newSignature(voidedID, files...)) })
			time.Sleep(pinInterval)
		}
		time.Sleep(1500 * time.Millisecond)

		answers := make([]*history.Operation, len(signatures))
		for index, signature := range signatures {
			requests.Go(func() { answers[index] = s.SendOnce("b1", signature) })
			time.Sleep(signatureInterval)
		}
		requests.Wait()
		refusals := slices.DeleteFunc(answers, (*history.Operation).IsSuccess)
		require.NotEmpty(t, refusals, "no signature has followed the cleanup")
		for _, refusal := range refusals {
			require.Equal(t, client.CodeFileNotFound, refusal.Code, "%s", refusal)
		}
	}, useOneShard)
}
