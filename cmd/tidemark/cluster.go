package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/localcluster"
)

func clusterCommand() *cobra.Command {
	var cfg localcluster.Config
	var bucket string
	cmd := &cobra.Command{
		Use:   "cluster [flags] [-- flags for each node]",
		Short: "Run a cluster on this machine, each node a process",
		Long: `Run a cluster on this machine, each node a process of its own, until interrupted.

Once all nodes are ready, cluster.json in the data folder lists each one's id,
addresses, process id and command. A node that dies is not restarted; its command does that.`,
		Example: "  tidemark cluster --nodes 6 --alertmanager http://127.0.0.1:9093",
		PreRunE: readEnvironment,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 && cmd.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected %q; flags for the nodes go after --", args[0])
			}
			self, err := os.Executable()
			if err != nil {
				return err
			}
			cfg.Binary = self
			cfg.UserState = true
			if bucket != "" {
				args = append([]string{"--bucket", bucket}, args...)
			}
			cfg.Args = func(int) []string { return args }
			cfg.Output = cmd.ErrOrStderr()
			cluster, err := localcluster.Start(cmd.Context(), cfg)
			if err != nil {
				return err
			}
			defer cluster.Stop()
			cmd.Printf("%d nodes are ready. Open %s, or see %s\n",
				cfg.Nodes, cluster.Nodes[0].URL, filepath.Join(cfg.Dir, "cluster.json"))
			<-cmd.Context().Done()
			return nil
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.IntVar(&cfg.Nodes, "nodes", 3, "how many nodes")
	f.IntVar(&cfg.Zones, "zones", 0, "how many zones to put the nodes into, in order")
	f.IntVar(&cfg.Intakes, "intakes", 0, "how many of the first nodes take writes; a few dozen at most (default all)")
	f.StringVar(&cfg.Dir, "data", "./data", "the `folder` for all nodes' data and logs")
	f.IntVar(&cfg.Port, "port", 9400, "the first node's HTTP port; the others follow")
	f.IntVar(&cfg.Partitions, "partitions", 512, "partitions of a new cluster")
	f.IntVar(&cfg.Replicas, "replicas", 3, "replicas of each partition")
	f.StringSliceVar(&cfg.Alertmanagers, "alertmanager", nil, "an Alertmanager's `URL`; may be given more than once")
	f.StringVar(&cfg.ExternalURL, "external-url", "", externalURLUsage)
	f.StringVar(&bucket, "bucket", "", bucketUsage)
	return cmd
}
