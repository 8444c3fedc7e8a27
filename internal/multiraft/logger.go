package multiraft

import (
	"context"
	"fmt"
	"log/slog"
)

// raftLogger adapts slog to raft.Logger. Raft's info level reports every vote, so it maps to debug.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) logFormatted(level slog.Level, format string, arguments []any) {
	if l.logger.Enabled(context.Background(), level) {
		l.logger.Log(context.Background(), level, "raft", "event", fmt.Sprintf(format, arguments...))
	}
}

func (l raftLogger) Debugf(format string, arguments ...any) {
	l.logFormatted(slog.LevelDebug, format, arguments)
}

func (l raftLogger) Infof(format string, arguments ...any) {
	l.logFormatted(slog.LevelDebug, format, arguments)
}

func (l raftLogger) Warningf(format string, arguments ...any) {
	l.logFormatted(slog.LevelWarn, format, arguments)
}

func (l raftLogger) Errorf(format string, arguments ...any) {
	l.logFormatted(slog.LevelError, format, arguments)
}

func (l raftLogger) Panicf(format string, arguments ...any) {
	l.Errorf(format, arguments...)
	panic(fmt.Sprintf(format, arguments...))
}

func (l raftLogger) Fatalf(format string, arguments ...any) { l.Panicf(format, arguments...) }
func (l raftLogger) Debug(arguments ...any)                 { l.Debugf("%s", fmt.Sprint(arguments...)) }
func (l raftLogger) Info(arguments ...any)                  { l.Infof("%s", fmt.Sprint(arguments...)) }
func (l raftLogger) Warning(arguments ...any)               { l.Warningf("%s", fmt.Sprint(arguments...)) }
func (l raftLogger) Error(arguments ...any)                 { l.Errorf("%s", fmt.Sprint(arguments...)) }
func (l raftLogger) Fatal(arguments ...any)                 { l.Panicf("%s", fmt.Sprint(arguments...)) }
func (l raftLogger) Panic(arguments ...any)                 { l.Panicf("%s", fmt.Sprint(arguments...)) }
