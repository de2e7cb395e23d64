package demo

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"testing/iotest"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/lab/agents"
)

// The story of the two database hosts. The times count from the start of each cycle.
const (
	cycle      = 5 * time.Minute
	disksFill  = 40 * time.Second
	linkMends  = 2*time.Minute + 30*time.Second
	disksEmpty = 3*time.Minute + 30*time.Second

	scrapeEvery = 5 * time.Second
)

// A database is a host whose disk fills in every cycle. Like Prometheus, it sends in order and retries until it succeeds.
type database struct {
	host string
	// badLink makes its uploads break off from disksFill until linkMends.
	badLink bool
}

func (d database) send(ctx context.Context, node string, began time.Time) {
	var queue [][]byte
	for next := began; agents.Sleep(ctx, time.Until(next)); next = next.Add(scrapeEvery) {
		phase := next.Sub(began) % cycle
		queue = append(queue, d.scrape(next, phase))
		breaks := d.badLink && phase >= disksFill && phase < linkMends
		for len(queue) > 0 && d.upload(ctx, node, queue[0], breaks) {
			queue = queue[1:]
		}
	}
}

func (d database) scrape(at time.Time, phase time.Duration) []byte {
	used := 0.4
	if phase >= disksFill && phase < disksEmpty {
		used = 0.97
	}
	encoder := agents.NewEncoder()
	encoder.AddPoint([]labels.Label{{Name: "__name__", Value: "disk_used_ratio"}, {Name: "host", Value: d.host}}, at.UnixMilli(), used)
	encoder.AddPoint([]labels.Label{{Name: "__name__", Value: "up"}, {Name: "host", Value: d.host}}, at.UnixMilli(), 1)
	return encoder.Finish()
}

// upload reports whether the node took the body. An upload that breaks lacks its last byte.
func (d database) upload(ctx context.Context, node string, body []byte, breaks bool) bool {
	var content io.Reader = bytes.NewReader(body)
	if breaks {
		content = io.MultiReader(bytes.NewReader(body[:len(body)-1]), iotest.ErrReader(io.ErrUnexpectedEOF))
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, node+"/api/v1/write", content)
	if err != nil {
		return false
	}
	req.ContentLength = int64(len(body))
	req.Header.Set("X-Scope-OrgID", shownTenant)
	req.Header.Set("X-Tidemark-Source", d.host)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	return resp.StatusCode/100 == 2
}

func narrate(ctx context.Context, began time.Time, out io.Writer) {
	for start := began; agents.Sleep(ctx, time.Until(start.Add(disksFill))); start = start.Add(cycle) {
		say(out, "The disks of db-1 and db-2 fill, and db-1's uploads start to break off. Only db-2 can page on time.")
		if agents.Sleep(ctx, time.Until(start.Add(linkMends))) {
			say(out, "db-1's uploads get through again, with all that it had kept.")
		}
	}
}
