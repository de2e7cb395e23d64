package promengine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/shard"
)

func TestOnlyWorkThatIsProvablySmallIsSmall(t *testing.T) {
	engine := NewEngine(parser.NewParser(parser.Options{EnableExperimentalFunctions: true}))
	// Each selector has so many series of 20 points.
	small := func(text string, count int) bool {
		q, err := engine.Prepare(t.Context(), Request{Text: text, Start: time.Unix(0, 0), End: time.Unix(0, 0), Lookback: time.Minute})
		require.NoError(t, err)
		var batch []byte
		for i := range count {
			batch = raw.Append(batch, model.FromStrings("host", fmt.Sprint(i)), &shard.Samples{T: make([]int64, 20), V: make([]float64, 20)})
		}
		data := make([]Data, len(q.Selections))
		for i := range data {
			data[i].Batches = [][]byte{batch}
		}
		return q.Cost(data).Small
	}
	for _, text := range []string{
		"sort_desc(rate(a[5m]))",
		"max_over_time(rate(a[5m])[30m:1m]) > 1",
		"a / scalar(sum(a)) or vector(0)",
		"a and on () hour() > 8",
		`label_join(a, "id", "-", "job", "host")`,
	} {
		assert.True(t, small(text, 500), text)
		assert.False(t, small(text, 50_000), text)
	}
	for _, text := range []string{
		"max_over_time(vector(1)[1y:1s])",
		"max_over_time(max_over_time(vector(1)[1h:1s])[1h:1s])",
		"topk by (host) (1e9, a)",
		`label_join(a, "id", "` + strings.Repeat("x", 100_000) + `", "job", "host")`,
		`count_values("v", vector(1))`,
		`label_replace(vector(1), "a", "b", "c", "d")`,
		"info(a)",
	} {
		assert.False(t, small(text, 1000), "%.80s", text)
	}
}
