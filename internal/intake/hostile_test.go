package intake_test

import (
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A request of a hundred bytes may take a tenth of a second to decode. Hundreds at once would leave heartbeats no processor.
func TestATenantDecodesOneRequestForEachCoreAtATime(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		var decoding atomic.Int64
		slow := func([]byte, *decode.Builder) error {
			decoding.Add(1)
			time.Sleep(time.Second)
			return nil
		}
		var flood sync.WaitGroup
		defer flood.Wait()
		for range 400 {
			flood.Go(func() {
				_, _ = c.intake.Accept(t.Context(), intake.Request{Tenant: "flood", Body: strings.NewReader("x"), Length: 1, Decoder: slow})
			})
		}
		time.Sleep(time.Second / 2)
		require.EqualValues(t, c.machine.Cores(), decoding.Load())
		require.Less(t, c.post("team", hosts("up", 0, 60, time.Now(), 1)).is(t, 204, "").took, 100*time.Millisecond)
	})
}

// withOwnLabels gives each series so many more labels, whose names no other series has.
func withOwnLabels(all []prompb.TimeSeries, labels int) []prompb.TimeSeries {
	for i := range all {
		for n := range labels {
			all[i].Labels = append(all[i].Labels, prompb.Label{Name: strconv.FormatInt(int64(1e6+i*labels+n), 36), Value: "1"})
		}
	}
	return all
}

// Such a series has labels of 500 bytes, and takes 9,000 in the index of every replica.
func TestSeriesWithManyNewLabelsAreJudgedByTheirMemory(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.configure("names", func(s *tenant.Settings) { s.Partitions = 1 })
		c.used.Store(memory / 100 * 72)
		c.post("names", withOwnLabels(hosts("up", 0, 5000, time.Now(), 1), 62)).is(t, 503, "tenant names is creating the most series")
		c.post("neighbour", hosts("up", 0, 5000, time.Now(), 1)).is(t, 204, "")
	})
}

// The series with the long label is dropped, but the buffer that grew for it is held while the other one is being stored.
func TestWhatADroppedSeriesTookIsChargedWhileItIsHeld(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const long = 8 << 20
		series := hosts("up", 0, 2, time.Now(), 1)
		series[0].Labels = append(series[0].Labels, prompb.Label{Name: "long", Value: strings.Repeat("x", long)})
		var held atomic.Int64
		c.change(func() { c.onCommit = func(model.Partition) { held.Store(c.nodes[0].memory.Writes.Used()) } })
		c.post("team", series).is(t, 400, "max_label_bytes")
		require.Greater(t, held.Load(), int64(long))
	})
}
