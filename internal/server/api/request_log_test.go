package api

import (
	"context"
	"errors"
	"log"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/problem"
)

// captureLog redirects the default logger until the test ends, so the test must not be parallel.
func captureLog(t *testing.T) (readLog func() string) {
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	previousLogger, previousOutput := slog.Default(), log.Writer()
	t.Cleanup(func() {
		slog.SetDefault(previousLogger)
		log.SetOutput(previousOutput)
		require.NoError(t, file.Close())
	})
	slog.SetDefault(slog.New(slog.NewTextHandler(file, nil)))
	return func() string {
		content, err := os.ReadFile(file.Name())
		require.NoError(t, err)
		return string(content)
	}
}

func TestLogOfFailedRequestHasBothIDsAsText(t *testing.T) {
	const clientRequestID = "7\" level=ERROR\tmsg=forged\\n\u0085\u2028\xff"
	for message, storeError := range map[string]error{
		"request failed":             errors.New("private cause"),
		"refusing requests with 429": problem.Errorf(problem.Overloaded, "the queue is full"),
	} {
		t.Run(message, func(t *testing.T) {
			readLog, f := captureLog(t), newFixture(t)
			f.store.intercept = func(context.Context) error { return storeError }
			response := f.startServer().sendRequest("POST", "/v1/envelopes", createJSON, headers{requestIDHeaderName: clientRequestID})
			output := readLog()
			require.Equal(t, 1, strings.Count(output, "\n"), output)
			require.Contains(t, output, "msg="+strconv.Quote(message)+" request_id="+response.header.Get(requestIDHeaderName)+" ")
			require.Contains(t, output, " client_request_id="+strconv.Quote(clientRequestID)+"\n")
		})
	}
}

func TestLogOfPanicHasClientRequestID(t *testing.T) {
	readLog, f := captureLog(t), newFixture(t)
	f.store.intercept = func(context.Context) error { panic("store defect") }
	connection := f.startServer().openConnection()
	connection.sendHeader("POST", "/v1/envelopes", len(createJSON), requestIDHeaderName+": order-7")
	connection.sendText(createJSON)
	connection.requireClosed()
	require.Regexp(t, `msg="request failed" request_id=[0-9a-f]{16} .* client_request_id=order-7\n`, readLog())
}
