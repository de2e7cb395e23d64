// Tidemark is a distributed, Prometheus-compatible time-series database that
// knows when its data is complete. This one program is the server, its everyday
// clients, and the instruments that test it.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harborlight/tidemark/internal/cli"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/bench"
	"github.com/harborlight/tidemark/lab/demo"
	"github.com/harborlight/tidemark/lab/verify"
)

func main() {
	query.ServeSandbox()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stop)
	if err := rootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "tidemark:", err)
		if exit, ok := errors.AsType[*cli.Exit](err); ok {
			os.Exit(exit.Code)
		}
		os.Exit(cli.Failed)
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "tidemark",
		Short: "A time-series database that never pages anyone for data that is only late",
		Long: `A time-series database that never pages anyone for data that is only late.

Exit codes: 1 for a failure, 2 for a mistake in the command line, and 3 when
the command worked and found something that needs attention.`,
		Version:       release(),
		SilenceUsage:  true,
		SilenceErrors: true,
		Args:          cobra.ArbitraryArgs,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return cmd.Help()
			}
			cmd.SuggestionsMinimumDistance = 2
			return misuse(fmt.Errorf("there is no command %q; try: tidemark %s",
				args[0], append(cmd.SuggestionsFor(args[0]), "--help")[0]))
		},
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return misuse(fmt.Errorf("%w; %s --help lists the flags", err, cmd.CommandPath()))
	})
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	group("Run it:", serveCommand(), clusterCommand(), demo.Command(), recoverCommand())
	group("Use it:", cli.Commands()...)
	group("Test it:", agents.Command(), bench.Command(), verify.Command())
	return root
}

func misuse(err error) error { return &cli.Exit{Code: cli.Misuse, Err: err} }

// release is the module's version, or the commit that it was built from.
func release() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "(devel)" && info.Main.Version != "" {
		return info.Main.Version
	}
	return "devel"
}

// readEnvironment sets each flag that was not given from its TIDEMARK_* variable.
func readEnvironment(cmd *cobra.Command, _ []string) error {
	var errs []error
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		name := "TIDEMARK_" + strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))
		if value, ok := os.LookupEnv(name); ok && !f.Changed {
			if err := cmd.Flags().Set(f.Name, value); err != nil {
				errs = append(errs, misuse(fmt.Errorf("%s: %w", name, err)))
			}
		}
	})
	return errors.Join(errs...)
}
