// Package release names this build of Tidemark, and says which other builds it can share a cluster with.
//
// Each format on disk and between nodes has a version of its own, which tells a reader what it is looking at. The
// cluster version tells a writer which of those it may use. A cluster has one, in its catalog, and it rises only on
// the operator's word. So a new release behaves as the one before it did until then, and can be exchanged for it.
//
// Invariants:
//   - A build reads all that is written at any cluster version in its Supported range, whatever the cluster's is now.
//   - A build writes a format only if the cluster's version is at least the one that introduced it.
//   - A release supports the newest cluster version of the release before it.
//
// CONTRIBUTING.md has the steps for changing a format.
package release

import (
	"fmt"
	"runtime/debug"
	"time"
)

// number is that of the first heading in CHANGELOG.md.
const number = "0.3.0-dev"

// Name returns the release's number, followed by the commit that it was built from if that is known.
func Name() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%s+%.7s", number, setting.Value)
			}
		}
	}
	return number
}

// NotBefore returns a date that had passed before any release was made. It is not the commit's own, since the clock that
// dated that may have been wrong too.
func NotBefore() time.Time { return time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC) }

// A Version is a cluster version: a set of formats that all nodes of a cluster can read.
type Version int

// The cluster versions whose formats this build writes.
const (
	// V8 is the version of the last release, from which an upgrade rolls.
	V8 Version = 8
	// V9 has every format that is new in this release.
	V9 Version = 9
)

// WritesV8 reports whether a node must still write the last release's formats, and behave as that release does
// wherever replicas must agree. It is the one switch in front of the code in the files named v8_*.go.
func (v Version) WritesV8() bool { return v < V9 }

// The cluster versions, each named for what it introduced.
const (
	// FirstFormats are those of release 0.1.0.
	FirstFormats Version = 1
	// CompressedSnapshots has the state in a partition's snapshot compressed.
	CompressedSnapshots Version = 2
	// RelabelStages has label_replace in the pipelines that a query sends to the nodes.
	RelabelStages Version = 2
	// BoundedCatalog has each change of the catalog say how much room the tenants have there.
	BoundedCatalog Version = 2
	// BucketOrigins has the lists and documents in the bucket say which tenant of each name they belong to.
	BucketOrigins Version = 2
	// SerialBatches lets a log entry name series by their serial numbers.
	SerialBatches Version = 2
	// LaggingByTask lets a scan ask for the lagging series of each of its tasks apart, so that rules can be evaluated early together.
	LaggingByTask Version = 2
	// IrreplaceableSeries lets a scan say that a recorded series which has come back need not wait for one that may have replaced it.
	IrreplaceableSeries Version = 2
	// RuleFlows has the catalog say what each rule group reads and writes, so that only its leader need parse it.
	RuleFlows Version = 2
	// TenantGenerations has writes, calls to a tenant's stores and changes of the catalog say which tenant of the name they are for.
	TenantGenerations Version = 3
	// BoundRetentions has a change of retention reach a tenant's first partition, whose replicas tell it to queries that lack the catalog.
	BoundRetentions Version = 4
	// UnconfirmedRetentions has a catalog that was revived say so, so that no point is dropped by a retention that may be outdated.
	UnconfirmedRetentions Version = 4
	// DeletedShardSizes has a partition's snapshot say how far each deleted tenant had been widened, for a catalog that has forgotten that.
	DeletedShardSizes Version = 4
	// ClockLeaps has a partition's snapshot say where its clock has leapt, so that points are dropped only by time that has passed.
	ClockLeaps Version = 4
	// PagerFences has a partition remember that a tenant's pager was deleted, so that it refuses changes which are meant for that one.
	PagerFences Version = 3
	// BindingSettings lets a node ask others to confirm that they have a change of the catalog.
	BindingSettings Version = 3
	// KnownSeries lets an intake ask a partition whether it has some series, so that those which resharding has moved do not count as new.
	KnownSeries Version = 3
	// SeriesSlices lets a scan ask for only a slice of the series that it selects.
	SeriesSlices Version = 3
	// UnmergedHalves lets a scan ask for the halves of pairs as they are stored.
	UnmergedHalves Version = 3
	// ConflictingDeltas lets a leader answer that a delta does not count, because its series has another for that time.
	ConflictingDeltas Version = 4
	// JointGrowth takes a group from one voter to three in a single, joint change of members.
	JointGrowth Version = 3
	// TermHistory has a snapshot's manifest say where the terms of its log began.
	TermHistory Version = 3
	// RecordingAhead has the rule state keep the definition by which a group has recorded series ahead of its windows.
	RecordingAhead Version = 3
	// SupersededRevisions has the catalog keep a rule group that is edited or deleted, until it has evaluated the windows before that.
	SupersededRevisions Version = 3
	// LastingRevisions has the catalog refuse an edit for which it has no room, where it used to give up superseded revisions.
	LastingRevisions Version = 4
	// Namesakes lets the leader of a partition ask another for the pages that have the same labels as one which it is about to resolve.
	Namesakes Version = 4
	// OrderedNamesakes lets it also ask, before it sends a page, whether the other has a resolution with the same labels on its way.
	OrderedNamesakes Version = 7
	// LoggedAskers has a partition's log say who has asked it for namesakes, so that its next leader knows whom to ask in turn.
	LoggedAskers Version = 8
	// CheckedTurns has the rule state say that the routes have been asked for after a late page's turn, so that no later leader waits for them.
	CheckedTurns Version = 8
	// RelayedStatus lets a node that posts its alerts through another also read Alertmanager's status through that one.
	RelayedStatus Version = 7
	// PagerHandover has a new leader ask the other replicas which tenants' notifications they have under way.
	PagerHandover Version = 3
	// AlertNames has the rule state know the names of alerting rules, so that one can take over the windows of another.
	AlertNames Version = 3
	// ListedRemovals has a partition's snapshot say which rule groups it has removed, for a revived catalog that still has them.
	ListedRemovals Version = 8
	// StampedPages has each page keep the external labels with which it was first sent.
	StampedPages Version = 3
	// GroupMemory has a pager's records say when a group began to wait, and which alerts share it for lack of room.
	GroupMemory Version = 3
	// LateAlertEnds tells a pager when an alert ended that is left firing only because it came late.
	LateAlertEnds Version = 3
	// Announcements has the rule state remember which of Tidemark's own alerts fire.
	Announcements Version = 3
	// WitnessedClocks has a heartbeat say whether the timestamps of the intake's senders agree with its time.
	// It also lets a node that holds no replica ask for the time.
	WitnessedClocks Version = 3
	// TaggedArchives gives each file of a backup a name that no other attempt uses.
	TaggedArchives Version = 3
	// VersionedRecords has each save of the catalog, and of a partition's documents, go to a new name in the bucket as well.
	VersionedRecords Version = 3
	// LossRecords lets a list have blocks that say which series lost points to damage, so that the rest can be sealed.
	LossRecords Version = 3
	// RememberedRewinds has a rule group remember how far it had come when the date was set back.
	RememberedRewinds Version = 3
	// LastingWaits has a partition wait for late data for as long as there is a sign of it. A tick tells the partition so.
	LastingWaits Version = 3
	// RememberedBalancers has a node keep on its disk that its load balancer has been seen, so that it misses it after a restart.
	RememberedBalancers Version = 4
	// ShortMerges has a partition avoid merging troubles into one that spans over a retry horizon, which could hold its tenant for good.
	ShortMerges Version = 4
	// TrailingWatermarks has a watermark stay behind a sender whose points always come late, by up to a retry horizon.
	TrailingWatermarks Version = 4
	// LastingReleases has a partition remember each tenant's last release for good.
	LastingReleases Version = 4
	// PendingSnapshots has the source of a snapshot that is not yet written say which other snapshot would do.
	PendingSnapshots Version = 6
	// Reinstatement lets a disk that was replaced take its place back, while a group still counts on it.
	Reinstatement Version = 3
	// NotedLoneWrites has the catalog note each run in which its only member takes writes.
	NotedLoneWrites Version = 5
	// EndedLoneWrites has it also note how the log ended in each such run.
	EndedLoneWrites Version = 6
	// CheckedDrains has the catalog itself refuse a drain or a removal that would leave too few nodes.
	CheckedDrains Version = 3
	// RecentDeletions has the catalog keep each deletion until every replica has it, and a recovery repeat it.
	RecentDeletions Version = 3
	// LastingDeletions has the catalog refuse a deletion for which it has no room, where it used to forget the oldest. The bucket gets a copy of each.
	LastingDeletions Version = 5
	// WitnessedBlocks lets a replica ask another whether it has seen a block in its bucket.
	WitnessedBlocks Version = 4
	// RescuedBlocks lets a leader have the other replicas save what they have of a block that it is about to give up.
	RescuedBlocks Version = 4
	// ListPredecessors has a list of blocks name the IDs that it has taken over from, so that their objects are deleted.
	ListPredecessors Version = 4
	// DoubtedPredecessors lets such a list say that another log may have gone on under one of those IDs.
	DoubtedPredecessors Version = 7
	// Milestones has each list be saved with a few empty objects, whose names lead to it from any earlier version.
	Milestones Version = 8
	// MarkedSaves has the log record each save of the catalog, and of a partition's documents, in the bucket.
	MarkedSaves Version = 4
	// RecordEras has the names of the saved catalogs and documents in the bucket say how often their log has gone back.
	RecordEras Version = 4
	// ExemptRestores has a restore's requests pass their tenant's limits, so that it need not lift those.
	ExemptRestores Version = 4
	// PatientLosses has a partition wait a whole horizon after any loss of a node, and then for every series that stopped with it.
	PatientLosses Version = 4
	// LongHorizons has a tick name the tenants whose senders may wait for over three minutes, so that losses as far apart make a run for them.
	LongHorizons Version = 7
	// LifelineWitnesses has a leader that never reached a lost node ask others whether its process has ended.
	LifelineWitnesses Version = 7
	// LateWitnesses lets a tick take back a node's end that was only presumed, when a witness knows better.
	LateWitnesses Version = 8
	// RememberedLosses has a partition keep each loss for as long as it may hold any tenant, and hand on the oldest when it has too many.
	RememberedLosses Version = 8
	// UnbrokenRuns lets a run of losses go on past a node that ends twice in a row, if another is lost while the run still holds.
	UnbrokenRuns Version = 8
	// ToldShares has the catalog's leader tell every node how large the large tenants are, so that none is taken for a flood after a start.
	ToldShares Version = 7
	// DroppedGaps has the rule state, and then the catalog, keep the gap of a recording rule that has left its group.
	DroppedGaps Version = 5
	// GapHistories has a recording rule keep its earlier gaps too, each with its interval and with when it was last fed.
	GapHistories Version = 6
	// MergedGaps has the catalog merge the gaps for which it has no room, where it used to forget them.
	MergedGaps Version = 7
	// FormerGaps has a partition remember the gaps that have left its rule groups, for a catalog that is behind or was revived.
	FormerGaps Version = 7
	// AskedGaps lets a reader ask a partition's leader for the gaps that a revived catalog has yet to be handed.
	AskedGaps Version = 8
	// HashedGapNames has a gap carry the hash of a metric whose name is too long for it.
	HashedGapNames Version = 8
	// FailedRecorders has a gap say for how long its rule has failed since, so that no reader goes by its last points.
	FailedRecorders Version = 7
	// KnownResults has a recording rule and its gaps say when it has had results, so that readers know whether a moved rule's successor has taken over.
	KnownResults Version = 8
	// KnownPaces has a group's state keep its earlier intervals, so that a reader that looks back knows when it had windows.
	KnownPaces Version = 8
	// JoinedSpells has a pager judge an alert that several late pages share by the whole time for which they fired.
	JoinedSpells Version = 4
	// RecordedRecoveries has a partition's log say that it has been recovered, so that answers are marked for what it may have lost.
	RecordedRecoveries Version = 5
	// DeltaOrigins has an intake send a hash of each OTLP delta's exact times, by which its leader tells it from a retry.
	DeltaOrigins Version = 6
	// WriteAges has an intake say how long ago a write reached it, so that a leader can refuse points and exemplars that a deletion has overtaken.
	WriteAges Version = 7
	// PairTakeovers has a scan's points say where one half of a pair has taken over from the other.
	PairTakeovers Version = 6
	// PairJunctions has a scan's points come with each half's own, around the times at which a pair changes halves.
	PairJunctions Version = 7
	// NamedScans has a rule's scan say whose it is, so that a node which it has crashed can blame that rule alone.
	NamedScans Version = 5
	// RestoredLosses has a tenant's settings say that it was restored from a cluster which a recovery had left short.
	// A backup of one tenant, and the documents in the bucket, say when each partition was recovered.
	RestoredLosses Version = 6
	// RecoveredLists has each list of blocks in the bucket say so too.
	RecoveredLists Version = 7
	// WholeRescues has a replica that saves a lost block's points say whether it had all that the block was made of.
	WholeRescues Version = 6
	// BlockPeriods has a list say which periods each block was made of, so that rescued blocks can be put in the order of the log.
	BlockPeriods Version = 7
)

// A Range is the cluster versions at which a build can run, both ends included.
type Range struct {
	Oldest Version `json:"oldest"`
	Newest Version `json:"newest"`
}

// Supported returns this build's Range.
func Supported() Range { return Range{Oldest: FirstFormats, Newest: V9} }
