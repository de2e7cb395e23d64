// Tidemark-lab holds the instruments that test Tidemark: simulated agents, the
// benchmark, the fault test and a demonstration. It contains none of the server.
// To start nodes, it runs the tidemark program that lies in the same folder.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/cli"
	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/bench"
	"github.com/harborlight/tidemark/lab/demo"
	"github.com/harborlight/tidemark/lab/reads"
	"github.com/harborlight/tidemark/lab/verify"
)

func main() {
	root := &cobra.Command{
		Use:   "tidemark-lab",
		Short: "Simulated agents, the benchmark and the fault test for Tidemark",
	}
	root.AddCommand(demo.Command(), agents.Command(), bench.Command(), reads.Command(), verify.Command())
	os.Exit(cli.Run(root))
}
