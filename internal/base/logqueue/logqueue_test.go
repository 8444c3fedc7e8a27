package logqueue

import (
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBlockedOutputDropsAndCountsLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		writer := newWriter(output)
		defer slog.SetDefault(slog.Default())
		slog.SetDefault(slog.New(slog.NewTextHandler(writer, nil)))
		slog.Info("first")
		synctest.Wait()
		for range maxLineCount + 7 {
			slog.Info("queued")
		}
		writer.Flush()

		go func() {
			writer.Flush()
			synctest.Wait()
			close(writer.operations)
			output.Close()
		}()
		written, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, maxLineCount, strings.Count(string(written), "queued"))
		require.Contains(t, string(written), "line_count=7\n")
	})
}
