package faults

import (
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/history"
	"serafin.example/store/internal/history/workload"
	"serafin.example/store/test/testcluster"
)

const (
	smallFileSize = 4 << 10
	// largeFileSize is stored and sent in several chunks.
	largeFileSize = 3 << 20
	// refusalDuration is twice the time within which a handoff would happen.
	refusalDuration = 3 * time.Second
	backlogWriters  = 16
	// answerLimit is the API's 4 s without progress, plus the time to send largeFileSize bytes to the node.
	answerLimit = 4500 * time.Millisecond
)

// attemptFunc makes one recorded request.
type attemptFunc func(history.Target) *history.Operation

func (s *scenario) newWrite(envelopeID string, request *history.Request) attemptFunc {
	return func(target history.Target) *history.Operation {
		return s.recorder.SendWrite(s.t.Context(), target, envelopeID, request)
	}
}

// newCreate has two signers and carries its document.
func (s *scenario) newCreate(document history.File) attemptFunc {
	request := s.recorder.NewRequest(client.StepCreate)
	request.Parties, request.Files, request.IsMultipart = workload.NewParties(2), []history.File{document}, true
	return s.newWrite("", request)
}

// newAction is an action of the first party that carries files.
func (s *scenario) newAction(envelopeID string, stepType client.StepType, files ...history.File) attemptFunc {
	request := s.recorder.NewRequest(stepType)
	request.Files, request.IsMultipart = files, len(files) > 0
	if stepType != client.StepVoid {
		request.PartyID = "p1"
	}
	return s.newWrite(envelopeID, request)
}

func (s *scenario) newRead(envelopeID string) attemptFunc {
	return func(target history.Target) *history.Operation {
		return s.recorder.ReadEnvelope(s.t.Context(), target, envelopeID, 0)
	}
}

func (s *scenario) newPurge(envelopeID string) attemptFunc {
	return func(target history.Target) *history.Operation {
		return s.recorder.PurgeEnvelope(s.t.Context(), target, envelopeID)
	}
}

func (s *scenario) newUpload(file history.File) attemptFunc {
	return func(target history.Target) *history.Operation {
		return s.recorder.UploadFile(s.t.Context(), target, file)
	}
}

func (s *scenario) newDownload(file history.File) attemptFunc {
	return func(target history.Target) *history.Operation {
		return s.recorder.DownloadFile(s.t.Context(), target, file.Hash, 0)
	}
}

// sendOnce may be called from any goroutine.
func (s *scenario) sendOnce(siteOrNode string, attempt attemptFunc) *history.Operation {
	return attempt(s.recorder.PickTarget(testcluster.Tenant, siteOrNode))
}

// waitForAnswer repeats attempt until its answer is final.
func (s *scenario) waitForAnswer(siteOrNode string, attempt attemptFunc) (operation *history.Operation) {
	s.t.Helper()
	s.WaitUntil(siteOrNode+" gives a final answer", func() error {
		if operation = s.sendOnce(siteOrNode, attempt); operation.IsRetryable() {
			return errors.New(operation.String())
		}
		return nil
	})
	return operation
}

func (s *scenario) waitForSuccess(siteOrNode string, attempt attemptFunc) *history.Operation {
	s.t.Helper()
	operation := s.waitForAnswer(siteOrNode, attempt)
	require.True(s.t, operation.IsSuccess(), "%s", operation)
	return operation
}

// createEnvelope returns the id of a new envelope whose origin is site. Each attempt has a new key,
// because a create that was in flight when an outage began may have to wait for its end.
func (s *scenario) createEnvelope(site string) string {
	s.t.Helper()
	return s.waitForSuccess(site, func(target history.Target) *history.Operation {
		return s.newCreate(history.NewFile(smallFileSize))(target)
	}).EnvelopeID
}

func (s *scenario) viewEnvelope(site, envelopeID string) *history.Operation {
	s.t.Helper()
	return s.waitForSuccess(site, s.newAction(envelopeID, client.StepView))
}

// requireRefusals repeats each of attempts for refusalDuration, and requires that none gets a final answer.
func (s *scenario) requireRefusals(site string, attempts ...attemptFunc) {
	s.t.Helper()
	const retryDelay = 100 * time.Millisecond
	lastOperations := make([]*history.Operation, len(attempts))
	var senders sync.WaitGroup
	for index, attempt := range attempts {
		senders.Go(func() {
			for start := time.Now(); time.Since(start) < refusalDuration; time.Sleep(retryDelay) {
				if lastOperations[index] = s.sendOnce(site, attempt); !lastOperations[index].IsRetryable() {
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

// requireTimeout requires 503 for an attempt that can make no progress. The no_hang check skips requests over 1 MiB.
func (s *scenario) requireTimeout(site string, attempt attemptFunc) {
	s.t.Helper()
	var operation *history.Operation
	s.WaitUntil(site+" answers", func() error {
		if operation = s.sendOnce(site, attempt); operation.Status == 0 {
			return errors.New(operation.String())
		}
		return nil
	})
	require.Equal(s.t, http.StatusServiceUnavailable, operation.Status, "%s", operation)
	s.reportTiming("answer without progress", operation.End-operation.Start, answerLimit)
}

// requireUnavailable requires that site neither reads nor changes the open envelopes.
func (s *scenario) requireUnavailable(site string, envelopeIDs ...string) {
	s.t.Helper()
	var attempts []attemptFunc
	for _, id := range envelopeIDs {
		attempts = append(attempts, s.newRead(id), s.newAction(id, client.StepView))
	}
	s.requireRefusals(site, attempts...)
}

// sendConcurrently makes count requests at site, and retries each until it succeeds.
func (s *scenario) sendConcurrently(site string, count int, newAttempt func() attemptFunc) {
	s.t.Helper()
	attempts, operations := make([]attemptFunc, count), make([]*history.Operation, count)
	var writers sync.WaitGroup
	for first := range backlogWriters {
		writers.Go(func() {
			for index := first; index < count; index += backlogWriters {
				attempts[index] = newAttempt()
				operations[index] = s.sendOnce(site, attempts[index])
			}
		})
	}
	writers.Wait()
	for index, operation := range operations {
		if !operation.IsSuccess() {
			s.waitForSuccess(site, attempts[index])
		}
	}
}

// createBacklog creates count envelopes at site, each with a new document of fileSize bytes.
func (s *scenario) createBacklog(site string, count, fileSize int) {
	s.t.Helper()
	s.sendConcurrently(site, count, func() attemptFunc { return s.newCreate(history.NewFile(fileSize)) })
}
