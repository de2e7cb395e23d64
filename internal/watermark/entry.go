package watermark

import (
	"github.com/harborlight/tidemark/internal/clock/timeline"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
)

// A Tick is what a partition's leader writes into the log each second.
type Tick struct {
	// Now is the cluster's time as the leader sees it. The clock goes no further.
	Now int64
	// All, unless it is zero, says that every intake on version IntakesVersion of the
	// partition's list has sent a heartbeat at or after this time. Only those with news are in Heartbeats.
	All            int64
	IntakesVersion uint64
	Heartbeats     []Heartbeat
	// Lost are the intakes that have fallen silent, and Removed those that are away and no longer members of the cluster.
	Lost, Removed []rpc.NodeID
	// Gone are intakes, lost now or earlier, whose processes are known to have ended.
	Gone []rpc.NodeID
	// Reports and SerialReports say which sources have been heard. GivenUp is what State.Hopeless returned.
	Reports       []Report
	SerialReports []SerialReport
	GivenUp       []uint64
	Way           Way
	// Moved is what State.AddMoved gave. It needs cluster version 10.
	Moved []uint64
	// EarlierLeaps are those that the leader's node knows of, if the partition has no clock yet. They need cluster version 11.
	EarlierLeaps []timeline.Leap
	// MostStopped says that most tenants have just stopped writing, which is a failure on the senders' way.
	MostStopped bool

	// The fields from here to LongestHorizon are for the rules of version 8.

	// PresumedGone are those of Gone that are only known to refuse connections. Running are those of earlier ticks that may be running after all.
	PresumedGone, Running []rpc.NodeID
	// LongHorizons has the partition's tenants for which Terms.HasLongHorizon, if the tick may record a loss.
	// From versionRememberedLosses on it has all of them, and is also set if Running is, or if State.HasManyLosses.
	LongHorizons map[string]int64
	// LongestHorizon, unless it is zero, is the new value of State.LongestHorizon.
	LongestHorizon int64
	// Version, unless it is zero, is the cluster version by whose rules the partition applies this entry and all that follow.
	Version release.Version
}

// A Heartbeat is an intake's word that every request it had seen by At was
// acknowledged, rejected for good, or is under one of its holds.
type Heartbeat struct {
	Intake rpc.NodeID
	// Epoch changes whenever the intake may have missed senders without a record:
	// it restarted, was paused, or told its load balancer to stay away.
	Epoch int64
	At    int64
	// Through, unless it is zero, is an earlier time to which that word applies, because some holds are still to come.
	// It needs cluster version 11.
	Through int64
	// Name is the address at which senders know the intake.
	Name string
	Zone string
	// Resumes, unless it is zero, is the epoch before this one, which only a short pause has ended.
	Resumes int64
	// Unready says that it has yet to tell load balancers to come.
	Unready bool
	// Leaving says that it still serves, but has told load balancers to stay away. Goodbye follows.
	Leaving, Goodbye bool
	// Split says that the nodes which it cannot reach may be a majority of some partition, and so be serving.
	Split bool
	Ingress
	Holds []Hold
	// Stored are requests that it has accepted, and that a partition may be awaiting as retries.
	Stored []Retry
}

// HasNews reports whether the heartbeat says more than that its intake goes on as before.
func (hb *Heartbeat) HasNews() bool {
	stopping, hindered := hb.Leaving || hb.Goodbye, hb.Split || hb.Unreachable || hb.Unvisited
	return stopping || hindered || hb.Through != 0 || len(hb.Holds)+len(hb.Stored) > 0
}

// A Retry is a request that was stored, and resembles one that had failed.
type Retry struct {
	Upload
	Identity Identity
}

// An Upload identifies a write request across its tries.
type Upload struct {
	// Key is a hash of its first point or, if it was not read, of its sender. It is zero if nothing is known.
	Key uint64
	// Prefix is a hash of its length and the start of its body, or zero if too little arrived.
	Prefix uint64
	// Length is that of its body. A retry may have gained points, but a shorter one does not stand for it.
	Length int64
}

// Kind is what an intake saw that made it place a hold.
type Kind uint8

// The kinds of hold.
const (
	Refused  Kind = iota // Tidemark could not take a request, and may have failed any sender of the tenant
	InFlight             // a request has no answer yet
	Backlog              // a request was accepted late, so more may follow
	Failed               // a request will be sent again for a reason of its own: its sender went away, or it had series beyond a limit

	// These hold nothing, and need cluster version 10. They say that the tenant writes over gRPC: see channel.go.
	Channel        // the sender's connection ends at the intake
	ProxiedChannel // it ends at a proxy, which picks an intake for each call

	// These name no tenant, and need cluster version 11: see crowds.go.
	AllRefused // the intake refuses most tenants
	AllBehind  // any tenant's writes may be in a queue, so the partition's clock must not pass From
)

// IsForAll reports whether a hold of the kind stands for those of a crowd of tenants.
func (k Kind) IsForAll() bool { return k == AllRefused || k == AllBehind }

// isFailure reports whether the sender has been left to try again.
func (k Kind) isFailure() bool { return k == Refused || k == Failed }

func (k Kind) isChannel() bool { return k == Channel || k == ProxiedChannel }

// HoldQueue is the Reason of a backlog that no request of the tenant's has shown: its writes may be waiting in front of
// the intake, as those of others do.
const HoldQueue = "queue"

// A Hold asks a partition to keep one tenant's watermark back until its clock reaches Until.
type Hold struct {
	Terms
	Kind Kind
	// Points between From and To are on their way. A refusal has no To: it holds all that come later.
	From, To int64
	// Identity says whose they are. A refusal has none.
	Identity Identity
	// Unread says that those times are a guess, since the request was not decoded. It may be a retry, with older points.
	Unread bool
	// Upload is the request that failed or is unread, if the hold is for only one.
	Upload Upload
	// NewSeries describe the series of the request that a limit kept from being created.
	NewSeries Patterns
	// Streams are all those that the points belong to, or none if that is not known.
	Streams []Stream
	// BacklogSeries is one series of a backlog. If Longest is set, the hold lasts beyond Until for as
	// long as that series is not written again, but not beyond Longest.
	BacklogSeries model.SeriesID
	Longest       int64
	// Seen is when the intake saw the cause. A release voids what was seen before it.
	Seen, Until int64
	// An empty Detail leaves the last one standing.
	Sender, Reason, Detail string
}
