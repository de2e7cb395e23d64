package partition

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/clock/timeline"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition/dashboard"
	"github.com/harborlight/tidemark/internal/partition/exemplars"
	"github.com/harborlight/tidemark/internal/partition/history"
	"github.com/harborlight/tidemark/internal/partition/metadata"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/partition/partitionpb"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/partition/usage"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/watermark"
)

// FormatVersion is the first byte of every entry and of the snapshot. The data folder has a version of its own, but
// a snapshot also leaves that folder in a backup, and must then still be recognized as another release's.
const FormatVersion = 5

// The kinds of entry.
const (
	kindWrite byte = iota + 1
	kindWatermark
	kindRules
	kindFence
	kindForget
	kindMetadata
	kindCut
	kindBlocks
	kindDeleteSeries
	kindDeleteTenant
	kindDashboard
	kindUsage
	kindExemplars
	kindPager
	kindRepeatedDeletion
	kindSave
	kindRecovery
	kindHistory
	kindEpoch
	kindWriteInPeriod
	kindLeastEpochs
	kindInheritedDeletion
)

// Replica is one node's copy of a partition.
type Replica struct {
	set       *Set
	id        model.Partition
	shard     *shard.Shard
	watermark *watermark.State
	rules     *rulestate.State
	fences    fences
	metadata  metadata.Store
	usage     usage.Store
	history   history.Store
	exemplars exemplars.Store
	pagers    pagerstate.State
	// timeline follows the watermark's clock. Only Apply and Capture use it.
	timeline timeline.Timeline
	// deletedTenants has the catalog version of each name's latest deletion. Only Apply and Capture use it.
	deletedTenants map[string]uint64
	// fencedAtDeletion has what FencedShardSize was at that deletion, for a recovery.
	fencedAtDeletion map[string]int
	knownDeletions   knownDeletions
	appliedDeletions knownDeletions
	leastEpochs      leastEpochs
	gapWrites        gapWrites
	// deleting holds a token while a deletion of series is being proposed.
	deleting chan struct{}
	bar      atomic.Pointer[bar]
	// recentDeletions has the IDs of the latest deletions of series that this replica has applied.
	recentDeletions recentDeletions
	opening         uint64 // is random. It is the replica's epoch, and stands for the deletions that a snapshot has brought
	datedDeletions  datedDeletions
	// deleters has the tenants that have deleted series. Only Apply and Capture use it.
	deleters map[string]bool
	// These keep late calls from taking effect. orders has an *rpc.Order for each orderKey.
	deletions *rpc.Order
	orders    sync.Map

	dashboards  dashboard.Store
	saves       saves
	recoveredAt atomic.Int64
	epochs      epochs
	tap         atomic.Pointer[Tap]
	tapped      []uint64 // tellTap's buffer

	endedSeries int // applyWrite counts here, so as not to allocate
}

// The host finds these by type assertions, so without these lines a changed signature would go unnoticed.
var (
	_ multiraft.UnsavedSizer = (*Replica)(nil)
	_ multiraft.LogSizer     = (*Replica)(nil)
)

// ID names the partition.
func (r *Replica) ID() model.Partition { return r.id }

// Shard returns the partition's points. Callers must only read it, since every change must go through the log.
func (r *Replica) Shard() *shard.Shard { return r.shard }

// Watermark returns the state that says how complete the points are. Callers must only read it.
func (r *Replica) Watermark() *watermark.State { return r.watermark }

// Mark returns a tenant's watermark in this replica.
func (r *Replica) Mark(t *tenant.Tenant) int64 { return r.watermark.Mark(t) }

// Outlook returns a tenant's outlook in this replica.
func (r *Replica) Outlook(t *tenant.Tenant) watermark.Outlook {
	return r.watermark.Outlook(watermark.TermsOf(t))
}

// ChangesSince says which of a tenant's points have stayed as they were since a time on the partition's clock.
func (r *Replica) ChangesSince(tenant string, since int64) shard.Changes {
	return r.shard.ChangesSince(tenant, since)
}

// Rules returns the state of the rule groups that this partition owns. Callers must only read it.
func (r *Replica) Rules() *rulestate.State { return r.rules }

// EachKeptTo is shard.Shard.EachKeptTo.
func (r *Replica) EachKeptTo(ctx context.Context, of shard.WrittenSeries, visit func(model.Labels) bool) error {
	return r.shard.EachKeptTo(ctx, of, visit)
}

// Written is shard.Shard.Written.
func (r *Replica) Written(tenant string) uint64 { return r.shard.Written(tenant) }

// Metadata returns the metric metadata of the tenants whose first partition this is. Callers must only read it.
func (r *Replica) Metadata() *metadata.Store { return &r.metadata }

// Usage returns the usage totals of the tenants whose first partition this is. Callers must only read it.
func (r *Replica) Usage() *usage.Store { return &r.usage }

// Exemplars returns those of the tenants whose first partition this is. Callers must only read it.
func (r *Replica) Exemplars() *exemplars.Store { return &r.exemplars }

// Status reports on the partition's log. It is zero if the host does not run it.
func (r *Replica) Status() multiraft.Status {
	host := r.set.host.Load()
	if host == nil {
		return multiraft.Status{}
	}
	status, _ := (*host).Status(multiraft.Group(r.id))
	return status
}

// ProposeWatermark proposes an entry for watermark.State.Apply. done is as for multiraft.Host.Propose.
func (r *Replica) ProposeWatermark(entry []byte, done func(result any, err error)) {
	r.propose(append(newEntry(kindWatermark, len(entry)), entry...), done)
}

// ProposeRules proposes an entry for rulestate.State.Apply. done is as for multiraft.Host.Propose.
func (r *Replica) ProposeRules(entry []byte, done func(result any, err error)) {
	r.propose(append(newEntry(kindRules, len(entry)), entry...), done)
}

// ProposeForget proposes to forget the series last written before a time on the partition's clock.
func (r *Replica) ProposeForget(before int64, done func(result any, err error)) {
	entry, err := encodeEntry(kindForget, &partitionpb.ForgetEntry{Before: before})
	if err != nil {
		done(nil, err)
		return
	}
	r.propose(entry, done)
}

// ProposeMetadata proposes an entry for metadata.Store.Apply, and waits until it is applied.
func (r *Replica) ProposeMetadata(ctx context.Context, entry []byte) error {
	_, err := r.proposeInOrder(ctx, r.deletions.Follow, append(newEntry(kindMetadata, len(entry)), entry...))
	return err
}

// ProposeUsage proposes an entry for usage.Store.Apply, and waits until it is applied.
func (r *Replica) ProposeUsage(ctx context.Context, entry []byte) error {
	_, err := r.proposeAndWait(ctx, append(newEntry(kindUsage, len(entry)), entry...))
	return err
}

func newEntry(kind byte, capacity int) []byte {
	return append(make([]byte, 0, 2+capacity), FormatVersion, kind)
}

func encodeEntry(kind byte, body proto.Message) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(newEntry(kind, proto.Size(body)), body)
}

// propose checks that an entry decodes before it proposes it, because one that does not would halt every replica.
func (r *Replica) propose(entry []byte, done func(result any, err error)) {
	if err := r.check(entry); err != nil {
		done(nil, err)
		return
	}
	r.proposeChecked(entry, done)
}

func (r *Replica) check(entry []byte) error {
	err := CheckEntry(entry)
	if err != nil {
		r.set.logger.Error("refused to propose a log entry that could not be applied; please report this bug",
			"partition", r.id, "error", err)
	}
	return err
}

func (r *Replica) proposeChecked(entry []byte, done func(result any, err error)) {
	host := r.set.host.Load()
	if host == nil {
		done(nil, &multiraft.NotLeader{})
		return
	}
	r.proposeEpoch(*host)
	(*host).Propose(multiraft.Group(r.id), entry, done)
}

// proposeAndWait proposes an entry, and returns the result of applying it.
func (r *Replica) proposeAndWait(ctx context.Context, entry []byte) (any, error) {
	done := newProposal()
	r.propose(entry, done.end)
	return done.await(ctx)
}

// Apply implements multiraft.StateMachine.
func (r *Replica) Apply(index uint64, entry []byte) (result any, err error) {
	in := codec.NewReader(entry)
	in.Version(FormatVersion)
	switch kind := in.Byte(); kind {
	case kindWrite:
		result, err = r.applyWrite(in)
	case kindWriteInPeriod:
		result, err = r.applyWriteInPeriod(in)
	case kindWatermark:
		result = r.watermark.Apply(in.Rest(), r.shard)
		r.followClock()
	case kindRules:
		result = r.rules.Apply(in.Rest())
	case kindFence:
		result, err = r.applyFence(in.Rest())
	case kindForget:
		err = r.applyForget(in.Rest())
	case kindMetadata:
		err = r.metadata.Apply(in.Rest())
	case kindUsage:
		err = r.usage.Apply(in.Rest(), r.deletedTenants)
	case kindExemplars:
		err = r.exemplars.Apply(in.Rest())
	case kindPager:
		result, err = r.pagers.Apply(in.Rest())
	case kindCut:
		err = r.applyCut(in.Rest())
	case kindBlocks:
		err = r.applyBlocks(in.Rest())
	case kindDeleteSeries:
		err = r.applyDeleteSeries(in.Rest())
	case kindRepeatedDeletion:
		err = r.applyRepeatedDeletion(in.Rest())
	case kindInheritedDeletion:
		result, err = r.applyInheritedDeletion(in.Uvarint(), in.Rest())
	case kindDeleteTenant:
		err = r.applyDeleteTenant(in.Rest())
	case kindDashboard:
		result, err = r.dashboards.Apply(in.Rest(), r.deletedTenants)
	case kindHistory:
		err = r.history.Apply(in.Rest(), r.deletedTenants)
	case kindSave:
		err = r.saves.apply(in.Rest())
	case kindEpoch:
		r.applyEpoch(in.Uvarint(), index)
	case kindLeastEpochs:
		err = r.applyLeastEpochs(in.Rest())
	case kindRecovery:
		err = r.applyRecovery(in.Rest())
	default:
		err = unknownKind(kind)
	}
	// The watermark and the rules return their errors as results.
	if malformed, ok := result.(error); ok {
		return nil, malformed
	}
	return result, cmp.Or(in.Err(), err, in.Finish())
}

// Capture implements multiraft.StateMachine. No entry is applied meanwhile, so whatever is large is encoded only by write.
func (r *Replica) Capture() (write func() (multiraft.Snapshot, error)) {
	snapshot := &partitionpb.Snapshot{
		Fences:         r.fences.snapshot(),
		Watermark:      r.watermark.Snapshot(),
		Usage:          r.usage.Snapshot(),
		DeletedTenants: r.snapshotDeletedTenants(),
		SaveMarks:      r.saves.snapshot(),
		Leaps:          r.snapshotLeaps(),
		RecoveredAt:    r.RecoveredAt(),
		Epochs:         r.Epochs(),
		Deleters:       r.snapshotDeleters(),
		LeastEpochs:    r.leastEpochs.snapshot(),
		GapWrites:      r.gapWrites.snapshot(),
	}
	encodeRules := r.rules.Capture()
	encodeMetadata, encodePagers := r.metadata.Capture(), r.pagers.Capture()
	encodeExemplars := r.exemplars.Capture()
	writeShard := r.shard.Capture()
	encodeDashboards := r.dashboards.Capture()
	encodeHistory := r.history.Capture()
	return func() (multiraft.Snapshot, error) {
		shardState, files, err := writeShard()
		if err != nil {
			return multiraft.Snapshot{}, err
		}
		snapshot.Shard = shardState
		snapshot.Rules, snapshot.Metadata, snapshot.Pagers = encodeRules(), encodeMetadata(), encodePagers()
		snapshot.Dashboards, err = encodeDashboards()
		if err != nil {
			return multiraft.Snapshot{}, err
		}
		snapshot.Exemplars = encodeExemplars()
		snapshot.History = encodeHistory()
		state, err := proto.MarshalOptions{}.MarshalAppend([]byte{FormatVersion}, snapshot)
		if err != nil {
			return multiraft.Snapshot{}, err
		}
		sums, err := blockSums(shardState)
		return multiraft.Snapshot{State: compress(state), Files: files, Sums: sums}, err
	}
}

func blockSums(shardState []byte) (sums []multiraft.File, _ error) {
	list, err := shard.SnapshotBlocks(shardState)
	if err != nil {
		return nil, err
	}
	for _, m := range list.Blocks {
		sums = append(sums, multiraft.File{Name: m.Name, Size: m.Size, Sum: m.Hash})
	}
	return sums, nil
}

// Unsaved implements multiraft.UnsavedSizer.
func (r *Replica) Unsaved() int64 { return r.shard.Unsaved() }

// LogPerSnapshot implements multiraft.LogSizer. A snapshot pays for each series, so it should have many points of each.
func (r *Replica) LogPerSnapshot() int64 {
	// That is 8 points by ID, and over 20 by serial number.
	const bytesPerSeries = 160
	return int64(r.shard.SeriesInMemory()) * bytesPerSeries
}

func (r *Replica) restore(dir vfs.FS, state []byte) error {
	r.deletions = rpc.NewOrder(r.term)
	shardState, err := r.restoreAllButShard(state)
	if err != nil {
		return err
	}
	r.shard, err = r.set.store.Open(r.id, dir, shardState)
	if err == nil {
		r.shard.SetTimeline(r.timeline)
	}
	return err
}

// restoreAllButShard restores the parts that need no files, and returns the shard's state. That is nil for a new
// partition.
func (r *Replica) restoreAllButShard(state []byte) (shardState []byte, err error) {
	r.deletedTenants, r.fencedAtDeletion, r.deleters = map[string]uint64{}, map[string]int{}, map[string]bool{}
	if len(state) == 0 {
		r.watermark = watermark.New()
		r.rules = rulestate.New()
		return nil, nil
	}
	snapshot, err := decodeSnapshot(state)
	if err != nil {
		return nil, err
	}
	if len(snapshot.Shard) == 0 {
		return nil, fmt.Errorf("%w: the shard's state is missing", codec.ErrMalformed)
	}
	r.fences.restore(snapshot.Fences)
	r.saves.marks = snapshot.SaveMarks
	r.recoveredAt.Store(snapshot.RecoveredAt)
	r.epochs.logged.Store(new(shard.Epochs(snapshot.Epochs)))
	r.restoreDeleters(snapshot.Deleters)
	r.leastEpochs.raise(snapshot.LeastEpochs...)
	for _, w := range snapshot.GapWrites {
		r.gapWrites.note(w.Tenant, w.Term, w.Oldest)
	}
	for _, d := range snapshot.DeletedTenants {
		r.deletedTenants[d.Tenant] = d.CatalogVersion
		r.fencedAtDeletion[d.Tenant] = int(d.FencedShardSize)
		r.knownDeletions.note(d.Tenant, d.CatalogVersion)
		r.appliedDeletions.note(d.Tenant, d.CatalogVersion)
	}
	if err := r.usage.Restore(snapshot.Usage); err != nil {
		return nil, err
	}
	r.watermark, err = watermark.Restore(snapshot.Watermark)
	if err != nil {
		return nil, err
	}
	r.restoreTimeline(snapshot.Leaps)
	if err := r.pagers.Restore(snapshot.Pagers); err != nil {
		return nil, err
	}
	r.rules, err = rulestate.Restore(snapshot.Rules)
	if err != nil {
		return nil, err
	}
	if err := r.history.Apply(snapshot.History, nil); err != nil {
		return nil, err
	}
	if err := r.dashboards.Restore(snapshot.Dashboards); err != nil {
		return nil, err
	}
	return snapshot.Shard, cmp.Or(r.metadata.Restore(snapshot.Metadata), r.exemplars.Restore(snapshot.Exemplars))
}

func decodeSnapshot(state []byte) (*partitionpb.Snapshot, error) {
	state, err := decompress(state)
	if err != nil {
		return nil, err
	}
	in := codec.NewReader(state)
	in.Version(FormatVersion)
	var snapshot partitionpb.Snapshot
	err = codec.UnmarshalStrict(in.Rest(), &snapshot)
	return &snapshot, cmp.Or(in.Err(), err)
}

// Close implements multiraft.StateMachine.
func (r *Replica) Close() {
	r.set.remove(r)
	r.shard.Close()
}
