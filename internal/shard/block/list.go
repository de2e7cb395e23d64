// Package block defines the sealed blocks of a partition: their layout, the list that names
// them, and the policy by which they are merged and expired. It does no I/O of its own.
//
// A block is one immutable table with the points of one window of time and an index of
// their series. It is built once, by the partition's leader, and has the same name and bytes
// everywhere. docs/formats/block.md gives the layout.
//
// Invariants:
//   - A List is in the order of the log. Where two blocks have a point of one series at one
//     time, the earlier block's stands.
//   - Each point of a block has the first value that was sent for it in the block's first
//     period or later. [Insert] depends on this, and [WithConflicts] keeps it so.
//   - A List names only blocks of the version before it, or blocks whose names carry its
//     own version. [List.Garbage] depends on this.
package block

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/shard/block/blockpb"
)

// Meta describes a block well enough to decide, without opening it, whether to read, merge or drop it.
type Meta struct {
	blockstore.Ref
	FooterChecksum uint32
	MinT, MaxT     int64
	// Retention is what its tenants had when it was built. Tenants share a block only
	// with others of the same retention, so that it expires whole.
	Retention time.Duration
	Tenants   []Share // in order of number
	// NewSeries counts the series that had not been sealed before. After a merge it is the sum over the inputs.
	NewSeries uint64
	// Purged says that the block has no point that was deleted in this period or earlier.
	Purged uint64
	// Downsampled says that its series may also have downsampled rows.
	Downsampled bool
	// LossRecord says that its points are no data, but mark what damage took before it could be sealed. Each series in
	// it has lost points between its first and its last one here. It is never merged or rewritten.
	LossRecord bool
	Periods    Periods
}

// A Share is one tenant's part of a block.
type Share struct {
	Tenant uint32
	Bytes  int64
	Points uint64
}

// Overlaps reports whether the block may have points of a tenant in [minT, maxT].
func (m *Meta) Overlaps(tenant uint32, minT, maxT int64) bool {
	if m.MinT > maxT || m.MaxT < minT {
		return false
	}
	_, found := slices.BinarySearchFunc(m.Tenants, tenant, func(s Share, tenant uint32) int { return cmp.Compare(s.Tenant, tenant) })
	return found
}

// A List is all the blocks of a partition. Once it has been published it never changes.
type List struct {
	// ID is chosen with the first version. A partition that is reset, or that goes on from an old copy,
	// gets another, and so leaves its old blocks alone.
	ID      uint64
	Version uint64
	// Sealed is the last period whose points are in the blocks.
	Sealed uint64
	// Purged is the period of the last deletion whose points are gone from all the blocks.
	Purged uint64
	// Serial is the highest serial number of any series that has been sealed.
	Serial uint64
	// InBucket says that every block is in the bucket. Otherwise every replica keeps every block.
	InBucket bool
	Blocks   []*Meta
	// Predecessors are the earlier IDs that may still have objects in the bucket, of those that a leader gave up
	// because the head was lost or, in version 8, to go back to another list or for want of LatestListPointer.
	// An ID that was given up because the log itself had gone back is not among them.
	Predecessors []Predecessor
	Line         Line
}

// MayFollow reports whether the log accepts l after previous.
func (l *List) MayFollow(previous *List) bool {
	if l.HasHead() && l.Version != l.Line.Since {
		// The bucket has chosen it. A log that has gone back may have missed some versions.
		return l.Line.Seed == previous.Line.Seed && l.Version > previous.Version
	}
	regresses := (previous.InBucket && !l.InBucket) || (previous.HasHead() && !l.HasHead())
	return l.Version == previous.Version+1 && !regresses
}

// MayReplace reports whether a replica that reads from one list may read from l instead. It may have
// dropped its own files of the periods that its list has sealed, and the tombstones that it has purged.
func (l *List) MayReplace(served *List) bool {
	return l.Sealed >= served.Sealed && l.Purged >= served.Purged
}

const namePrefix = "%016x-%010d-"

var validName = regexp.MustCompile(`^[0-9a-f]{16}-[0-9]{10,20}-[0-9a-f]{16}\.block$`)

// NewName returns a name for a block that is built for this version of the list.
func (l *List) NewName() string {
	return fmt.Sprintf(namePrefix+"%016x.block", l.ID, l.Version, rand.Uint64())
}

// ObjectName is the name under which the list itself is saved in the bucket, once the log has accepted it.
func (l *List) ObjectName() string { return objectName(l.ID, l.Version) }

// LatestListPointer is the object that holds the ObjectName of the list that was saved last, for when a listing lags.
const LatestListPointer = "latest"

func objectName(id, version uint64) string { return fmt.Sprintf(namePrefix+"saved.list", id, version) }

// parseName returns the list that an object belongs to, and the version that it was made for.
func parseName(name string) (id, version uint64, ok bool) {
	_, err := fmt.Sscanf(name, namePrefix, &id, &version)
	return id, version, err == nil
}

// IsOfAList reports whether an object was made for some version of a list.
func IsOfAList(name string) bool {
	_, _, ok := parseName(name)
	return ok
}

// LatestLists returns the name of the latest saved list of each ID among the bucket's objects.
func LatestLists(objects []string) []string {
	latest := map[uint64]uint64{}
	for _, name := range objects {
		if id, version, ok := parseName(name); ok && name == objectName(id, version) {
			latest[id] = max(latest[id], version)
		}
	}
	var names []string
	for id, version := range latest {
		names = append(names, objectName(id, version))
	}
	slices.Sort(names)
	return names
}

// IsOvertaken reports whether the bucket's objects show that some log has already accepted a list with l's ID and version.
func (l *List) IsOvertaken(objects []string) bool {
	return slices.ContainsFunc(objects, func(name string) bool {
		id, version, ok := parseName(name)
		return ok && id == l.ID && (version > l.Version || name == l.ObjectName() || name == milestoneName(id, l.Version))
	})
}

// HasReplaced reports whether a block was built for this version of the list or an earlier one, and has since been merged, purged or has expired.
func (l *List) HasReplaced(name string) bool {
	id, version, ok := parseName(name)
	return ok && l.covers(id, version) && !l.Names(name)
}

// Names reports whether a block is one of the list's.
func (l *List) Names(name string) bool {
	return slices.ContainsFunc(l.Blocks, func(m *Meta) bool { return m.Name == name })
}

// Garbage returns those of the bucket's objects that neither l nor any later list can name.
// It is safe to ask any list that the log has accepted, however old: a block that is being
// uploaded for a later version has that version in its name.
//
// It fails if one of l's blocks is not among the objects. Either l is out of date, or the
// partition has been recovered from an old replica and the others may be all that is left.
// It then still returns the objects that are younger than every missing block, which cannot be what those were made of.
func (l *List) Garbage(objects []string) ([]string, error) {
	unseen := map[string]bool{}
	for _, m := range l.Blocks {
		unseen[m.Name] = true
	}
	kept := append(l.Milestones(), l.ObjectName())
	keeps := func(name string) bool { return slices.Contains(kept, name) }
	if l.HasHead() {
		keeps = isMilestone
	}
	var garbage []string
	for _, name := range objects {
		id, version, ok := parseName(name)
		replaced := ok && !unseen[name] && l.covers(id, version) && !keeps(name)
		if replaced || (l.HasHead() && name == LatestListPointer) {
			garbage = append(garbage, name)
		}
		delete(unseen, name)
	}
	// A predecessor's block may be what a missing one was merged into, or be named by a list of the log that this one is a copy of.
	if len(unseen) > 0 || slices.ContainsFunc(l.Predecessors, func(p Predecessor) bool { return p.isOvertaken(objects) }) {
		garbage = slices.DeleteFunc(garbage, func(name string) bool { return !hasID(name, l.ID) })
	}
	var err error
	for missing := range unseen {
		err = fmt.Errorf("the bucket lacks %d of the partition's blocks, such as %s", len(unseen), missing)
		_, built, _ := parseName(missing)
		garbage = slices.DeleteFunc(garbage, func(name string) bool {
			_, version, _ := parseName(name)
			return version <= built
		})
	}
	return garbage, err
}

// Encode returns the list as a blockpb.List.
func (l *List) Encode() []byte {
	message := &blockpb.List{Id: l.ID, Version: l.Version, Sealed: l.Sealed, Purged: l.Purged, Serial: l.Serial, InBucket: l.InBucket}
	message.LineSeed, message.LineSince, message.SetAside = l.Line.Seed, l.Line.Since, l.Line.SetAside
	for _, p := range l.Predecessors {
		message.Predecessors = append(message.Predecessors, &blockpb.Predecessor{Id: p.ID, Version: p.Version, Sealed: p.Sealed, Purged: p.Purged, Doubted: p.Doubted, Serial: p.Serial})
	}
	for _, m := range l.Blocks {
		b := &blockpb.Block{
			Name: m.Name, Size: m.Size, HashHigh: m.Hash.Hi, HashLow: m.Hash.Lo, FooterChecksum: m.FooterChecksum,
			MinTime: m.MinT, MaxTime: m.MaxT, RetentionNanoseconds: int64(m.Retention), NewSeries: m.NewSeries, Purged: m.Purged,
			Downsampled: m.Downsampled, LossRecord: m.LossRecord, FirstPeriod: m.Periods.First, LastPeriod: m.Periods.Last,
		}
		for _, s := range m.Tenants {
			b.Tenants = append(b.Tenants, s.Tenant)
			b.TenantBytes = append(b.TenantBytes, s.Bytes)
			b.TenantPoints = append(b.TenantPoints, s.Points)
		}
		message.Blocks = append(message.Blocks, b)
	}
	data, _ := proto.Marshal(message) // It fails only on a string that is not UTF-8, and names are ASCII.
	return data
}

// DecodeList is the inverse of Encode.
func DecodeList(data []byte) (*List, error) {
	var message blockpb.List
	if err := codec.UnmarshalStrict(data, &message); err != nil {
		return nil, fmt.Errorf("reading a list of blocks: %w", err)
	}
	l := &List{ID: message.Id, Version: message.Version, Sealed: message.Sealed, Purged: message.Purged, Serial: message.Serial, InBucket: message.InBucket}
	l.Line = Line{Seed: message.LineSeed, Since: message.LineSince, SetAside: LatestLists(message.SetAside)}
	for _, p := range message.Predecessors {
		l.Predecessors = append(l.Predecessors, Predecessor{ID: p.Id, Version: p.Version, Sealed: p.Sealed, Purged: p.Purged, Doubted: p.Doubted, Serial: p.Serial})
	}
	for _, b := range message.Blocks {
		n := len(b.Tenants)
		if !validName.MatchString(b.Name) || b.Size <= 0 || len(b.TenantBytes) != n || len(b.TenantPoints) != n || !slices.IsSorted(b.Tenants) {
			return nil, errors.New("a list of blocks describes a malformed block")
		}
		m := &Meta{
			Ref:            blockstore.Ref{Name: b.Name, Size: b.Size, Hash: xxh3.Uint128{Hi: b.HashHigh, Lo: b.HashLow}},
			FooterChecksum: b.FooterChecksum, MinT: b.MinTime, MaxT: b.MaxTime,
			Retention: time.Duration(b.RetentionNanoseconds), Tenants: make([]Share, n), NewSeries: b.NewSeries, Purged: b.Purged,
			Downsampled: b.Downsampled, LossRecord: b.LossRecord, Periods: Periods{First: b.FirstPeriod, Last: b.LastPeriod},
		}
		for i := range n {
			m.Tenants[i] = Share{Tenant: b.Tenants[i], Bytes: b.TenantBytes[i], Points: b.TenantPoints[i]}
		}
		l.Blocks = append(l.Blocks, m)
	}
	return l, nil
}
