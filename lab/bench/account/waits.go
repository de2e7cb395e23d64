package account

import (
	"encoding/json"
	"time"
)

// The things that a query waits for, one after another.
const (
	waitOutside = iota
	waitProbe
	waitAdmission
	waitEarlierCalls
	waitReplica
	waitCore
	waitScan
	waitCall
	waitEvaluation
	waitKinds
)

func waitNames() [waitKinds]string {
	return [...]string{"client and HTTP", "majorities", "admission", "earlier calls", "replica behind", "core for scan", "scan", "call", "evaluation"}
}

// A Wait divides the time of one answered query.
type Wait struct {
	Took    time.Duration
	seconds [waitKinds]float32
	// LastNode is the ID of the node whose answer came last.
	LastNode string
}

// WaitOf divides a query's time by the statistics of its answer, along the call that ended last. A scan's workers run side
// by side and report sums, so those are scaled down to fit into the call.
func WaitOf(took time.Duration, stats json.RawMessage) (w Wait, err error) {
	type call struct {
		Node, Outcome                     string
		Start, Took, Behind, Queued, Busy float64
	}
	var s struct {
		Timings struct{ ExecTotalTime, ExecQueueTime, ProbeTime, FetchTime, InnerEvalTime float64 }
		Calls   []call
	}
	if err := json.Unmarshal(stats, &s); err != nil {
		return w, err
	}
	var last call
	for _, c := range s.Calls {
		if c.Outcome == "answered" && c.Start+c.Took > last.Start+last.Took {
			last = c
		}
	}
	rest := max(0, last.Took-last.Behind)
	fit := min(1, rest/max(1e-9, last.Queued+last.Busy))
	w = Wait{Took: took, LastNode: last.Node}
	for kind, seconds := range [waitKinds]float64{
		waitOutside:      took.Seconds() - s.Timings.ExecTotalTime,
		waitProbe:        s.Timings.ProbeTime,
		waitAdmission:    s.Timings.ExecQueueTime,
		waitEarlierCalls: s.Timings.FetchTime - last.Took,
		waitReplica:      last.Behind,
		waitCore:         fit * last.Queued,
		waitScan:         fit * last.Busy,
		waitCall:         rest - fit*(last.Queued+last.Busy),
		waitEvaluation:   s.Timings.InnerEvalTime,
	} {
		w.seconds[kind] = float32(max(0, seconds))
	}
	return w, nil
}

// Waits add up what queries waited for, by the bucket of their whole time. So those of any percentile can be picked after
// merging.
type Waits struct {
	Took    Histogram                  `json:"took"`
	Seconds map[int][waitKinds]float64 `json:"seconds,omitempty"`
}

// Add counts one query.
func (w *Waits) Add(one Wait) {
	w.Took.Add(one.Took, false)
	var seconds [waitKinds]float64
	for kind, s := range one.seconds {
		seconds[kind] = float64(s)
	}
	w.addTo(bucketOf(one.Took), seconds)
}

func (w *Waits) addTo(bucket int, seconds [waitKinds]float64) {
	if w.Seconds == nil {
		w.Seconds = map[int][waitKinds]float64{}
	}
	for kind, s := range w.Seconds[bucket] {
		seconds[kind] += s
	}
	w.Seconds[bucket] = seconds
}

func (w *Waits) merge(other Waits) {
	w.Took.merge(other.Took)
	for bucket, seconds := range other.Seconds {
		w.addTo(bucket, seconds)
	}
}

// between returns the mean milliseconds of each kind, among the queries from one percentile to another.
func (w Waits) between(from, to int64) (ms [waitKinds]float64) {
	least, most, n := w.Took.percentile(from), w.Took.percentile(to), int64(0)
	for bucket, seconds := range w.Seconds {
		if bound := boundOf(bucket); least <= bound && bound <= most {
			n += w.Took.Buckets[bucket]
			for kind, s := range seconds {
				ms[kind] += 1000 * s
			}
		}
	}
	for kind := range ms {
		ms[kind] /= float64(max(1, n))
	}
	return ms
}
