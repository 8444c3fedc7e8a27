package bench

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/timing"
)

// The classes of operation in a report.
const (
	classCreate           = "create"
	classView             = "view"
	classSign             = "sign"
	classHotView          = "hot_view"
	classUploadThenAction = "upload_then_action"
	classRead             = "read"
	classHotRead          = "hot_read"
	classDownload         = "download"
	classUpload           = "upload"
	classFeed             = "feed"
	classList             = "list"
	classBulkRow          = "bulk_row"
)

// classOrder is the order of a report's rows. The actions precede classUpload.
var classOrder = []string{
	classCreate, classView, classSign, classHotView, classUploadThenAction, classBulkRow,
	classUpload, classRead, classHotRead, classDownload, classFeed, classList,
}

func isActionClass(class string) bool {
	return slices.Index(classOrder, class) < slices.Index(classOrder, classUpload)
}

// The error codes that do not come from the server.
const (
	codeNetwork     = "network"
	codeStalled     = "stalled"
	codeWrongAnswer = "wrong_answer"
)

const maxWrongAnswerExamples = 20

// classifyError returns the code under which an error is counted. The generator sends only valid
// requests, so a definite refusal is a wrong answer, as is a failed check.
func classifyError(err error) string {
	if problem, ok := errors.AsType[*client.Problem](err); ok {
		switch {
		case !problem.Retryable && problem.Status < http.StatusInternalServerError:
			return codeWrongAnswer
		case problem.Code == "":
			return fmt.Sprintf("http_%d", problem.Status)
		case problem.Reason != "":
			return string(problem.Code) + ":" + problem.Reason
		default:
			return string(problem.Code)
		}
	}
	if errors.Is(err, client.ErrStalled) {
		return codeStalled
	}
	if _, ok := errors.AsType[*client.NetworkError](err); ok {
		return codeNetwork
	}
	return codeWrongAnswer
}

// outcome is the result of one operation.
type outcome struct {
	// endTime is when the answer arrived, before it was checked.
	endTime      time.Time
	err          error
	isSingleSite bool
	byteCount    int64
	// stages is nil, or has no Total, if the server has not reported them.
	stages *timing.Breakdown
}

type operationKey struct{ class, site string }

// recorder accumulates the operations whose intended start is in the measured window.
type recorder struct {
	startTime time.Time
	// duration is 0 in a closed loop, where the window ends with the last operation.
	duration time.Duration

	mutex  sync.Mutex
	result Result
	index  map[operationKey]*Operation
}

func newRecorder(startTime time.Time, duration time.Duration) *recorder {
	return &recorder{
		startTime: startTime, duration: duration, index: map[operationKey]*Operation{},
		result: Result{FormatVersion: resultFormatVersion, CopyCount: 1, StartTime: startTime.UTC(), Lag: newHistogram(preciseDigits)},
	}
}

func (r *recorder) isMeasured(intendedTime time.Time) bool {
	offset := intendedTime.Sub(r.startTime)
	return offset >= 0 && (r.duration == 0 || offset < r.duration)
}

// recordOperation counts an operation. A wrong answer is kept even outside the window.
func (r *recorder) recordOperation(class, site string, intendedTime time.Time, result outcome) {
	code := ""
	if result.err != nil {
		code = classifyError(result.err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if code == codeWrongAnswer {
		r.result.addWrongAnswers(1, fmt.Sprintf("%s at site %s: %v", class, site, result.err))
	}
	if !r.isMeasured(intendedTime) {
		return
	}
	key, offset := operationKey{class, site}, intendedTime.Sub(r.startTime)
	operation := r.index[key]
	if operation == nil {
		operation = appendOperation(&r.result.Operations, class, site, offset.Seconds())
		r.index[key] = operation
	}
	latency := result.endTime.Sub(intendedTime)
	operation.FirstStartSeconds = min(operation.FirstStartSeconds, offset.Seconds())
	operation.LastEndSeconds = max(operation.LastEndSeconds, (offset + latency).Seconds())
	operation.addOutcome(code, latency, result)
	if code == "" && result.stages != nil && result.stages.Total > 0 {
		r.result.getStages(class).addOperation(latency, result.stages)
	}
	interval := r.result.getInterval(int(offset / r.result.Options.getSeriesInterval()))
	if isActionClass(class) {
		interval.Actions.addOutcome(code, latency, result)
	} else {
		interval.Others.addOutcome(code, latency, result)
	}
}

// recordLag counts the delay from when an operation could start until it did.
func (r *recorder) recordLag(readyTime time.Time) {
	lag := time.Since(readyTime)
	if r.isMeasured(readyTime) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.result.Lag.recordDuration(lag)
	}
}

// recordSkip counts an action that was never sent.
func (r *recorder) recordSkip(intendedTime time.Time) {
	if r.isMeasured(intendedTime) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.result.SkippedActionCount++
	}
}
