// Package reads is the wide benchmark of queries: "tidemark-lab reads".
//
// It loads a made-up Kubernetes cluster into Tidemark, and into a peer if there is one, and asks both every query of
// catalogue.yaml, one at a time. Each point follows from a seed, so Prometheus's engine can work out each answer without
// a store. No time is reported for an answer that differs from that one.
package reads

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/spf13/cobra"
)

type options struct {
	binary, memory        string
	nodes                 int
	serveArgs             []string
	peer, victoriaMetrics string

	sets    []string
	seed    uint64
	scale   float64
	keep    string
	reload  bool
	matches *regexp.Regexp

	rounds, top        int
	settle, profileFor time.Duration
	profile            string
	save, earlier      string
	verbose            bool
}

// Command returns "tidemark-lab reads".
func Command() *cobra.Command {
	var (
		o     options
		match string
	)
	cmd := &cobra.Command{
		Use:   "reads",
		Short: "Check and time every kind of query on Kubernetes-like data, beside another store",
		Long: `Check and time every kind of query on Kubernetes-like data, beside another store.

A query is named SET/NAME/FORM, where NAME is from lab/reads/catalogue.yaml and FORM is
panel, rule or list. The run fails if an answer differs from that of Prometheus's engine.`,
		Example: `  tidemark-lab reads --victoria-metrics ./victoria-metrics --keep /tmp/reads --save before.json
  tidemark-lab reads --keep /tmp/reads --match 'large/native-.*/panel' --earlier before.json --profile .`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if o.matches, err = regexp.Compile(match); err != nil {
				return fmt.Errorf("--match: %w", err)
			}
			return o.execute(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f := cmd.Flags()
	f.StringSliceVar(&o.sets, "sets", []string{"small", "large", "pair"}, "the data sets: small, large, pair or million")
	f.StringVar(&match, "match", "", "ask only the queries whose names match this regular `expression`")
	f.Uint64Var(&o.seed, "seed", 1, "varies the data and what the queries select")
	f.Float64Var(&o.scale, "scale", 1, "multiplies the number of series")
	f.StringVar(&o.keep, "keep", "", "keep the loaded data and the right answers in this `folder`, and use what it has")
	f.BoolVar(&o.reload, "reload", false, "load the matched data sets of --keep again, as after a change in how points are stored")
	f.StringVar(&o.binary, "binary", "", "the tidemark `program` (default: the one beside this one)")
	f.IntVar(&o.nodes, "nodes", 1, "Tidemark's nodes")
	f.StringVar(&o.memory, "memory", "16GiB", "the memory of each node, and for VictoriaMetrics's caches")
	f.StringArrayVar(&o.serveArgs, "serve-arg", nil, "one more `argument` of tidemark serve")
	f.StringVar(&o.victoriaMetrics, "victoria-metrics", "", "also time this single-node VictoriaMetrics `program`")
	f.StringVar(&o.peer, "peer", "", "also time the store that this `command` starts, with {data} for its folder and {listen} for its address")
	f.IntVar(&o.rounds, "rounds", 3, "how often each server is timed on each query; with 0 the answers are only checked")
	f.DurationVar(&o.settle, "settle", time.Minute, "the longest wait for a server to finish its work in the background")
	f.StringVar(&o.profile, "profile", "", "write a processor profile of each data set's matched queries into this `folder`")
	f.DurationVar(&o.profileFor, "profile-for", 10*time.Second, "how long each profile takes")
	f.IntVar(&o.top, "top", 40, "how many queries to print")
	f.StringVar(&o.save, "save", "", "write every result to this JSON `file`")
	f.StringVar(&o.earlier, "earlier", "", "compare processor times with a `file` of --save")
	f.BoolVarP(&o.verbose, "verbose", "v", false, "log each query")
	cmd.MarkFlagsMutuallyExclusive("peer", "victoria-metrics")
	return cmd
}

func (o options) execute(ctx context.Context, out, log io.Writer) error {
	var earlier []result
	if o.earlier != "" {
		saved, err := os.ReadFile(o.earlier)
		if err == nil {
			err = json.Unmarshal(saved, &earlier)
		}
		if err != nil {
			return fmt.Errorf("--earlier takes a file of --save: %w", err)
		}
	}
	results, err := o.measure(ctx, log)
	if len(results) == 0 {
		if err == nil {
			err = errors.New("no query of --sets matches --match; a name is like large/rate-even/panel")
		}
		return err
	}
	printReport(out, results, earlier, max(0, o.top))
	if o.save != "" {
		saved, unfit := json.MarshalIndent(results, "", " ")
		err = errors.Join(err, unfit, os.WriteFile(o.save, saved, 0o644))
	}
	if slices.ContainsFunc(results, func(r result) bool { return r.Wrong != "" }) {
		err = errors.Join(err, errors.New("some answers were wrong"))
	}
	return err
}

// measure returns what it has so far, also with an error.
func (o options) measure(ctx context.Context, log io.Writer) (results []result, err error) {
	var sets []dataSet
	for _, name := range o.sets {
		i := slices.IndexFunc(dataSets, func(set dataSet) bool { return set.name == name })
		if i < 0 {
			return nil, fmt.Errorf("--sets: there is no data set %q; there are small, large, pair and million", name)
		}
		sets = append(sets, dataSets[i])
	}
	entries, err := readCatalogue()
	if err != nil {
		return nil, err
	}
	if o.keep == "" {
		if o.keep, err = os.MkdirTemp("", "tidemark-reads-"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(o.keep)
	}
	for _, set := range sets {
		some, err := measureSet(ctx, o, log, set, entries)
		if results = append(results, some...); err != nil {
			return results, err
		}
	}
	return results, nil
}
