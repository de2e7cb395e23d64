// Command calibrate takes remote write at /NAME, and prints what each NAME's requests look like when it is interrupted.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"math"
	"net/http"
	"os"
	"os/signal"
	"sync"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
)

type last struct {
	t, step int64
	v       float64
}

type traffic struct {
	series                                                 map[uint64]last
	lists, runs                                            map[uint64]bool
	requests, points, wire, labelBytes, targetRuns         float64
	listSeen, runSeen, known, same, whole, even, stale, on float64
}

func (t *traffic) add(wire int, request *prompb.WriteRequest) {
	t.requests++
	t.wire += float64(wire)
	var b labels.ScratchBuilder
	var list, run uint64
	var target string
	var inRun float64
	endRun := func() {
		if t.runs[run] {
			t.runSeen += inRun
		}
		t.runs[run], run, inRun = true, 0, 0
		t.targetRuns++
	}
	for _, s := range request.Timeseries {
		ls := s.ToLabels(&b, nil)
		if instance := ls.Get("instance"); instance != target {
			if target != "" {
				endRun()
			}
			target = instance
		}
		id := ls.Hash()
		list, run, inRun = list*31+id, run*31+id, inRun+1
		for _, p := range s.Samples {
			t.points++
			t.labelBytes += float64(ls.ByteSize())
			before, known := t.series[id]
			t.series[id] = last{p.Timestamp, p.Timestamp - before.t, p.Value}
			t.stale += one(value.IsStaleNaN(p.Value))
			t.whole += one(p.Value == math.Floor(p.Value))
			if known {
				t.known++
				t.same += one(p.Value == before.v)
			}
			if known && before.step != before.t {
				t.on++
				t.even += one(p.Timestamp-before.t == before.step)
			}
		}
	}
	endRun()
	t.listSeen += one(t.lists[list]) * float64(len(request.Timeseries))
	t.lists[list] = true
}

func one(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func main() {
	var mu sync.Mutex
	all := map[string]*traffic{}
	go func() {
		log.Fatal(http.ListenAndServe(os.Args[1], http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			wire, _ := io.ReadAll(r.Body)
			plain, _ := snappy.Decode(nil, wire)
			var request prompb.WriteRequest
			if request.Unmarshal(plain) != nil || len(request.Timeseries) == 0 {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if all[r.URL.Path] == nil {
				all[r.URL.Path] = &traffic{series: map[uint64]last{}, lists: map[uint64]bool{}, runs: map[uint64]bool{}}
			}
			all[r.URL.Path].add(len(wire), &request)
		})))
	}()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	<-ctx.Done()
	mu.Lock()
	for name, t := range all {
		fmt.Printf("%s series=%d points/request=%.0f wire/point=%.1f labels=%.0f run=%.1f list_seen=%.2f run_seen=%.2f "+
			"unchanged=%.2f whole=%.2f even=%.2f stale=%.4f\n", name, len(t.series), t.points/t.requests, t.wire/t.points,
			t.labelBytes/t.points, t.points/t.targetRuns, t.listSeen/t.points, t.runSeen/t.points,
			t.same/t.known, t.whole/t.points, t.even/t.on, t.stale/t.points)
	}
}
