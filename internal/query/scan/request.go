// Package scan is one node's part in a query: the request that it gets, the reading of its shards, and its reply.
//
// For each partition in a request, a node waits until its replica has applied the read index, takes the watermark,
// reads the series, and then checks that the replica was not replaced meanwhile. So a reply holds every point that
// the read index and the reply's watermark promise. If a node cannot do that for a partition it refuses the
// partition, and the reply holds nothing of it.
//
// docs/formats/query.md describes the bytes.
package scan

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/query/pipeline"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark"
)

// Method is the call that takes a Request and answers with a Reply.
const Method rpc.Method = "query.scan"

const wireVersion = 5

// Request asks a node to run some tasks on some of a tenant's partitions.
type Request struct {
	Tenant string
	// ShardSize is the number of partitions that the coordinator believes the tenant to have.
	ShardSize  int
	Background bool
	// MaxSeries and MaxPoints bound the reading of all tasks together; 0 is no limit.
	MaxSeries, MaxPoints int64
	// MaxWork bounds the time that the tasks would take if they had all of the node's cores; 0 is no limit.
	MaxWork time.Duration
	// CatchUpTimeout is how long to wait for replicas that are behind.
	CatchUpTimeout time.Duration
	Sources        []Source
	Tasks          []Task
	// Outlook, if set, asks for one more result after those of the tasks: see AppendDoubts.
	Outlook *watermark.Outlook
}

// Source is a partition to read. With a zero ReadIndex, whatever the replica has will do.
type Source struct {
	Partition model.Partition
	ReadIndex quorum.ReadIndex
}

// Kind says what a task wants, and so what its result is.
type Kind byte

// The kinds of task.
const (
	Points      Kind = iota // a batch of package raw
	Series                  // a list of label sets
	LabelNames              // a list of names
	LabelValues             // a list of values
	Cardinality             // a shard.Cardinality in JSON
	Pipeline                // a pipeline.Result
	kinds
)

// Task is one selection, and what to do with it.
type Task struct {
	Kind       Kind
	Matchers   []*labels.Matcher
	MinT, MaxT int64  // inclusive
	Label      string // for LabelValues
	Limit      int    // of a list's length; 0 is none

	// For a Pipeline:
	Pipeline *pipeline.Pipeline
	Split    SplitSteps
	// DeferAbove, unless 0, is the most series to read. A node that finds more only counts them.
	DeferAbove int
}

// Results is the number of results that a reply must have.
func (q *Request) Results() int {
	if q.Outlook != nil {
		return len(q.Tasks) + 1
	}
	return len(q.Tasks)
}

// Encode returns the body of a call.
func (q *Request) Encode() []byte {
	b := append(make([]byte, 0, 128+8*len(q.Sources)+128*len(q.Tasks)), wireVersion)
	b = codec.AppendBool(codec.AppendString(b, q.Tenant), q.Background)
	for _, n := range [...]int64{int64(q.ShardSize), q.MaxSeries, q.MaxPoints, int64(q.MaxWork), int64(q.CatchUpTimeout)} {
		b = binary.AppendUvarint(b, uint64(n))
	}
	b = codec.AppendBool(b, q.Outlook != nil)
	if q.Outlook != nil {
		b = q.Outlook.Append(b)
	}
	b = codec.AppendCount(b, len(q.Sources))
	for _, s := range q.Sources {
		b = quorum.AppendReadIndex(binary.AppendUvarint(b, uint64(s.Partition)), s.ReadIndex)
	}
	b = codec.AppendCount(b, len(q.Tasks))
	for _, t := range q.Tasks {
		b = binary.AppendVarint(binary.AppendVarint(append(b, byte(t.Kind)), t.MinT), t.MaxT)
		b = binary.AppendUvarint(codec.AppendString(b, t.Label), uint64(t.Limit))
		b = codec.AppendCount(b, len(t.Matchers))
		for _, m := range t.Matchers {
			b = codec.AppendString(codec.AppendString(append(b, byte(m.Type)), m.Name), m.Value)
		}
		if t.Kind == Pipeline {
			b = codec.AppendUvarints(pipeline.Append(b, t.Pipeline), uint64(t.Split.From), uint64(t.Split.To), uint64(t.DeferAbove))
		}
	}
	return b
}

// DecodeRequest reads what Encode wrote. It does not compile the matchers, which is work for the tenant's own turns.
func DecodeRequest(body []byte) (*Request, error) {
	r := codec.NewReader(body)
	r.Version(wireVersion)
	q := &Request{
		Tenant: r.Text(), Background: r.Bool(),
		ShardSize: int(natural(r)), MaxSeries: natural(r), MaxPoints: natural(r),
		MaxWork: time.Duration(natural(r)), CatchUpTimeout: time.Duration(natural(r)),
	}
	if r.Bool() {
		q.Outlook = new(watermark.ReadOutlook(r))
	}
	q.Sources = make([]Source, r.Count(2))
	for i := range q.Sources {
		q.Sources[i] = Source{Partition: model.Partition(r.Uvarint()), ReadIndex: quorum.DecodeReadIndex(r)}
	}
	q.Tasks = make([]Task, r.Count(6))
	for i := range q.Tasks {
		q.Tasks[i] = readTask(r)
	}
	return q, r.Finish()
}

func readTask(r *codec.Reader) Task {
	t := Task{
		Kind: Kind(r.Byte()), MinT: r.Varint(), MaxT: r.Varint(), Label: r.Text(), Limit: int(natural(r)),
		Matchers: make([]*labels.Matcher, r.Count(3)),
	}
	if t.Kind >= kinds {
		r.Fail("task of kind %d", t.Kind)
	}
	for i := range t.Matchers {
		kind := labels.MatchType(r.Byte())
		name := r.Text()
		value := r.Text()
		if kind > labels.MatchNotRegexp {
			r.Fail("matcher of kind %d", kind)
		}
		t.Matchers[i] = &labels.Matcher{Type: kind, Name: name, Value: value}
	}
	if t.Kind == Pipeline {
		t.Pipeline = pipeline.Read(r)
		t.Split = SplitSteps{int(natural(r)), int(natural(r))}
		t.DeferAbove = int(natural(r))
		if t.Split.From > t.Split.To || t.Split.To > t.Pipeline.Grid.Count {
			r.Fail("split steps outside their pipeline")
		}
	}
	return t
}

func natural(r *codec.Reader) int64 { return int64(min(r.Uvarint(), math.MaxInt64)) }
