package intake_test

import (
	"context"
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
	"github.com/harborlight/tidemark/internal/scheduler"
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
		// The later requests find that buffer in the pool, and need not grow it.
		for range 5 {
			c.post("team", series).is(t, 400, "max_label_bytes")
			require.Greater(t, held.Load(), int64(long))
		}
	})
}

// Senders that ignore Retry-After may be spread over so many tenants that none is refused often enough to be slowed by itself.
func TestARefusalIsKeptBackWhileTooManySendersAreDueBack(t *testing.T) {
	for booked, want := range map[time.Duration]time.Duration{time.Second: 0, 15 * time.Second: scheduler.MaxWriteWait} {
		simulate(t, func(t *testing.T, c *cluster) {
			c.configure("team", func(*tenant.Settings) {})
			c.machine.saturated.Store(true)
			s := c.nodes[0].scheduler
			for range 10 {
				go func() { _, _ = s.AdmitWrite(t.Context(), scheduler.Writer{Tenant: "team"}, memory) }()
			}
			time.Sleep(scheduler.MaxWriteWait - 100*time.Millisecond)
			for s.BookRetry() < booked {
			}
			require.Equal(t, want, c.post("team", hosts("up", 0, 1, time.Now(), 1)).is(t, 503, "overload").took)
			time.Sleep(time.Second)
		})
	}
}

func TestARefusalIsNotKeptBackFromASenderThatHasWaitedInTheKernel(t *testing.T) {
	for age, want := range map[time.Duration]time.Duration{3 * time.Second: time.Second, 8 * time.Second: 0} {
		simulate(t, func(t *testing.T, c *cluster) {
			c.configure("team", func(*tenant.Settings) {})
			c.machine.saturated.Store(true)
			s := c.nodes[0].scheduler
			for range 10 {
				go func() { _, _ = s.AdmitWrite(t.Context(), scheduler.Writer{Tenant: "team"}, memory) }()
			}
			time.Sleep(scheduler.MaxWriteWait - 100*time.Millisecond)
			for s.BookRetry() < 15*time.Second {
			}
			began := time.Now()
			_, err := c.intake.Accept(t.Context(), intake.Request{Tenant: "team", Age: func(context.Context) time.Duration { return age }})
			require.ErrorContains(t, err, "overload")
			require.Equal(t, want, time.Since(began), "at an age of %v", age)
			time.Sleep(time.Second)
		})
	}
}

// On a node that is short of processor time, a request may lie in the kernel for seconds before its handler runs.
func TestAWriteIsAnsweredWithinNineSecondsOfItsArrival(t *testing.T) {
	const timeForPartitions = 8 * time.Second
	for age, want := range map[time.Duration]time.Duration{
		0: timeForPartitions, 3 * time.Second: 6 * time.Second, 7 * time.Second: 2 * time.Second, time.Minute: timeForPartitions,
	} {
		simulate(t, func(t *testing.T, c *cluster) {
			c.configure("team", func(*tenant.Settings) {})
			c.change(func() {
				for p := range c.stalled {
					c.stalled[p] = true
				}
			})
			lines, err := decode.LineProtocol("", "")
			require.NoError(t, err)
			began := time.Now()
			_, err = c.intake.Accept(t.Context(), intake.Request{
				Tenant: "team", Body: strings.NewReader("up value=1"), Length: -1, Decoder: lines,
				Age: func(context.Context) time.Duration { return age },
			})
			require.ErrorContains(t, err, "unavailable")
			require.InDelta(t, want, time.Since(began), float64(100*time.Millisecond), "at an age of %v", age)
		})
	}
}
