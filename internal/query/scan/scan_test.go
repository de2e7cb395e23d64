package scan

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/pipeline"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
	"github.com/harborlight/tidemark/internal/watermark"
)

const steps = 200

type replica struct{ onMark func() }

func (*replica) Stale(string, int, int64) bool { return false }

func (*replica) RecoveredAt() int64 { return 0 }

func (*replica) ChangesSince(string, int64) shard.Changes { return shard.Changes{} }

func (r *replica) Mark(*tenant.Tenant) int64 {
	if r.onMark != nil {
		r.onMark()
	}
	return 5
}

func (*replica) Outlook(*tenant.Tenant) watermark.Outlook { return watermark.Outlook{} }

// node holds partition 0, in which series i of host i/2 has the value i at every second.
type node struct {
	*Server
	replica *replica
	shard   *shard.Shard
	log     strings.Builder
}

func newNode(t testing.TB, count int) *node {
	store := shard.New(shard.Config{})
	sh, err := store.Open(0, vfstest.NewMemory(), nil)
	require.NoError(t, err)
	t.Cleanup(sh.Close)
	for i := range count {
		s := model.Series{Labels: model.FromStrings("__name__", "m", "host", fmt.Sprintf("%05d", i/2), "half", fmt.Sprint(i%2))}
		s.ID = model.NewHasher(0, "t").ID(s.Labels)
		for step := range int64(steps) {
			s.Points = append(s.Points, model.Point{T: step * 1000, V: float64(i)})
		}
		sh.Append("t", shard.Origin{}, []model.Series{s})
	}
	n := &node{replica: &replica{}, shard: sh}
	n.Server = NewServer(Config{
		Clock: clock.System(), Logger: slog.New(slog.NewTextHandler(&n.log, nil)), Store: store, Scheduler: scheduler.New(clock.System(), scheduler.Idle(4), nil),
		Memory:  budget.New(clock.System(), 4<<30, func() int64 { return 4 << 30 }).Queries,
		Tenant:  func(context.Context, string) *tenant.Tenant { return &tenant.Tenant{} },
		Replica: func(p model.Partition) (Replica, bool) { return n.replica, p == 0 },
	})
	return n
}

func aggregating(f kernel.Aggregation) *Request {
	return &Request{Tenant: "t", Sources: []Source{{Partition: 0}, {Partition: 1}}, Tasks: []Task{{
		Kind: Pipeline, MaxT: steps * 1000, Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "half", "0|1")},
		Pipeline: &pipeline.Pipeline{
			Grid: kernel.Grid{Step: 1000, Count: steps}, Window: kernel.Window{Range: 1000},
			Stages: []pipeline.Stage{{Op: kernel.Op{Func: "+", Arg: 1}}}, Aggregation: f,
		},
	}}}
}

func TestWorkSharedBetweenCoresTakesEachSeriesOnce(t *testing.T) {
	const count = 6000
	n := newNode(t, count)
	for _, c := range []struct {
		aggregation kernel.Aggregation
		rows        int
		total       float64
	}{
		{kernel.Aggregation{}, count, count * (count + 1) / 2},
		{kernel.Aggregation{Op: "sum"}, 1, count * (count + 1) / 2},
		{kernel.Aggregation{Op: "sum", Grouping: kernel.Grouping{Labels: []string{"host"}}}, count / 2, count * (count + 1) / 2},
		{kernel.Aggregation{Op: "topk", K: 2}, 2, count + count - 1},
		{kernel.Aggregation{Op: "bottomk", K: 1, Grouping: kernel.Grouping{Labels: []string{"host"}}}, count / 2, count * count / 4},
	} {
		body, err := n.Serve(t.Context(), 0, must(aggregating(c.aggregation).Encode()))
		require.NoError(t, err)
		reply, err := DecodeReply(body)
		require.NoError(t, err)
		require.Equal(t, []model.Partition{1}, reply.Refused)
		require.EqualValues(t, count*steps, reply.Work.Points)

		result, err := pipeline.DecodeResult(reply.Results[0])
		require.NoError(t, err)
		table := kernel.NewAggregator(c.aggregation, steps)
		for r := codec.NewReader(result.Entries[0]); r.Len() > 0; {
			require.NoError(t, table.Merge(r))
		}
		rows, err := table.Rows(t.Context())
		require.NoError(t, err)
		total := 0.0
		for _, row := range rows {
			total += row.Values[steps-1]
		}
		require.Equal(t, c.rows, len(rows), "%+v", c.aggregation)
		require.Equal(t, c.total, total, "%+v", c.aggregation)
		require.Zero(t, n.cfg.Memory.Used())
	}
}

func TestAReplicaThatGoesDuringTheReadGivesNoAnswer(t *testing.T) {
	n := newNode(t, 2)
	n.replica.onMark = func() { n.replica = &replica{} }
	_, err := n.Serve(t.Context(), 0, must(aggregating(kernel.Aggregation{}).Encode()))
	require.ErrorIs(t, err, errReplaced)

	n.replica.onMark = n.shard.Close
	_, err = n.Serve(t.Context(), 0, must(aggregating(kernel.Aggregation{}).Encode()))
	require.ErrorIs(t, err, shard.ErrNotOpen)
}

func FuzzServe(f *testing.F) {
	f.Add(must(aggregating(kernel.Aggregation{Op: "topk", K: 1}).Encode()))
	for kind := range Pipeline {
		f.Add(must((&Request{Tenant: "t", Sources: []Source{{}}, Tasks: []Task{{Kind: kind, MaxT: 9000, Label: "host", Limit: 1}}}).Encode()))
	}
	n := newNode(f, 4)
	n.cfg.WaitApplied = func(context.Context, model.Partition, quorum.ReadIndex) error { return nil }
	f.Fuzz(func(t *testing.T, request []byte) {
		body, err := n.Serve(t.Context(), 0, request)
		if err != nil {
			require.NotContains(t, err.Error(), "runtime error")
			return
		}
		_, err = DecodeReply(body)
		require.NoError(t, err)
	})
}

func FuzzDecodeReply(f *testing.F) {
	f.Add(must((&Reply{Refused: []model.Partition{3}, Err: TooManySeries(1)}).encode([]pieces{{{1, 'a'}, {1, 'b'}}})))
	f.Fuzz(func(t *testing.T, body []byte) {
		if reply, err := DecodeReply(body); err == nil {
			items := 0
			_ = DecodeLists(reply.Results, func([]byte) error {
				items++
				return nil
			})
			require.LessOrEqual(t, items, len(body))
		}
	})
}

func must(body []byte, err error) []byte {
	if err != nil {
		panic(err)
	}
	return body
}

// The node has four cores, so it would have no turn left if the failed queries kept theirs.
func TestABugFailsItsQueryAndIsLogged(t *testing.T) {
	alone := func(context.Context) error { panic("out of range") }
	inWorkers := func(ctx context.Context) error {
		return Parallel(ctx, 4, 100, func(ctx context.Context, _ int) error { return alone(ctx) })
	}
	for _, bug := range []func(context.Context) error{alone, inWorkers} {
		bubble.Test(t, func(t *testing.T) {
			n := newNode(t, 0)
			for range 20 {
				require.ErrorContains(t, n.OnCore(t.Context(), Request{Tenant: "shop"}, 0, bug), "out of range")
			}
			require.Contains(t, n.log.String(), "tenant=shop")
			require.Contains(t, n.log.String(), "TestABugFailsItsQueryAndIsLogged")
		})
	}
}

func (r *replica) MayHoldPredecessor(string, uint64) bool { return false }

func (r *replica) DeletedAt(string) uint64 { return 0 }
