package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"
)

const (
	progressBarWidth = 30
	redrawInterval   = 100 * time.Millisecond
	eraseLine        = "\r\x1b[K"
)

// progressBar draws one line on a terminal, and nothing on any other output. It is safe for concurrent use.
type progressBar struct {
	terminal         io.Writer // nil if the output is not a terminal
	unit             string
	mutex            sync.Mutex
	doneCount, total int64
	lastDrawTime     time.Time
}

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd())) && os.Getenv("TERM") != "dumb"
}

func newProgressBar(output io.Writer, total int64, unit string) *progressBar {
	bar := &progressBar{unit: unit, total: total}
	if isTerminal(output) && total > 0 {
		bar.terminal = output
		bar.addProgress(0)
	}
	return bar
}

func (b *progressBar) addProgress(count int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.doneCount += count
	if b.terminal == nil || time.Since(b.lastDrawTime) < redrawInterval && b.doneCount < b.total {
		return
	}
	b.lastDrawTime = time.Now()
	fraction := min(float64(b.doneCount)/float64(b.total), 1)
	filled := strings.Repeat("=", max(0, int(fraction*progressBarWidth)))
	fmt.Fprintf(b.terminal, "%s[%-*s] %3d%%  %d/%d %s", eraseLine, progressBarWidth, filled, int(100*fraction), b.doneCount, b.total, b.unit)
}

// Write counts bytes as progress.
func (b *progressBar) Write(data []byte) (int, error) {
	b.addProgress(int64(len(data)))
	return len(data), nil
}

func (b *progressBar) erase() { _ = b.runWhileErased(func() error { return nil }) }

// runWhileErased keeps the bar off the terminal until writeOutput returns.
func (b *progressBar) runWhileErased(writeOutput func() error) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.terminal != nil {
		fmt.Fprint(b.terminal, eraseLine)
	}
	return writeOutput()
}
