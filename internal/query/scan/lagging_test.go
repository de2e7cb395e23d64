package scan

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/pipeline"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/watermark"
)

// BenchmarkLagging compares a rule's scan of one window with an early one of three, over series with a point every 15 s.
func BenchmarkLagging(b *testing.B) {
	const count, interval, held, limit = 10_000, 15_000, 600_000, 690_000
	n := newNode(b, 0)
	for i := range count {
		s := model.Series{Labels: model.FromStrings("__name__", "m", "host", fmt.Sprint(i))}
		s.ID = model.NewHasher(0, "t").ID(s.Labels)
		for at := int64(i); at < limit+interval; at += interval {
			s.Points = append(s.Points, model.Point{T: at, V: float64(at / interval)})
		}
		n.shard.Append("t", shard.Origin{}, []model.Series{s})
	}
	outlook := &watermark.Outlook{Tenant: held, Unseen: held, Limit: limit, Troubles: []watermark.Trouble{{Span: watermark.Span{From: held + 1, To: limit}}}}
	for _, windows := range []int{1, 3} {
		pipeline := &pipeline.Pipeline{
			Grid: kernel.Grid{Start: held + 1, Step: 30_000, Count: windows}, Window: kernel.Window{Func: "rate", Range: 300_000}, Aggregation: kernel.Aggregation{Op: "sum"},
		}
		task := Task{Kind: Pipeline, Pipeline: pipeline, Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}}
		task.MinT, task.MaxT = pipeline.Window.Span(pipeline.Grid)
		request := &Request{Tenant: "t", Sources: []Source{{Partition: 0}}, Tasks: []Task{task}}
		if windows > 1 {
			request.Outlook = outlook
		}
		b.Run(fmt.Sprint("early=", windows > 1), func(b *testing.B) {
			for b.Loop() {
				_, err := n.Serve(b.Context(), 0, must(request.Encode()))
				require.NoError(b, err)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/count, "ns/series")
		})
	}
}
