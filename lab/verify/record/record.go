// Package record defines what a fault test writes down: everything that its
// clients sent and got back, and when faults were in force.
//
// A record is a sequence of events in the order they were noted. A batch is
// noted as Sent before it leaves, and every reply after it has arrived, so
// that order never makes the cluster look worse than it was. Durations count
// from the world's Start, on one monotonic clock; int64 times are Unix
// milliseconds. docs/formats/verify-record.md describes the file.
package record

import (
	"time"

	"github.com/harborlight/tidemark/lab/verify/world"
)

// Version is that of the events' format.
const Version = 2

// An Event has a time and exactly one of the other fields.
type Event struct {
	At time.Duration

	Begin    *Begin    `json:",omitempty"`
	Sent     *Batch    `json:",omitempty"`
	Tardy    *Batch    `json:",omitempty"` // the test's own machine took these scrapes too late
	Write    *Write    `json:",omitempty"`
	Read     *Read     `json:",omitempty"`
	Delete   *Delete   `json:",omitempty"`
	Change   *Change   `json:",omitempty"`
	Listing  *Listing  `json:",omitempty"`
	Page     *Page     `json:",omitempty"`
	Usage    *Usage    `json:",omitempty"`
	Notice   *Notice   `json:",omitempty"`
	Control  *Control  `json:",omitempty"`
	Fault    *Fault    `json:",omitempty"`
	NoQuorum *NoQuorum `json:",omitempty"`
	Backup   *Backup   `json:",omitempty"`
	Failure  *Failure  `json:",omitempty"`
	Phase    Phase     `json:",omitempty"`
}

// Begin opens every record.
type Begin struct {
	Version  int
	World    world.Spec
	Replicas int
	Scenario string `json:",omitempty"`
}

// Phase is a stage of the run. Faults are injected until Calm.
type Phase string

const (
	Calm  Phase = "calm"  // every fault is over; clients carry on until alerts have caught up
	Drain Phase = "drain" // alerts are judged as they stand; hosts send what they still have
	Audit Phase = "audit" // nothing is written any more; everything is read back
	// Restored comes only after a Backup: everything is read from another cluster, which was given the last one.
	Restored Phase = "restored"
	Done     Phase = "done"
)

// A Batch is a host's scrapes [From, To), each with all of the host's series.
type Batch struct{ Host, From, To int }

// NoNode stands for a load balancer that knew of no ready node.
const NoNode = -1

// UnknownNode stands for whichever node a real load balancer picked, when no answer came that would tell.
const UnknownNode = -2

// An Attempt is one HTTP request. It ended at its event's time.
type Attempt struct {
	Node   int
	Since  time.Duration // when the first attempt at the same thing began
	Start  time.Duration
	Status int    // 0 if no reply came
	Error  string `json:",omitempty"`
}

// OK reports whether the reply was a 2xx.
func (a Attempt) OK() bool { return a.Status/100 == 2 }

// Write is an attempt to send a batch.
type Write struct {
	Batch
	Attempt
	RetryAfter int `json:",omitempty"` // seconds; -1 if a 503 lacked the header

	// The attempt's first bytes were handed to the kernel between Left and LeftBy. Left is 0 if they never were.
	// These times excuse nothing, and are there for whoever traces a failure.
	Left, LeftBy time.Duration `json:",omitempty"`

	// Rewrite is an acknowledged batch sent again with other values, which must be refused and never show.
	Rewrite bool `json:",omitempty"`
	// Stale says that it carries stale markers, at the time of the first scrape that its host does not take.
	Stale bool `json:",omitempty"`
	// Abandoned says that the sender hung up on purpose, halfway through the body.
	Abandoned bool `json:",omitempty"`
}

// Read is an attempt to answer a question.
type Read struct {
	world.Question
	Attempt
	Strict bool `json:",omitempty"` // asked with partial_response=false
	// TenantWatermark is what /api/v1/watermark said just before the question was asked, or 0.
	TenantWatermark int64 `json:",omitempty"`
	Answer
}

// Answer is the content of a 2xx reply to a query.
type Answer struct {
	Complete  bool
	Warned    bool     `json:",omitempty"` // a warning starts with "incomplete:"
	OutOfDate bool     `json:",omitempty"` // a warning says that points may be so
	Watermark int64    // of the series that the question selects
	Series    []Series `json:",omitempty"`
}

// Series is one series of an answer. Key is a host, or a rack where the question groups by rack.
type Series struct {
	Key, Slot int
	Strange   string `json:",omitempty"` // its labels, if they are none that were sent
	Times     []int64
	Values    []float64
}

// Delete is noted once before a deletion is first asked for, without an Attempt, and then after each attempt.
type Delete struct {
	ID int
	world.Deletion
	Attempt *Attempt `json:",omitempty"`
}

// Notice is an alert as Alertmanager got it.
type Notice struct {
	Tenant int
	world.Alert
	Window           int64
	Points           int `json:",omitempty"` // the Metronome's value
	StartsAt, EndsAt int64
	Garbled          string `json:",omitempty"` // what is wrong with its labels or header
}

// Delayed is the alert by which Tidemark says that a tenant's alerts are waiting.
const Delayed world.Rule = "TidemarkAlertsDelayed"

// SourceSilent is the one that takes its place while senders may be late or dead.
const SourceSilent world.Rule = "TidemarkSourceSilent"

// SeriesLimit is the alert by which Tidemark says that a sender is stuck on its tenant's max_series.
const SeriesLimit world.Rule = "TidemarkSeriesLimit"

// Control is what an evaluator with a fixed delay found true of a rack at one window.
type Control struct {
	Rack     int
	Window   int64
	Complete bool
	Firing   []world.Alert `json:",omitempty"`
}

// Fault says that a fault is about to begin, or, if Over, that it has ended and its nodes serve again.
type Fault struct {
	ID   int
	Kind string
	Over bool `json:",omitempty"`

	Nodes   []int `json:",omitempty"` // that can't be counted on
	Tenants []int `json:",omitempty"` // that may be refused
	Retired bool  `json:",omitempty"` // the Nodes hold nothing and leave for good; it is never Over

	// Spares says that however many the Nodes are, every tenant but the Tenants keeps a majority in all its partitions.
	Spares bool `json:",omitempty"`
	// Bucket says that the bucket is failing. Answers that look back further than Recent may be slow or marked.
	// Other answers, and writes, are owed as ever.
	Bucket bool          `json:",omitempty"`
	Recent time.Duration `json:",omitempty"`
	// Gentle says that clients are promised not to notice.
	Gentle bool `json:",omitempty"`
}

// NotReady is the kind of fault that is inferred from a node's health check. It is noted late, not early.
const NotReady = "not-ready"

// NoQuorum says that from now until the given time no majority can put a new point on disk.
type NoQuorum struct{ Until time.Duration }

// Backup says that a backup has been taken, and when it began.
type Backup struct{ Began time.Duration }

// Failure is something that the cluster failed to do by itself, such as bring a node back.
type Failure struct{ What string }
