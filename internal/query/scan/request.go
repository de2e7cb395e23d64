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
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/query/hosttags"
	"github.com/harborlight/tidemark/internal/query/pipeline"
	"github.com/harborlight/tidemark/internal/query/querypb"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// Method is the call that takes a Request and answers with a Reply.
const Method rpc.Method = "query.scan"

// Request asks a node to run some tasks on some of a tenant's partitions.
type Request struct {
	Tenant string
	// Generation says which tenant of the name is meant. It is nil if the coordinator is of release 0.1.0.
	Generation *uint64
	// ShardSize is the number of partitions that the coordinator believes the tenant to have.
	ShardSize int
	// Retention hides the tenant's older points. It is the coordinator's, since the node's own may be out of date.
	Retention time.Duration
	// SureTime is as in shard.Selection.
	SureTime   int64
	Background bool
	// WasQuick says that the rule's last evaluation took less than FastLaneLimit.
	WasQuick bool
	// Raw forbids reading downsampled points.
	Raw bool
	// MaxSeries and MaxPoints bound the reading of all tasks together; 0 is no limit.
	MaxSeries, MaxPoints int64
	// MaxWork bounds the time that the tasks would take if they had all of the node's cores; 0 is no limit.
	MaxWork time.Duration
	// CatchUpTimeout is how long to wait for replicas that are behind.
	CatchUpTimeout time.Duration
	// TellsApplied asks for Reply.Applied, in place of the sources' read indexes.
	TellsApplied bool
	// ChangesSince, unless it is 0, asks for Reply.Changes. It is a time on the partitions' clocks.
	ChangesSince int64
	Sources      []Source
	Tasks        []Task
	// Outlook, if set, asks for one more result after those of the tasks: see AppendLagging.
	Outlook *watermark.Outlook
	// Check asks for Reply.Hold. It is for a request without an Outlook.
	Check Check
	// CompleteBeyond, unless it is 0, has the tasks pass over the series whose watermarks are not beyond that time.
	CompleteBeyond int64
	// LaggingByTask asks for one such result for each task instead.
	LaggingByTask bool
	// Irreplaceable is what the node is told of Outlook.Irreplaceable.
	Irreplaceable bool
	// Slice restricts the tasks that list series or their points.
	Slice Slice
	// ReplicaLabel is shard.Selection's.
	ReplicaLabel string
	// Asker, unless it is 0, tells a rule from others with the same selectors.
	Asker uint64
	// Group, unless it is 0, names a rule group, for which the node may keep long windows.
	Group uint64
	// Revision, if set, lets the node keep large scans for their next refresh. It is that of the tenant's settings.
	Revision *uint64
	// FollowsTargets says that the coordinator can read the leads of pairs, and acts on Work.LateHalves.
	FollowsTargets bool
	// LateHalves and LateAfter are shard.Selection's.
	LateHalves []uint64
	LateAfter  int64

	// layout is the tenant's as the serving node knows it. It has no spans if the node does not.
	layout tenant.Layout
	// tenant is set with it, and so is the least watermark of the replicas that are read.
	tenant    *tenant.Tenant
	watermark int64
	// bytes is the memory that a decoded request holds. It can be large if the partners of a join are in it.
	bytes int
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
	Points      Kind = iota // a batch of package raw, in which a pair has the points of one window
	Series                  // a list of label sets
	LabelNames              // a list of names
	LabelValues             // a list of values
	Cardinality             // a shard.Cardinality in JSON
	Pipeline                // a pipeline.Result
	Halves                  // a batch of package raw, with the halves of pairs as they are stored
	Instants                // Points, but a pair has the points that an instant selector sees
	Windows                 // Points, but a pair comes as its halves, with their history
	Keys                    // eight bytes of a hash of some labels, for each series that may have points
	kinds
)

// Task is one selection, and what to do with it.
type Task struct {
	Kind       Kind
	Matchers   []*labels.Matcher
	MinT, MaxT int64    // inclusive
	Label      string   // for LabelValues
	Limit      int      // of a list's length; 0 is none
	KeysOn     []string // the labels of Keys
	// Tags, if set, gives the series their hosts' tags, and picks among them. A task of the kind Keys has none.
	Tags *hosttags.Join
	// Adjoins gives a pair's Points as in pair.Pair.Timeline. Only the coordinator knows of it, and chooses them.
	Adjoins bool

	// For a Pipeline:
	Pipeline *pipeline.Pipeline
	Split    SplitSteps
	// DeferAbove, unless 0, is the most series to read. A node that finds more only counts them.
	DeferAbove int
}

// Results is the number of results that a reply must have.
func (q *Request) Results() int {
	switch {
	case q.Outlook == nil:
		return len(q.Tasks)
	case q.LaggingByTask:
		return 2 * len(q.Tasks)
	default:
		return len(q.Tasks) + 1
	}
}

// Encode returns the body of a call. It fails only if the tenant's ID is not UTF-8.
func (q *Request) Encode() ([]byte, error) {
	m := &querypb.ScanRequest{
		Tenant: q.Tenant, ShardSize: uint32(q.ShardSize), Background: q.Background, WasQuick: q.WasQuick, Raw: q.Raw,
		ChangesSince: q.ChangesSince, LaggingByTask: q.LaggingByTask, Irreplaceable: q.Irreplaceable, Check: uint32(q.Check),
		Retention: int64(q.Retention), SureTime: q.SureTime, CompleteBeyond: q.CompleteBeyond, Generation: q.Generation,
		MaxSeries: q.MaxSeries, MaxPoints: q.MaxPoints, MaxWork: int64(q.MaxWork), CatchUpTimeout: int64(q.CatchUpTimeout),
		SliceFrom: q.Slice.From, SliceTo: q.Slice.To, ReplicaLabel: q.ReplicaLabel, Asker: q.Asker, Group: q.Group, Revision: q.Revision,
		FollowsTargets: q.FollowsTargets, LateHalves: q.LateHalves, LateAfter: q.LateAfter, TellsApplied: q.TellsApplied,
		WithoutJunctions: true, // Or a node of the last release would add them.
		Partitions:       make([]uint32, len(q.Sources)), ReadIndexes: make([]uint64, len(q.Sources)),
		Tasks: codec.AppendList(make([]byte, 0, 128*len(q.Tasks)), q.Tasks, appendTask),
	}
	for i, s := range q.Sources {
		m.Partitions[i] = uint32(s.Partition)
		m.ReadIndexes[i] = s.ReadIndex.Index
	}
	if q.Outlook != nil {
		m.Outlook = q.Outlook.Append(nil)
		m.PaceSince, m.PaceInterval = q.Outlook.Pace.Since, q.Outlook.Pace.Interval
		m.OverdueFrom, m.OverdueTo = q.Outlook.Overdue.From, q.Outlook.Overdue.To
		m.PromotedAt = q.Outlook.PromotedAt
		for _, s := range q.Outlook.Outages {
			m.Outages = append(m.Outages, s.From, s.To)
		}
	}
	return proto.Marshal(m)
}

// DecodeRequest reads what Encode wrote. It does not compile the matchers, which is work for the tenant's own turns.
func DecodeRequest(body []byte) (*Request, error) {
	var m querypb.ScanRequest
	if err := proto.Unmarshal(body, &m); err != nil {
		return nil, err
	}
	if len(m.ReadIndexes) != len(m.Partitions) || min(m.MaxSeries, m.MaxPoints, m.MaxWork) < 0 {
		return nil, fmt.Errorf("%w: a negative limit, or a partition without its read index", codec.ErrMalformed)
	}
	if m.Check != 0 && (m.Background || m.LaggingByTask || len(m.Outlook) > 0) {
		return nil, fmt.Errorf("%w: a rule asks for a dashboard's check", codec.ErrMalformed)
	}
	q := &Request{
		Tenant: m.Tenant, ShardSize: int(m.ShardSize), Background: m.Background, WasQuick: m.WasQuick, Raw: m.Raw,
		ChangesSince: m.ChangesSince, LaggingByTask: m.LaggingByTask, Irreplaceable: m.Irreplaceable, Check: Check(m.Check),
		Retention: time.Duration(m.Retention), SureTime: m.SureTime, Generation: m.Generation, Asker: m.Asker, Group: m.Group, Revision: m.Revision,
		FollowsTargets: m.FollowsTargets, LateHalves: m.LateHalves, LateAfter: m.LateAfter, TellsApplied: m.TellsApplied,
		MaxSeries: m.MaxSeries, MaxPoints: m.MaxPoints, MaxWork: time.Duration(m.MaxWork), CatchUpTimeout: time.Duration(m.CatchUpTimeout),
		Slice: Slice{From: m.SliceFrom, To: m.SliceTo}, ReplicaLabel: m.ReplicaLabel, Sources: make([]Source, len(m.Partitions)), bytes: len(body) + len(m.Tasks),
	}
	for i, p := range m.Partitions {
		q.Sources[i] = Source{Partition: model.Partition(p), ReadIndex: quorum.ReadIndex{Index: m.ReadIndexes[i]}}
	}
	if len(m.Outlook) > 0 {
		r := codec.NewReader(m.Outlook)
		q.Outlook = new(watermark.ReadOutlook(r))
		q.Outlook.Irreplaceable, q.CompleteBeyond = m.Irreplaceable, m.CompleteBeyond
		q.Outlook.Pace = watermark.Pace{Since: m.PaceSince, Interval: m.PaceInterval}
		q.Outlook.Overdue = watermark.Span{From: m.OverdueFrom, To: m.OverdueTo}
		q.Outlook.PromotedAt = m.PromotedAt
		for ends := range slices.Chunk(m.Outages, 2) {
			span := watermark.Span{From: ends[0], To: ends[len(ends)-1]}
			q.Outlook.Outages = append(q.Outlook.Outages, span)
		}
		if err := r.Finish(); err != nil {
			return nil, err
		}
	}
	r := codec.NewReader(m.Tasks)
	q.Tasks = make([]Task, r.Count(6))
	for i := range q.Tasks {
		q.Tasks[i] = readTask(r)
	}
	return q, r.Finish()
}

// Distinct returns the tasks without those that repeat an earlier one, and the place of each among those that are left.
func Distinct(tasks []Task) (distinct []Task, places []int) {
	places = make([]int, len(tasks))
	if len(tasks) < 2 {
		return slices.Clone(tasks), places
	}
	distinct = make([]Task, 0, len(tasks))
	seen := make(map[xxh3.Uint128]int, len(tasks))
	encoding := make([]byte, 0, 256)
	for i, t := range tasks {
		encoding = appendTask(encoding[:0], t)
		hash := xxh3.Hash128(encoding)
		place, ok := seen[hash]
		if !ok {
			place = len(distinct)
			seen[hash] = place
			distinct = append(distinct, t)
		}
		places[i] = place
	}
	return distinct, places
}

// appendTask encodes a task by hand, because every evaluation of every rule sends one to several nodes.
func appendTask(b []byte, t Task) []byte {
	kind := byte(t.Kind)
	if t.Tags != nil {
		kind |= hasTags
	}
	b = codec.AppendVarints(append(b, kind), t.MinT, t.MaxT)
	b = codec.AppendCount(codec.AppendString(b, t.Label), t.Limit)
	b = appendMatchers(b, t.Matchers)
	if t.Kind == Keys {
		b = codec.AppendList(b, t.KeysOn, codec.AppendString)
	}
	if t.Kind == Pipeline {
		b = codec.AppendUvarints(pipeline.Append(b, t.Pipeline), uint64(t.Split.From), uint64(t.Split.To), uint64(t.DeferAbove))
	}
	if t.Tags != nil {
		b = appendTags(b, t.Tags)
	}
	return b
}

func appendMatchers(b []byte, matchers []*labels.Matcher) []byte {
	b = codec.AppendCount(b, len(matchers))
	for _, m := range matchers {
		b = codec.AppendString(codec.AppendString(append(b, byte(m.Type)), m.Name), m.Value)
	}
	return b
}

func readMatchers(r *codec.Reader) []*labels.Matcher {
	all := make([]*labels.Matcher, r.Count(3))
	matchers := make([]labels.Matcher, len(all))
	for i := range all {
		kind := labels.MatchType(r.Byte())
		name := r.Text()
		value := r.Text()
		if kind > labels.MatchNotRegexp {
			r.Fail("matcher of kind %d", kind)
		}
		matchers[i] = labels.Matcher{Type: kind, Name: name, Value: value}
		all[i] = &matchers[i]
	}
	return all
}

func readTask(r *codec.Reader) Task {
	kind := r.Byte()
	t := Task{
		Kind: Kind(kind &^ hasTags), MinT: r.Varint(), MaxT: r.Varint(), Label: r.Text(), Limit: int(natural(r)),
		Matchers: readMatchers(r),
	}
	if t.Kind >= kinds {
		r.Fail("task of kind %d", t.Kind)
	}
	if t.Kind == Keys {
		t.KeysOn = codec.ReadList(r, (*codec.Reader).Text)
	}
	if t.Kind == Pipeline {
		t.Pipeline = pipeline.Read(r)
		t.Split = SplitSteps{int(natural(r)), int(natural(r))}
		t.DeferAbove = int(natural(r))
		if t.Split.From > t.Split.To || t.Split.To > t.Pipeline.Grid.Count {
			r.Fail("split steps outside their pipeline")
		}
	}
	if kind&hasTags != 0 {
		t.Tags = readTags(r)
	}
	return t
}

func natural(r *codec.Reader) int64 { return int64(min(r.Uvarint(), math.MaxInt64)) }
