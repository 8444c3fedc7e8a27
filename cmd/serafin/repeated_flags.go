package main

import (
	"errors"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const repeatableAnnotation = "repeatable"

// addRepeatableFlag adds a flag that calls addValue for each of its occurrences.
func addRepeatableFlag(command *cobra.Command, name, usage string, addValue func(string) error) {
	command.Flags().Func(name, usage, addValue)
	cobra.CheckErr(command.Flags().SetAnnotation(name, repeatableAnnotation, nil))
}

// singleValue refuses a second, different value, which pflag would let replace the first.
type singleValue struct {
	pflag.Value
	firstText *string
}

func (v *singleValue) Set(text string) error {
	if v.firstText != nil && *v.firstText != text {
		return errors.New("the flag is repeated, but takes only one value")
	}
	v.firstText = &text
	return v.Value.Set(text)
}

// refuseRepeatedFlags applies singleValue to the flags of command and its subcommands that do not collect values.
func refuseRepeatedFlags(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		_, isSlice := flag.Value.(pflag.SliceValue)
		if _, isRepeatable := flag.Annotations[repeatableAnnotation]; isSlice || isRepeatable {
			return
		}
		if flag.Value = (&singleValue{Value: flag.Value}); flag.DefValue == "0s" {
			flag.DefValue = "0" // The help omits this default for any type, and "0s" only for pflag's own.
		}
	})
	for _, subcommand := range command.Commands() {
		refuseRepeatedFlags(subcommand)
	}
}
