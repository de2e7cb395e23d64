// Package fault draws faults from a seed and inflicts them on a cluster.
//
// Every fault stays within what Tidemark promises to survive: at most one disk
// is lost, damaged or set back at a time, and the next fault on a node waits
// until the cluster is whole again. A fault is noted before it begins, and as
// over only once its nodes serve again, so the checker never expects too much.
package fault

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborlight/tidemark/lab/verify/world"
)

// Kind is a kind of fault.
type Kind string

// lab/verify/README.md describes each kind.
const (
	Kill         Kind = "kill"
	KillMajority Kind = "kill-majority"
	KillAll      Kind = "kill-all"
	Restart      Kind = "restart"
	RestartAll   Kind = "restart-all"
	Pause        Kind = "pause"
	Stutter      Kind = "stutter"

	Wipe    Kind = "wipe"
	Amnesia Kind = "amnesia"
	OldDisk Kind = "old-disk"
	Relapse Kind = "relapse"
	BitRot  Kind = "bit-rot"

	HiddenRelapse Kind = "hidden-relapse"
	LateMount     Kind = "late-mount"

	Isolate Kind = "isolate"
	Deaf    Kind = "deaf"
	Mute    Kind = "mute"
	CutLink Kind = "cut-link"
	Shatter Kind = "shatter"
	Lossy   Kind = "lossy"

	SlowDisk     Kind = "slow-disk"
	StalledDisk  Kind = "stalled-disk"
	FullDisk     Kind = "full-disk"
	StalledDisks Kind = "stalled-disks"
	FullDisks    Kind = "full-disks"
	ClockAhead   Kind = "clock-ahead"
	ClockBehind  Kind = "clock-behind"

	SlowReads     Kind = "slow-reads"
	BucketDown    Kind = "bucket-down"
	BucketSlow    Kind = "bucket-slow"
	BucketDamaged Kind = "bucket-damaged"

	StallPartition Kind = "stall-partition"
	Failover       Kind = "failover"

	Starve           Kind = "starve"
	RollingRestart   Kind = "rolling-restart"
	ZoneDown         Kind = "zone-down"
	CatalogDown      Kind = "catalog-down"
	Outstay          Kind = "outstay"
	OldCatalog       Kind = "old-catalog"
	LateCalls        Kind = "late-calls"
	WrongDate        Kind = "wrong-date"
	WrongDateAndKill Kind = "wrong-date-and-kill"

	EditRules    Kind = "edit-rules"
	Backup       Kind = "backup"
	Join         Kind = "join"
	Drain        Kind = "drain"
	Reshard      Kind = "reshard"
	Refuse       Kind = "refuse"
	ReceiverDown Kind = "receiver-down"
	Burst        Kind = "burst"
	Flood        Kind = "flood"
)

// Kinds lists every kind that can be inflicted with the given means: control
// of the nodes' processes and disks, and the endpoint of a build with faults.
func Kinds(machines, endpoint bool) []Kind {
	kinds := []Kind{Reshard, Refuse, ReceiverDown, Burst, Flood}
	if machines {
		kinds = append(kinds, Kill, KillMajority, KillAll, Restart, RestartAll, Pause, Stutter, Wipe, OldDisk, BitRot, Join, Drain)
	}
	if endpoint {
		kinds = append(kinds, Isolate, Deaf, Mute, CutLink, Shatter, Lossy, SlowDisk, StalledDisk, FullDisk,
			StalledDisks, FullDisks, ClockAhead, ClockBehind, StallPartition)
	}
	if machines && endpoint {
		kinds = append(kinds, Amnesia, Relapse, Failover)
	}
	return kinds
}

// OnRequest lists the kinds that a mix has only if they are named. Some need a cluster of a certain shape.
func OnRequest(machines bool) []Kind {
	if machines {
		return []Kind{EditRules, Backup, Starve, RollingRestart, ZoneDown, CatalogDown, Outstay, WrongDate, WrongDateAndKill,
			SlowReads, BucketDown, BucketSlow, BucketDamaged, OldCatalog, LateCalls, HiddenRelapse, LateMount}
	}
	return []Kind{EditRules, Failover, OldCatalog, LateCalls}
}

// A Step is one fault.
type Step struct {
	Kind       Kind
	After, For time.Duration // After counts from the end of the track's last step
	Pick       uint64        // decides its victims
	// Aimed has a stall pass over partitions that hold less than their share of the series that the first rack's rules read.
	Aimed bool `json:",omitempty"`
}

func (s Step) String() string { return fmt.Sprintf("%s for %s", s.Kind, s.For.Round(time.Second/10)) }

// A Plan is tracks of steps. Tracks run side by side, and the steps of each one after another.
type Plan [][]Step

// Length is how long the plan takes if every node recovers at once.
func (p Plan) Length() (longest time.Duration) {
	for _, track := range p {
		var length time.Duration
		for _, s := range track {
			length += s.After + s.For
		}
		longest = max(longest, length)
	}
	return longest
}

// Kinds lists the kind of each step.
func (p Plan) Kinds() (kinds []Kind) {
	for _, s := range slices.Concat(p...) {
		kinds = append(kinds, s.Kind)
	}
	return kinds
}

// Surges says when the plan's bursts and floods happen, in a world of so many hosts.
// They need a track of their own, since their times can't slip.
func (p Plan) Surges(hosts int) []world.Surge {
	var surges []world.Surge
	for _, track := range p {
		var at time.Duration
		for _, s := range track {
			at += s.After
			switch s.Kind {
			case Burst: // in proportion, three million series to the stand-in's five
				surges = append(surges, world.Surge{Role: world.Burst, At: at, For: s.For, Hosts: max(hosts*3/5, 500)})
			case Flood:
				surges = append(surges, world.Surge{Role: world.Flood, At: at, For: s.For, Hosts: max(hosts/2000, 8)})
			}
			at += s.For
		}
	}
	return surges
}

// Mixed draws a plan that fills the given time. Faults on nodes follow one
// another while operators' changes and a tenant's surges go on beside them.
// No kind comes twice before every kind of its track has come once.
func Mixed(seed uint64, kinds []Kind, length time.Duration, speed int) Plan {
	var onNodes, changes, surges []Kind
	for _, k := range kinds {
		switch k {
		case Join, Drain, Reshard, Refuse, ReceiverDown, EditRules, Backup, BucketDown, BucketSlow, BucketDamaged:
			changes = append(changes, k)
		case Burst, Flood:
			surges = append(surges, k)
		default:
			onNodes = append(onNodes, k)
		}
	}
	rnd := rand.New(rand.NewPCG(seed, 3))
	minute := time.Minute / time.Duration(speed)
	// Elections and timeouts take as long at any speed, so some faults must outlast them.
	longest := max(minute*3/4, 16*time.Second)
	return Plan{
		deal(rnd, onNodes, length, minute, longest),
		deal(rnd, changes, length, min(5*minute, length/time.Duration(len(changes)+1)), minute),
		deal(rnd, surges, length, length*2/5, minute),
	}
}

// deal fills a track from a deck, with gaps and faults of up to the given lengths.
func deal(rnd *rand.Rand, deck []Kind, length, gap, longest time.Duration) []Step {
	const shortest = 2 * time.Second
	deck = slices.Sorted(slices.Values(deck))
	var track []Step
	for i := 0; len(deck) > 0; i++ {
		if i%len(deck) == 0 {
			rnd.Shuffle(len(deck), func(a, b int) { deck[a], deck[b] = deck[b], deck[a] })
		}
		s := Step{Kind: deck[i%len(deck)], After: time.Duration(rnd.Float64() * float64(gap)), Pick: rnd.Uint64()}
		length -= s.After
		if length < shortest {
			break
		}
		s.For = min(shortest+time.Duration(rnd.Float64()*float64(longest-shortest)), length)
		length -= s.For
		track = append(track, s)
	}
	return track
}
