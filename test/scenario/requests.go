package scenario

import (
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/testcluster"
)

const (
	// SmallFileSize is stored in a pack.
	SmallFileSize = 4 << 10
	// LargeFileSize is stored and sent in several chunks.
	LargeFileSize = 3 << 20
	// RefusalDuration is twice the time within which a handoff would happen.
	RefusalDuration = 3 * time.Second
	backlogWriters  = 16
	// answerLimit is the API's 4 s without progress, plus the time to send LargeFileSize bytes to the node.
	answerLimit = 4500 * time.Millisecond
)

// AttemptFunc makes one recorded request.
type AttemptFunc func(history.Target) *history.Operation

// NewWrite is a create, for which envelopeID is empty, or an action.
func (s *Scenario) NewWrite(envelopeID string, request *history.Request) AttemptFunc {
	return func(target history.Target) *history.Operation {
		return s.Recorder.SendWrite(s.t.Context(), target, envelopeID, request)
	}
}

// NewCreate has two signers and carries its document.
func (s *Scenario) NewCreate(document history.File) AttemptFunc {
	request := s.Recorder.NewRequest(client.StepCreate)
	request.Parties, request.Files, request.IsMultipart = workload.NewParties(2), []history.File{document}, true
	return s.NewWrite("", request)
}

// NewAction is an action of the first party that carries files.
func (s *Scenario) NewAction(envelopeID string, stepType client.StepType, files ...history.File) AttemptFunc {
	request := s.Recorder.NewRequest(stepType)
	request.Files, request.IsMultipart = files, len(files) > 0
	if stepType != client.StepVoid {
		request.PartyID = "p1"
	}
	return s.NewWrite(envelopeID, request)
}

// NewRead gets the record of an envelope.
func (s *Scenario) NewRead(envelopeID string) AttemptFunc {
	return func(target history.Target) *history.Operation {
		return s.Recorder.ReadEnvelope(s.t.Context(), target, envelopeID, 0)
	}
}

// NewSessionRead gets the record of an envelope with consistency=session.
func (s *Scenario) NewSessionRead(envelopeID string, minVersion int) AttemptFunc {
	return func(target history.Target) *history.Operation {
		return s.Recorder.ReadSessionEnvelope(s.t.Context(), target, envelopeID, minVersion)
	}
}

// NewPurge purges an envelope.
func (s *Scenario) NewPurge(envelopeID string) AttemptFunc {
	return func(target history.Target) *history.Operation {
		return s.Recorder.PurgeEnvelope(s.t.Context(), target, envelopeID)
	}
}

// NewUpload uploads file.
func (s *Scenario) NewUpload(file history.File) AttemptFunc {
	return func(target history.Target) *history.Operation {
		return s.Recorder.UploadFile(s.t.Context(), target, file)
	}
}

// NewDownload downloads file.
func (s *Scenario) NewDownload(file history.File) AttemptFunc {
	return func(target history.Target) *history.Operation {
		return s.Recorder.DownloadFile(s.t.Context(), target, file.Hash, 0)
	}
}

// SendOnce may be called from any goroutine.
func (s *Scenario) SendOnce(siteOrNode string, attempt AttemptFunc) *history.Operation {
	return attempt(s.Recorder.PickTarget(testcluster.Tenant, siteOrNode))
}

// WaitForAnswer repeats attempt until its answer is final.
func (s *Scenario) WaitForAnswer(siteOrNode string, attempt AttemptFunc) (operation *history.Operation) {
	s.t.Helper()
	s.WaitUntil(siteOrNode+" gives a final answer", func() error {
		if operation = s.SendOnce(siteOrNode, attempt); operation.IsRetryable() {
			return errors.New(operation.String())
		}
		return nil
	})
	return operation
}

// WaitForSuccess is WaitForAnswer for an attempt that must succeed.
func (s *Scenario) WaitForSuccess(siteOrNode string, attempt AttemptFunc) *history.Operation {
	s.t.Helper()
	operation := s.WaitForAnswer(siteOrNode, attempt)
	require.True(s.t, operation.IsSuccess(), "%s", operation)
	return operation
}

// CreateEnvelope returns the id of a new envelope whose origin is site. Each attempt has a new key,
// because a create that was in flight when an outage began may have to wait for its end.
func (s *Scenario) CreateEnvelope(site string) string {
	s.t.Helper()
	return s.WaitForSuccess(site, func(target history.Target) *history.Operation {
		return s.NewCreate(history.NewFile(SmallFileSize))(target)
	}).EnvelopeID
}

// ViewEnvelope adds a view step at site.
func (s *Scenario) ViewEnvelope(site, envelopeID string) *history.Operation {
	s.t.Helper()
	return s.WaitForSuccess(site, s.NewAction(envelopeID, client.StepView))
}

// RequireRefusals repeats each of attempts for RefusalDuration, and requires that none gets a final answer.
func (s *Scenario) RequireRefusals(site string, attempts ...AttemptFunc) {
	s.t.Helper()
	const retryDelay = 100 * time.Millisecond
	lastOperations := make([]*history.Operation, len(attempts))
	var senders sync.WaitGroup
	for index, attempt := range attempts {
		senders.Go(func() {
			for start := time.Now(); time.Since(start) < RefusalDuration; time.Sleep(retryDelay) {
				if lastOperations[index] = s.SendOnce(site, attempt); !lastOperations[index].IsRetryable() {
					return
				}
			}
		})
	}
	senders.Wait()
	for _, operation := range lastOperations {
		// Only an overloaded machine gives no answer at all, which the no_hang check reports.
		require.Contains(s.t, []int{http.StatusServiceUnavailable, 0}, operation.Status, "%s", operation)
	}
}

// RequireTimeout requires 503 for an attempt that can make no progress. The no_hang check skips requests over 1 MiB.
func (s *Scenario) RequireTimeout(site string, attempt AttemptFunc) {
	s.t.Helper()
	var operation *history.Operation
	s.WaitUntil(site+" answers", func() error {
		if operation = s.SendOnce(site, attempt); operation.Status == 0 {
			return errors.New(operation.String())
		}
		return nil
	})
	require.Equal(s.t, http.StatusServiceUnavailable, operation.Status, "%s", operation)
	s.ReportTiming("answer without progress", operation.End-operation.Start, answerLimit)
}

// RequireUnavailable requires that site neither reads nor changes the open envelopes.
func (s *Scenario) RequireUnavailable(site string, envelopeIDs ...string) {
	s.t.Helper()
	var attempts []AttemptFunc
	for _, id := range envelopeIDs {
		attempts = append(attempts, s.NewRead(id), s.NewAction(id, client.StepView))
	}
	s.RequireRefusals(site, attempts...)
}

// SendConcurrently makes count requests at site, and retries each until it succeeds.
func (s *Scenario) SendConcurrently(site string, count int, newAttempt func(index int) AttemptFunc) []*history.Operation {
	s.t.Helper()
	attempts, operations := make([]AttemptFunc, count), make([]*history.Operation, count)
	var writers sync.WaitGroup
	for first := range backlogWriters {
		writers.Go(func() {
			for index := first; index < count; index += backlogWriters {
				attempts[index] = newAttempt(index)
				operations[index] = s.SendOnce(site, attempts[index])
			}
		})
	}
	writers.Wait()
	for index, operation := range operations {
		if !operation.IsSuccess() {
			operations[index] = s.WaitForSuccess(site, attempts[index])
		}
	}
	return operations
}

// CreateBacklog creates count envelopes at site, each with a new document of fileSize bytes.
func (s *Scenario) CreateBacklog(site string, count, fileSize int) {
	s.t.Helper()
	s.SendConcurrently(site, count, func(int) AttemptFunc { return s.NewCreate(history.NewFile(fileSize)) })
}
