package client

import (
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/verify/record"
)

const (
	maxRelayedBody = 64 << 20
	// tapTimeout is longer than a relay's own, so that it is the relay that gives up.
	tapTimeout = 2 * time.Minute
)

// A Tap lets real senders take part in a run. A tenant's hosts hand their scrapes to a relay, such as
// Prometheus or vmagent, which batches, shards and retries them as it likes. The relay writes to the Tap, which
// passes each request on unchanged and notes the outcome. A scrape is acknowledged once all of its series are.
//
// The zero value refuses every request until it is given to NewSenders.
type Tap struct {
	// Relays has the remote write address of each relay, by the name that the world gives it.
	Relays map[string]string

	senders atomic.Pointer[Senders]
	mu      sync.Mutex
	awaited map[record.Batch]*relayedScrape
}

type relayedScrape struct {
	slots map[int]bool // that have been acknowledged
	done  chan struct{}
}

// A relayedPoint names a point by its scrape and its series.
type relayedPoint struct {
	scrape record.Batch
	slot   int
}

// expect returns a channel that is closed when a scrape has been acknowledged.
func (t *Tap) expect(scrape record.Batch) <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.awaited == nil {
		t.awaited = map[record.Batch]*relayedScrape{}
	}
	t.awaited[scrape] = &relayedScrape{slots: map[int]bool{}, done: make(chan struct{})}
	return t.awaited[scrape].done
}

// ServeHTTP takes remote write 1.0.
func (t *Tap) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	s := t.senders.Load()
	body, err := io.ReadAll(http.MaxBytesReader(w, req.Body, maxRelayedBody))
	if err != nil || s == nil {
		http.Error(w, "try again", http.StatusServiceUnavailable)
		return
	}
	host, points, err := s.relayedPoints(body)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	write := record.Write{Batch: record.Batch{Host: host}}
	reply := s.post(req.Context(), agents.Style{Name: req.UserAgent(), Timeout: tapTimeout}, &write, body)
	if reply.Acknowledged() {
		t.acknowledge(s, write, points)
	} else if len(points) > 0 {
		s.noteRelayed(write, points[0].scrape)
	}
	if reply.Status == 0 {
		panic(http.ErrAbortHandler)
	}
	if reply.RetryAfter > 0 {
		w.Header().Set("Retry-After", strconv.Itoa(int(reply.RetryAfter/time.Second)))
	}
	w.WriteHeader(reply.Status)
}

func (t *Tap) acknowledge(s *Senders, write record.Write, points []relayedPoint) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range points {
		scrape := t.awaited[p.scrape]
		if scrape == nil {
			continue
		}
		scrape.slots[p.slot] = true
		if len(scrape.slots) == s.w.SeriesPerHost {
			s.noteRelayed(write, p.scrape)
			delete(t.awaited, p.scrape)
			close(scrape.done)
		}
	}
}

func (s *Senders) noteRelayed(write record.Write, scrape record.Batch) {
	write.Batch = scrape
	write.Since = s.w.Offset(s.w.Due(scrape.Host, scrape.From))
	s.rec.Note(record.Event{Write: &write})
}

// relayedPoints returns one of the hosts in a request, and its points but for stale markers.
func (s *Senders) relayedPoints(body []byte) (host int, points []relayedPoint, err error) {
	raw, err := s2.Decode(nil, body)
	if err != nil {
		return 0, nil, err
	}
	var request prompb.WriteRequest
	if err := request.Unmarshal(raw); err != nil {
		return 0, nil, err
	}
	for _, series := range request.Timeseries {
		var slot int
		for _, l := range series.Labels {
			switch l.Name {
			case "host":
				host, _ = number(l.Value, len(s.w.Hosts))
			case "slot":
				slot, _ = number(l.Value, s.w.SeriesPerHost)
			}
		}
		for _, sample := range series.Samples {
			if !value.IsStaleNaN(sample.Value) {
				from, to := s.w.Scrapes(host, sample.Timestamp-1, sample.Timestamp)
				points = append(points, relayedPoint{record.Batch{Host: host, From: from, To: to}, slot})
			}
		}
	}
	return host, points, nil
}
