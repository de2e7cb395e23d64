package forward

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/slab"
)

func TestNewSeriesAreChargedWhatTheyTake(t *testing.T) {
	const count = 2000
	for name, labelOf := range map[string]func(series, n int) (name, value string){
		"all names new":  func(series, n int) (string, string) { return fmt.Sprintf("%06x", series*63+n), "1" },
		"all values new": func(series, n int) (string, string) { return fmt.Sprintf("%02d", n), fmt.Sprint(series) },
		"long values":    func(series, n int) (string, string) { return fmt.Sprintf("%02d", n), fmt.Sprintf("%060d", series) },
	} {
		var p batch.Batch
		var fresh []int
		var entries []index.Entry
		for i := range count {
			var labels model.Labels
			for n := range 63 {
				name, value := labelOf(i, n)
				labels = model.AppendLabel(labels, name, value)
			}
			p.Series = append(p.Series, model.Series{Labels: labels})
			fresh = append(fresh, i)
			entries = append(entries, index.Entry{Labels: labels})
		}
		ix := index.New(new(slab.Pool), new(atomic.Int64), 1)
		ix.Add(0, entries)
		charged := count*budget.BytesPerSeries + furtherBytes(&p, fresh)
		assert.GreaterOrEqual(t, charged, ix.Bytes(), name)
		assert.Less(t, charged, 2*ix.Bytes(), name)
	}
}

func TestUsualSeriesAreChargedNothingFurther(t *testing.T) {
	var p batch.Batch
	var fresh []int
	for i := range 60 {
		labels := model.FromStrings("__name__", fmt.Sprint("node_metric_", i), "instance", "host-1.example.com:9100", "job", "node", "region", "eu", "zone", "a")
		p.Series = append(p.Series, model.Series{Labels: labels})
		fresh = append(fresh, i)
	}
	assert.Negative(t, furtherBytes(&p, fresh))
}
