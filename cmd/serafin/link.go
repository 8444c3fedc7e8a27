package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli"
)

func newLinkCommand() *cobra.Command {
	const defaultLifetime, maxLifetime = 15 * time.Minute, 7 * 24 * time.Hour
	var options client.LinkOptions
	command := &cobra.Command{
		Use: "link ENVELOPE", Short: "Print expiring links with which a browser downloads the files of an envelope",
		Example: "  serafin link ENVELOPE --file 1 --lifetime 24h --inline", Args: requireArguments(1, 1),
	}
	flags := command.Flags()
	numbers := flags.IntSlice("file", nil, "only the files with these `NUMBERS`, as get prints them")
	flags.DurationVar(&options.Lifetime, "lifetime", defaultLifetime, "how long the links are valid; at most 168h, and no longer than the token")
	flags.StringVar(&options.ContentType, "content-type", "", "media type of the files (default: by the extension of each name)")
	isInline := flags.Bool("inline", false, "let the browser display a PDF, an image or a text instead of saving it")
	connection := setSessionRun(command, func(ctx context.Context, session cli.Session, arguments []string) error {
		if options.Lifetime < time.Second || options.Lifetime > maxLifetime {
			return fmt.Errorf("--lifetime is %s; expected 1s to 168h", options.Lifetime)
		}
		if *isInline {
			options.Disposition = client.DispositionInline
		}
		return session.PrintLinks(ctx, arguments[0], *numbers, options)
	})
	command.ValidArgsFunction = newEnvelopeCompleter(connection, "", false)
	return command
}
