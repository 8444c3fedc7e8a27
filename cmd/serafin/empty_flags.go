package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// refuseEmptyFlags keeps an unset shell variable from removing a filter or a check, or from selecting a default.
// Flags of other types than strings and slices parse their values, and so refuse an empty one themselves.
func refuseEmptyFlags(command *cobra.Command, _ []string) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		isEmpty := flag.Value.Type() == "string" && flag.Value.String() == ""
		if values, isSlice := flag.Value.(pflag.SliceValue); isSlice {
			isEmpty = len(values.GetSlice()) == 0 || slices.Contains(values.GetSlice(), "")
		}
		if isEmpty {
			err = errors.Join(err, fmt.Errorf("--%s is empty; pass a value, or omit the flag", flag.Name))
		}
	})
	return err
}
