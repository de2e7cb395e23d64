package cli

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/backup"
	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/ruler/replay"
)

// A recorder is a backup.Recorder that replays a cluster's running rules.
type recorder struct{ invocation }

// running also makes its copy of the invocation one for the tenant.
func (r *recorder) running(ctx context.Context, tenant string) ([]replay.Group, error) {
	r.ctx, r.cluster = ctx, r.cluster.As(tenant)
	set, err := r.runningRules()
	if err != nil {
		return nil, err
	}
	return r.groupsToReplay(set)
}

func (r recorder) Outputs(ctx context.Context, tenant string) (map[string]backup.Output, error) {
	groups, err := r.running(ctx, tenant)
	ordered, circular := replay.Order(groups)
	reaches := replay.Reaches(ordered)
	outputs := map[string]backup.Output{}
	for _, g := range groups {
		windows := backup.Windows{Latest: g.Live, Step: g.Interval.Milliseconds()}
		for _, rule := range g.Rules {
			for _, metric := range rule.Writes() {
				o := outputs[metric]
				outputs[metric] = backup.Output{Groups: slices.Compact(append(o.Groups, windows)), Reach: max(o.Reach, reaches[rule])}
			}
		}
	}
	for _, rec := range circular {
		outputs[rec.Rule.Name] = backup.Output{Groups: outputs[rec.Rule.Name].Groups}
	}
	return outputs, err
}

func (r recorder) Record(ctx context.Context, tenant string, spans map[string][2]int64) error {
	groups, err := r.running(ctx, tenant)
	if err != nil {
		return err
	}
	ordered, _ := replay.Order(groups)
	ordered = slices.DeleteFunc(ordered, func(rec replay.Recording) bool {
		_, wanted := spans[rec.Rule.Name]
		return !wanted || rec.Group.Live == 0
	})
	// A replay ends with its group's latest window, which the watermark has passed.
	past := replay.Replay{Cluster: r.cluster, To: math.MaxInt64, Watermark: math.MaxInt64, Spans: spans, DespiteRecovery: true}
	receipts, err := past.Record(ctx, ordered, func(int) {})
	var total client.Receipt
	for _, receipt := range receipts {
		total.Add(receipt)
	}
	return cmp.Or(err, total.Shortfall())
}
