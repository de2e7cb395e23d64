package verify

import (
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/harborlight/tidemark/lab/verify/client"
	"github.com/harborlight/tidemark/lab/verify/record"
)

// outside takes word of what someone else does to a cluster elsewhere. A node's readiness
// shows most faults, but not a split in which each side has work to do, nor a change of members.
type outside struct {
	mu       sync.Mutex
	recorder *recorder // nil until the run begins
	nodes    *client.Nodes
	told     int
}

// outsideIDs keeps these faults apart from the injector's, which count from 1.
const outsideIDs = 1 << 30

func (o *outside) register(routes *http.ServeMux) {
	for pattern, handle := range map[string]http.HandlerFunc{
		"POST /faults": o.fault, "POST /nodes": o.joined, "DELETE /nodes/{node}": o.leaving,
	} {
		routes.HandleFunc(pattern, func(w http.ResponseWriter, req *http.Request) {
			o.mu.Lock()
			defer o.mu.Unlock()
			if o.recorder == nil {
				http.Error(w, "the run has not begun", http.StatusServiceUnavailable)
				return
			}
			req.Body = http.MaxBytesReader(w, req.Body, 1<<16)
			handle(w, req)
		})
	}
}

func (o *outside) begin(t *recorder, nodes *client.Nodes) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.recorder, o.nodes = t, nodes
}

// note gives a fault its id and writes it down.
func (o *outside) note(f record.Fault) (id int) {
	o.told++
	f.ID = outsideIDs + o.told
	o.recorder.Note(record.Event{Fault: &f})
	return f.ID
}

func (o *outside) end(id int) {
	o.recorder.Note(record.Event{Fault: &record.Fault{ID: id, Over: true}})
}

func (o *outside) fault(w http.ResponseWriter, req *http.Request) {
	var word struct {
		Nodes   []int
		Seconds float64
	}
	if err := json.NewDecoder(req.Body).Decode(&word); err != nil || word.Seconds <= 0 {
		http.Error(w, `send {"nodes": [positions in --url], "seconds": how long they will be cut off}`, http.StatusBadRequest)
		return
	}
	id := o.note(record.Fault{Kind: "outside", Nodes: word.Nodes})
	time.AfterFunc(time.Duration(word.Seconds*float64(time.Second)), func() { o.end(id) })
}

func (o *outside) joined(w http.ResponseWriter, req *http.Request) {
	var word struct{ URL string }
	if err := json.NewDecoder(req.Body).Decode(&word); err != nil || word.URL == "" {
		http.Error(w, `send {"url": the new node's}; it takes the next position`, http.StatusBadRequest)
		return
	}
	o.nodes.Add(word.URL)
	o.end(o.note(record.Fault{Kind: "join"}))
}

func (o *outside) leaving(w http.ResponseWriter, req *http.Request) {
	node, err := strconv.Atoi(req.PathValue("node"))
	if members := o.nodes.Members(); err != nil || !slices.Contains(members, node) || len(members) == 1 {
		http.Error(w, "name a member, not the last, by its position in --url", http.StatusBadRequest)
		return
	}
	o.nodes.Retire(node)
	o.end(healthID(node))
	o.note(record.Fault{Kind: "remove", Nodes: []int{node}, Retired: true})
}

// health counts a member that fails its health check as faulty. One that has left is no longer a failure, and excuses nothing.
func (o *outside) health(node int, ready bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if slices.Contains(o.nodes.Members(), node) {
		o.recorder.Note(record.Event{Fault: &record.Fault{ID: healthID(node), Kind: record.NotReady, Nodes: []int{node}, Over: ready}})
	}
}

func healthID(node int) int { return -1 - node }
