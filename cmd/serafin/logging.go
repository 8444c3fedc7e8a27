package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/base/logqueue"
)

// The variables supply the defaults of the flags, and reach the processes that `serafin dev` starts.
const (
	logFormatVariable = "SERAFIN_LOG_FORMAT"
	logLevelVariable  = "SERAFIN_LOG_LEVEL"
)

// addLogFlags adds the flags that configure the default logger before command runs.
func addLogFlags(command *cobra.Command) {
	format := command.Flags().String("log-format", cmp.Or(os.Getenv(logFormatVariable), "text"), "text or json; also $"+logFormatVariable)
	levelName := command.Flags().String("log-level", cmp.Or(os.Getenv(logLevelVariable), "info"), "debug, info, warn or error; also $"+logLevelVariable)
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		var level slog.Level
		if level.UnmarshalText([]byte(*levelName)) != nil {
			return fmt.Errorf("--log-level is %q, expected debug, info, warn or error", *levelName)
		}
		// A server outlives its terminal and the reader of its log, and never waits for them.
		signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
		command.SetErr(logqueue.GetStderr())
		switch options := (&slog.HandlerOptions{Level: level}); *format {
		case "text":
			slog.SetDefault(slog.New(slog.NewTextHandler(command.ErrOrStderr(), options)))
		case "json":
			slog.SetDefault(slog.New(slog.NewJSONHandler(command.ErrOrStderr(), options)))
		default:
			return fmt.Errorf("--log-format is %q, expected text or json", *format)
		}
		return nil
	}
}
