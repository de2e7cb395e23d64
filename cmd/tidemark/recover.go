package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/server"
)

func recoverCommand() *cobra.Command {
	var data string
	var ids []string
	var numbers []uint
	var accept, asJSON bool
	cmd := &cobra.Command{
		Use:   "recover --data FOLDER [--lost ID,ID] [--reset PARTITION,PARTITION]",
		Short: "Go on without nodes that took a majority with them",
		Long: `Revive the partitions that have lost their majority for good, from the replica that is left.

Stop every surviving node, run this on each with the same --lost, and start them
again. It only says what is at stake until --accept-loss is given. The lost nodes
must never be started with their disks again. Without --lost it lists the nodes
that empty ones have replaced, whose ids tidemark node list no longer shows.

A partition that has no replica left, or whose only replica is damaged, can start
again empty. Give --reset for it on one node only.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if accept && len(ids)+len(numbers) == 0 {
				return misuse(errors.New("--lost must give the ids of the lost nodes, which tidemark node list shows, or --reset some partitions"))
			}
			lost := make([]rpc.NodeID, len(ids))
			for i, id := range ids {
				lost[i], err = rpc.ParseID(id)
				if err != nil {
					return misuse(err)
				}
			}
			reset := make([]model.Partition, len(numbers))
			for i, n := range numbers {
				reset[i] = model.Partition(n)
				if uint(reset[i]) != n {
					return misuse(fmt.Errorf("--reset: there is no partition %d", n))
				}
			}
			r, err := server.Recover(data, lost, reset, !accept)
			switch {
			case err != nil:
				return err
			case asJSON:
				return json.NewEncoder(cmd.OutOrStdout()).Encode(r)
			}
			printRecovery(cmd.OutOrStdout(), r, accept)
			return nil
		},
	}
	f := cmd.Flags()
	f.StringVar(&data, "data", "./data", "the `folder` of a surviving node, which must be stopped")
	f.StringSliceVar(&ids, "lost", nil, "the `ids` of the nodes that are gone for good")
	f.UintSliceVar(&numbers, "reset", nil, "the `partitions` to start again empty, on this node")
	f.BoolVar(&accept, "accept-loss", false, "do it")
	f.BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func printRecovery(out io.Writer, r server.Recovery, done bool) {
	fmt.Fprintf(out, "%d partitions on this node have no majority: %v\n", len(r.Partitions), r.Partitions)
	if len(r.Partitions) > 0 {
		fmt.Fprintln(out,
			"What may be gone: the points and alert state that they acknowledged without this node. That is the last")
		fmt.Fprintln(out, "moments before the loss if this node was healthy then, and everything since it failed if it was not.")
	}
	if r.Catalog {
		fmt.Fprintln(out, "The catalog has no majority either, so the latest changes to tenants, rules and tokens may be gone.")
	}
	if len(r.Reset) > 0 {
		fmt.Fprintf(out, "%d partitions start again empty, and all their points and alert state are gone: %v\n",
			len(r.Reset), r.Reset)
	}
	if len(r.Beyond) > 0 {
		fmt.Fprintf(out, "%d partitions have no replica left, and stay down until --reset empties them on one node: %v\n",
			len(r.Beyond), r.Beyond)
	}
	fmt.Fprintf(out, "Tenants concerned: %v\n", r.Tenants)
	if len(r.Replaced) > 0 {
		fmt.Fprintf(out, "Empty nodes have replaced these, which count as lost only if --lost names them: %v\n", r.Replaced)
	}
	if done {
		fmt.Fprintln(out, "Done. Start the nodes once this has been run on all of them.")
	} else {
		fmt.Fprintln(out, "Nothing has been changed. Add --accept-loss to go on.")
	}
}
