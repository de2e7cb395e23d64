package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/cluster/recovery"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/server/survivor"
)

const recoverHelp = `Revive the partitions that have lost their majority for good, each from the newest replica that is left.

Stop every surviving node. If there are several, run this on each with --report,
and copy all the files to all of them. Then run it on each with the same --lost,
--reset, --reports and --repeat-deletions, and start them again. It only says what
is at stake until --accept-loss is given. The lost nodes must never be started
with their disks again. Without --lost it lists the nodes that empty ones have
replaced, whose ids tidemark node list no longer shows.

A partition that has no replica left, or none that works, can start again empty
with --reset. If no survivor has a replica of it, that needs no reports, and must
then be given on one node only.`

type recoverFlags struct {
	data, report   string
	lost, reports  []string
	reset          []uint
	accept, asJSON bool
	withoutBucket  bool
	repeat         []string
}

func recoverCommand() *cobra.Command {
	var o recoverFlags
	cmd := &cobra.Command{
		Use:   "recover --data FOLDER [--report FILE] [--reports FILE,FILE] [--lost ID,ID] [--reset PARTITION,PARTITION]",
		Short: "Go on without nodes that took a majority with them",
		Long:  recoverHelp,
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return o.run(cmd.OutOrStdout()) },
	}
	f := cmd.Flags()
	f.StringVar(&o.data, "data", "./data", "the `folder` of a surviving node, which must be stopped")
	f.StringVar(&o.report, "report", "", "only describe the folder, in this `file`")
	f.StringSliceVar(&o.reports, "reports", nil, "the `files` that --report has written on all survivors")
	f.StringSliceVar(&o.lost, "lost", nil, "the `ids` of the nodes that are gone for good")
	f.UintSliceVar(&o.reset, "reset", nil, "the `partitions` to start again empty")
	f.BoolVar(&o.accept, "accept-loss", false, "do it")
	f.BoolVar(&o.withoutBucket, "without-bucket", false,
		"do not ask the node's bucket for the sealed samples and deletions that it has missed")
	f.StringSliceVar(&o.repeat, "repeat-deletions", nil, "which of the deletions that only the bucket knows of to repeat: all, none, or their `ids`")
	f.BoolVar(&o.asJSON, "json", false, "print JSON")
	return cmd
}

func (o recoverFlags) run(out io.Writer) error {
	if o.report != "" {
		return o.writeReport(out)
	}
	request, err := o.request()
	if err != nil {
		return err
	}
	r, err := survivor.Recover(o.data, request)
	switch {
	case err != nil:
		return err
	case o.asJSON:
		return json.NewEncoder(out).Encode(r)
	}
	printRecovery(out, r, o.accept)
	return nil
}

func (o recoverFlags) writeReport(out io.Writer) error {
	if o.accept {
		return misuse(errors.New("--report changes nothing, so it takes no --accept-loss"))
	}
	report, err := survivor.ReportForRecovery(o.data)
	if err != nil {
		return err
	}
	data, err := report.Encode()
	if err != nil {
		return err
	}
	if err := os.WriteFile(o.report, data, 0o644); err != nil {
		return err
	}
	fmt.Fprintf(out, "Node %s has %d replicas. Give %s to --reports on every survivor.\n", report.Node, len(report.Replicas), o.report)
	return nil
}

func (o recoverFlags) request() (survivor.RecoveryRequest, error) {
	q := survivor.RecoveryRequest{Accept: o.accept, At: time.Now(), WithoutBucket: o.withoutBucket, RepeatDeletions: o.repeat}
	if o.accept && len(o.lost)+len(o.reset) == 0 {
		return q, misuse(errors.New("--lost must give the ids of the lost nodes, which tidemark node list shows, or --reset some partitions"))
	}
	for _, text := range o.lost {
		id, err := rpc.ParseID(text)
		if err != nil {
			return q, misuse(err)
		}
		q.Lost = append(q.Lost, id)
	}
	for _, n := range o.reset {
		if uint(model.Partition(n)) != n {
			return q, misuse(fmt.Errorf("--reset: there is no partition %d", n))
		}
		q.Reset = append(q.Reset, model.Partition(n))
	}
	for _, name := range o.reports {
		data, err := os.ReadFile(name)
		if err != nil {
			return q, err
		}
		report, err := recovery.DecodeReport(data)
		if err != nil {
			return q, fmt.Errorf("%s: %w", name, err)
		}
		q.Reports = append(q.Reports, report)
	}
	return q, nil
}

func printRecovery(out io.Writer, r survivor.Recovery, done bool) {
	fmt.Fprintf(out, "%d partitions have no majority.\n", len(r.Partitions))
	for _, id := range slices.Sorted(maps.Keys(r.Kept)) {
		fmt.Fprintf(out, "These go on from node %s: %v\n", id, r.Kept[id])
	}
	if len(r.Partitions) > 0 {
		fmt.Fprintln(out,
			"What may be gone: the points and alert state that they acknowledged without that node. That is the last")
		fmt.Fprintln(out, "moments before the loss if it was healthy then, and everything since it failed if it was not.")
		fmt.Fprintln(out, "Deletions of that time are repeated if another survivor knows of them, or you choose them from the bucket. Make the others again.")
	}
	printBucketDeletions(out, r.BucketDeletions)
	if len(r.Outdated) > 0 {
		fmt.Fprintf(out, "These had already been moved off that node, so all that they have taken since is gone: %v\n", r.Outdated)
	}
	if r.Catalog {
		fmt.Fprintf(out, "The catalog has no majority. It goes on from node %s, and the changes to tenants, rules and tokens that it missed are gone.\n",
			r.CatalogFrom)
		fmt.Fprintln(out, "A tenant's deletion that it missed is made again only if a survivor knows of it, or you choose it from the bucket. The name")
		fmt.Fprintln(out, "then has a tenant with the default settings and no tokens, which has the points that were written since, and keeps them")
		fmt.Fprintln(out, "until you set its retention_days. Otherwise the deleted tenant is back, with its points and tokens, so delete it again.")
		fmt.Fprintln(out, "It may have missed a revocation, so tokens may only write until you have checked their list and run tidemark token confirm.")
		fmt.Fprintln(out, "It may have missed a longer retention. Check each tenant's retention_days and retention_rules, and then set retention_days")
		fmt.Fprintln(out, "of _default, if only to what it is. No expired point leaves the disks until you have.")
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
	if r.Marked {
		fmt.Fprintln(out, "Their answers that reach back to now will be marked incomplete. Their recording rules, the alerts that read those, and deletions will wait.")
		fmt.Fprintln(out, "Restore what you can, and then end that with:")
		fmt.Fprintf(out, "tidemark tenant set _default loss_accepted_until=$(date +%%s)\n")
	}
	if len(r.Replaced) > 0 {
		fmt.Fprintf(out, "Empty nodes have replaced these, which count as lost only if --lost names them: %v\n", r.Replaced)
	}
	switch {
	case done:
		fmt.Fprintln(out, "Done. Start the nodes once this has been run on all of them.")
	case len(r.Unreported) > 0:
		fmt.Fprintf(out, "Nothing has been changed. This is only a guess until --reports also has those of %v.\n", r.Unreported)
	default:
		fmt.Fprintln(out, "Nothing has been changed. Add --accept-loss to go on.")
	}
}

func printBucketDeletions(out io.Writer, deletions []survivor.BucketDeletion) {
	if len(deletions) == 0 {
		return
	}
	fmt.Fprintln(out, "Only the bucket knows of these deletions. If a copy of this cluster has ever run on it, some may be the copy's, and to repeat")
	fmt.Fprintln(out, "those would destroy data. Say which to repeat, alike on each survivor, with --repeat-deletions all, none, or ID,ID.")
	for _, d := range deletions {
		what := "the whole tenant"
		if len(d.Selectors) > 0 {
			what = fmt.Sprintf("%s from %d to %d ms", strings.Join(d.Selectors, " and "), d.Start, d.End)
		}
		fmt.Fprintf(out, "  %s of tenant %s: %s, noted by node %s at %s.", d.ID, d.Tenant, what, d.By.Node, d.By.Peer)
		if d.Doubted {
			fmt.Fprint(out, " There are signs of a copy, or of a node that has joined or moved.")
		}
		if d.Repeat {
			fmt.Fprint(out, " It is repeated.")
		}
		fmt.Fprintln(out)
	}
}
