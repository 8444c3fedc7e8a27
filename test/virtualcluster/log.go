package virtualcluster

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/pprof"
	"sync"
	"time"

	"serafin.example/store/internal/dev/history/injector"
)

const logLevelVariable = "SERAFIN_LOG_LEVEL"

// labelPattern matches the first line of a stack trace under GODEBUG=tracebacklabels=1.
var labelPattern = regexp.MustCompile(`"process": "([^"]+)"`)

// setGoroutineLabel marks the log lines and stack traces of this goroutine and of those that it starts.
// The functions of time.AfterFunc have no label.
func setGoroutineLabel(label string) {
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("process", label)))
}

// clusterLog writes the lines of all processes to one file, each with its virtual time and its goroutine's label.
type clusterLog struct {
	file    *os.File
	onPanic func(line string)

	mutex     sync.Mutex
	startTime time.Time
	runCounts map[string]int
	// removedLabels holds the runs that have ended. Their lines are dropped.
	removedLabels map[string]bool
}

// installLog replaces the default logger.
func installLog(path string, onPanic func(line string)) (*clusterLog, error) {
	var level slog.Level
	if name := os.Getenv(logLevelVariable); name != "" {
		if err := level.UnmarshalText([]byte(name)); err != nil {
			return nil, fmt.Errorf("parse %s: %w", logLevelVariable, err)
		}
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	l := &clusterLog{file: file, onPanic: onPanic, startTime: time.Now(), runCounts: map[string]int{}, removedLabels: map[string]bool{}}
	slog.SetDefault(slog.New(slog.NewTextHandler(l, &slog.HandlerOptions{Level: level, ReplaceAttr: omitTime})))
	return l, nil
}

func omitTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return attribute
}

// addLabel returns a label such as "a1#2" for the second run of a1.
func (l *clusterLog) addLabel(name string) string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runCounts[name]++
	return fmt.Sprint(name, "#", l.runCounts[name])
}

func (l *clusterLog) removeLabel(label string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.removedLabels[label] = true
}

func (l *clusterLog) resetTime() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startTime = time.Now()
}

func (l *clusterLog) Write(line []byte) (int, error) {
	label, header := "-", make([]byte, 128)
	if match := labelPattern.FindSubmatch(header[:runtime.Stack(header, false)]); match != nil {
		label = string(match[1])
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.removedLabels[label] {
		return len(line), nil
	}
	text := fmt.Sprintf("%8.3f %-9s %s", time.Since(l.startTime).Seconds(), label, line)
	if injector.IsPanicReport(line) {
		l.onPanic(text)
	}
	_, err := l.file.WriteString(text)
	return len(line), err
}
