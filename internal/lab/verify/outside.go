package verify

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/lab/verify/record"
)

// outside takes word of faults that someone else is about to inject. A node's
// readiness shows most of them, but not a split in which each side has work to do.
type outside struct {
	tape atomic.Pointer[tape]
	told atomic.Int64
}

// outsideIDs keeps these faults apart from the injector's, which count from 1.
const outsideIDs = 1 << 30

func (o *outside) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	var word struct {
		Nodes   []int
		Seconds float64
	}
	if err := json.NewDecoder(http.MaxBytesReader(w, req.Body, 1<<16)).Decode(&word); err != nil || word.Seconds <= 0 {
		http.Error(w, `send {"nodes": [positions in --url], "seconds": how long they will be cut off}`, http.StatusBadRequest)
		return
	}
	t := o.tape.Load()
	if t == nil {
		http.Error(w, "the run has not begun", http.StatusServiceUnavailable)
		return
	}
	id := outsideIDs + int(o.told.Add(1))
	t.Note(record.Event{Fault: &record.Fault{ID: id, Kind: "outside", Nodes: word.Nodes}})
	time.AfterFunc(time.Duration(word.Seconds*float64(time.Second)), func() {
		t.Note(record.Event{Fault: &record.Fault{ID: id, Over: true}})
	})
}
