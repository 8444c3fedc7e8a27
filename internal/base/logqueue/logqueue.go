// Package logqueue writes log lines in the background, so that a blocked reader of the log delays no caller.
package logqueue

import (
	"io"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxLineCount = 4096
	flushTimeout = 2 * time.Second
)

// GetStderr returns the Writer of the standard error.
var GetStderr = sync.OnceValue(func() *Writer { return newWriter(os.Stderr) })

// ExitProcess flushes the standard error, and exits with status 1.
func ExitProcess() {
	GetStderr().Flush()
	os.Exit(1)
}

// Writer queues up to maxLineCount lines and drops further ones.
type Writer struct {
	output       io.Writer
	operations   chan func()
	droppedCount atomic.Int64
}

func newWriter(output io.Writer) *Writer {
	w := &Writer{output: output, operations: make(chan func(), maxLineCount)}
	go w.runOperations()
	return w
}

func (w *Writer) runOperations() {
	for operation := range w.operations {
		operation()
		if len(w.operations) == 0 && w.droppedCount.Load() > 0 {
			slog.Error("log lines were dropped while the log's reader was blocked", "line_count", w.droppedCount.Swap(0))
		}
	}
}

// Write neither blocks nor fails.
func (w *Writer) Write(line []byte) (int, error) {
	line = slices.Clone(line)
	select {
	case w.operations <- func() { _, _ = w.output.Write(line) }:
	default:
		w.droppedCount.Add(1)
	}
	return len(line), nil
}

// Flush waits until the queued lines are written, for at most flushTimeout.
func (w *Writer) Flush() {
	timeout, flushed := time.After(flushTimeout), make(chan struct{})
	select {
	case w.operations <- func() { close(flushed) }:
	case <-timeout:
		return
	}
	select {
	case <-flushed:
	case <-timeout:
	}
}
