// Tidemark is a distributed, Prometheus-compatible time-series database that
// knows when its data is complete. This one program is both the server and its
// everyday clients.
package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harborlight/tidemark/internal/cli"
	"github.com/harborlight/tidemark/internal/notify/pager/receiver"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/server/datadir"
)

func main() {
	query.ServeSandbox()
	receiver.ServeSandbox()
	os.Exit(cli.Run(rootCommand()))
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "tidemark",
		Short: "A time-series database that never pages anyone for data that is only late",
		Long: `A time-series database that never pages anyone for data that is only late.

Exit codes: 1 for a failure, 2 for a mistake in the command line, and 3 when
the command worked and found something that needs attention.`,
	}
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	group("Run it:", serveCommand(), cli.InitCommand(), clusterCommand(), recoverCommand())
	group("Use it:", cli.Commands(datadir.PrereleaseTokens)...)
	return root
}

func misuse(err error) error { return &cli.Exit{Code: cli.Misuse, Err: err} }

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
