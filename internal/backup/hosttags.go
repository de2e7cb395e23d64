package backup

import (
	"context"
	"fmt"
	"math"
	"net/url"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/hosttags"
	"github.com/harborlight/tidemark/internal/shard"
)

// An announcement of a Datadog host's tags holds for a day, and its Agent repeats it every half hour. After the restore of
// an older backup, a host's points would have no tags until that repeat, and a rule on a tag would take the host for absent.
// So the restore repeats each host's last announcement. The Agent's next one replaces it, as it would have in the source.

// noteAnnouncement takes each series that is restored.
func (r *restore) noteAnnouncement(id string, ls model.Labels, samples *shard.Samples) {
	if string(ls.Get(model.MetricName)) != model.HostInfoMetric {
		return
	}
	host := string(ls.Get(model.HostInfoLabel))
	r.note(func() {
		if r.announced[id] == nil {
			r.announced[id] = map[string]hosttags.Announcement{}
		}
		for i, at := range slices.Backward(samples.T) {
			if at > r.announced[id][host].At && !value.IsStaleNaN(samples.V[i]) {
				r.announced[id][host] = hosttags.Announcement{At: at, Info: slices.Clone(ls)}
			}
		}
	})
}

// repeatAnnouncements must follow a tenant's points, and precede its rules.
func (r *restore) repeatAnnouncements(ctx context.Context, id string) error {
	var last map[string]hosttags.Announcement
	if r.note(func() { last = r.announced[id] }); len(last) == 0 {
		return nil
	}
	var latest int64
	for _, a := range last {
		latest = max(latest, a.At)
	}
	var clock struct{ Data struct{ Result [2]any } }
	if err := get(ctx, r.to.As(id), "/api/v1/query?query=time()", &clock); err != nil {
		return err
	}
	seconds, _ := clock.Data.Result[0].(float64)
	now := int64(math.Round(seconds * 1000))
	if now-latest < hosttags.Reach/2 {
		return nil
	}
	var heard struct {
		Data struct {
			Result []struct{ Metric map[string]string }
		}
	}
	since := fmt.Sprintf("group by (%s) (last_over_time(%s[%dms]))", model.HostInfoLabel, model.HostInfoMetric, now-latest)
	if err := get(ctx, r.to.As(id), fmt.Sprintf("/api/v1/query?time=%.3f&query=%s", seconds, url.QueryEscape(since)), &heard); err != nil {
		return err
	}
	for _, s := range heard.Data.Result {
		delete(last, s.Metric[model.HostInfoLabel])
	}
	s := sender{to: r.to.As(id), reach: r.reaches[id], lost: &r.lostBlocks, waiting: r.how.Waiting}
	for _, a := range last {
		// The others had run out in the source too.
		if a.At+hosttags.Reach > max(latest, r.Began.UnixMilli()) {
			if err := s.add(ctx, a.Info, &shard.Samples{T: []int64{now}, V: []float64{1}}); err != nil {
				return err
			}
		}
	}
	if err := s.flush(ctx); err != nil {
		return err
	}
	return s.receipt.Shortfall()
}
