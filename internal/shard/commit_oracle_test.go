package shard

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

var headSeeds = flag.Int("head-seeds", 8, "how many seeds TestTheHeadKeepsEverySealedPointThroughAnyHistory runs")

var headV8Steps = flag.Int("head-v8-steps", 150, "how many of its 1,000 steps an upgraded history spends at version 8")

// A fact is one point. No two have the same time, so one that turns up under another series or tenant is noticed.
type fact struct {
	tenant, series string
	at             int64
}

type facts map[fact]bool

// An expectation is what a log's replicas must return, and must not.
type expectation struct {
	kept, deleted facts
	// isMarked says that its answers admit to a loss.
	isMarked bool
}

// A sagaEntry is a log entry, with what it means.
type sagaEntry struct {
	apply  func(*Shard)
	expect func(*expectation)
}

// A saga is the history of one bucket, which one log after another uses. Its oracle knows only which points were
// written and deleted in which log, and nothing of cuts, versions or serial numbers.
type saga struct {
	t            *testing.T
	rng          *rand.Rand
	now          atomic.Int64
	version      release.Version
	calm         bool
	steps, depth int
	reached      map[string]int

	objects *vfstest.Memory
	// late are the requests that have timed out, and that the bucket has yet to carry out.
	late []func()
	// listing is an old one.
	listing []string

	isUpgraded bool

	live  *sagaLog
	nodes []*sagaNode
	disks []sagaDisk

	written, deleted facts
	// sealed are the points that a restore from the bucket has ever given, and owed those that it must still give.
	sealed, owed facts
	checked      string
	// endsRecoveries says that the operator restores and accepts, and that deletions wait for that. See commit_oracle_closing_test.go.
	endsRecoveries bool
	// erased are the points that the live log has deleted, and told the bucket so.
	erased facts
	// undeleted are those that some log had deleted, and that a restore has brought back from a branch without the deletion.
	undeleted facts
	// points has those of each list that has been read, by its state.
	points map[string]facts
}

type sagaLog struct {
	id      uint64
	entries []sagaEntry
	// inherited counts the entries that it began with, which any leader has applied.
	inherited int
	// terms has the ID of each log that its entries are from.
	terms []TermStart
	nodes []*sagaNode
	// A log that is lost commits nothing more. One that has been recovered from may only be cut off, and go on.
	isLost bool
}

// A sagaDisk is a copy of a node's, with the part of the log that it had.
type sagaDisk struct {
	from       *sagaLog
	life, line uint64
	entries    []sagaEntry
	files      *vfstest.Memory
	snapshot   savedSnapshot
}

var sagaTenants = []string{"red", "green", "blue"}

const sagaFolder = "0000000000000000/0000"

func (s *saga) Now() time.Time        { return time.UnixMilli(s.now.Load()) }
func (s *saga) Mono() time.Duration   { return time.Duration(s.now.Load()-start+1) * time.Minute }
func (s *saga) oneIn(n int) bool      { return !s.calm && s.rng.IntN(n) == 0 }
func (s *saga) bucket() bucket.Bucket { return bucket.InFolder(s.objects) }

func (s *saga) note(event string, happened bool) {
	if happened {
		s.reached[event]++
	}
}

func (l *sagaLog) add(apply func(*Shard)) {
	l.entries = append(l.entries, sagaEntry{apply, func(*expectation) {}})
}

func (l *sagaLog) mark() {
	l.entries = append(l.entries, sagaEntry{func(*Shard) {}, func(e *expectation) { e.isMarked = true }})
}

func expectationOf(entries []sagaEntry) expectation {
	e := expectation{kept: facts{}, deleted: facts{}}
	for _, entry := range entries {
		entry.expect(&e)
	}
	return e
}

// newWrite returns an entry with a new point, and the clock that it tells.
func (s *saga) newWrite(clock int64) sagaEntry {
	at := s.now.Add(1) - []int64{0, 24 * hour}[s.rng.IntN(2)]
	f := fact{sagaTenants[s.rng.IntN(3)], fmt.Sprint(s.rng.IntN(12)), at}
	s.written[f] = true
	return sagaEntry{
		func(sh *Shard) {
			sh.Append(f.tenant, Origin{At: clock}, []model.Series{point(f.tenant, f.at, 1, "name", f.series)})
		},
		func(e *expectation) { e.kept[f] = true },
	}
}

func (s *saga) newCut() func(*Shard) {
	nonce := s.rng.Uint64()
	return func(sh *Shard) { sh.CutWithNonce(sh.period.number, nonce) }
}

func (s *saga) newDeletion() sagaEntry {
	return s.newDeletionOf(sagaTenants[s.rng.IntN(3)])
}

func (s *saga) newDeletionOf(tenant string) sagaEntry {
	series, isWhole := fmt.Sprint(s.rng.IntN(12)), s.oneIn(6)
	d := &Deletion{ID: s.rng.Uint64(), Tenant: tenant, MinT: math.MinInt64, MaxT: math.MaxInt64}
	d.Selectors = append(d.Selectors, everything(tenant, "name", series).Matchers)
	entry := sagaEntry{apply: func(sh *Shard) { sh.Delete(d) }}
	if isWhole {
		entry.apply = func(sh *Shard) { sh.DeleteTenant(tenant) }
	}
	hit := maps.Clone(s.written)
	maps.DeleteFunc(hit, func(f fact, _ bool) bool { return f.tenant != tenant || !(isWhole || f.series == series) })
	maps.Copy(s.deleted, hit)
	entry.expect = func(e *expectation) { maps.Copy(e.deleted, hit) }
	return entry
}

func (s *saga) step() {
	s.steps++
	s.now.Add(s.rng.Int64N(40_000))
	n := s.live.nodes[s.rng.IntN(len(s.live.nodes))]
	if s.oneIn(5) {
		n = s.nodes[max(0, len(s.nodes)-1-s.rng.IntN(9))]
	}
	l := n.log
	switch k := s.rng.IntN(100); {
	case k < 22:
		l.entries = append(l.entries, s.newWrite(s.now.Load()))
	case k < 29:
		l.add(s.newCut())
	case k < 33 && s.endsRecoveries:
		s.asOperator((*sagaNode).deleteIfAdmitted)
	case k >= 96 && s.endsRecoveries:
		s.asOperator((*sagaNode).closeRecovery)
	case k < 33 && !l.isLost:
		l.entries = append(l.entries, s.newDeletion())
	case k < 36 && len(s.late) > 0:
		i := s.rng.IntN(len(s.late))
		s.late[i]()
		s.late = slices.Delete(s.late, i, i+1)
	case k < 38 && len(s.disks) > 0:
		s.goBack(s.disks[max(0, len(s.disks)-1-s.rng.IntN(3))])
	case k < 39 && s.oneIn(2):
		s.loseHead()
	case !n.isBusy:
		n.isBusy = true
		n.step()
		n.isBusy = false
	}
	s.checkBucket()
}

func (s *saga) read(name string) *SavedList {
	data, err := bucket.ReadRecord(s.t.Context(), s.bucket(), path.Join(sagaFolder, name))
	if err != nil {
		return nil
	}
	list, err := DecodeSavedList(data)
	require.NoError(s.t, err)
	return &list
}

// goBack begins another log from a disk: by a recovery with the bucket or without, by a reset, or by just starting it.
func (s *saga) goBack(d sagaDisk) {
	head := s.read(blockstore.HeadName)
	if head == nil {
		return // Nothing could then show what the disk lacks.
	}
	ways := []string{"recovery", "recovery", "recovery", "recovery without the bucket", "reset", "old disk"}
	if s.endsRecoveries {
		ways = []string{"recovery", "recovery", "recovery", "recovery without the bucket", "reset", "old disk", "old disk", "old disk", "old disk"}
	}
	how := ways[s.rng.IntN(len(ways))]
	s.note(how, true)
	s.erased = facts{}
	s.t.Logf("%s from %d entries of log %d", how, len(d.entries), d.from.id)
	l := &sagaLog{id: s.live.id + 1, entries: slices.Clone(d.entries)}
	isOnDisk := func(start TermStart) bool { return start.Index <= uint64(len(d.entries)) }
	l.terms = slices.DeleteFunc(slices.Clone(d.from.terms), func(start TermStart) bool { return !isOnDisk(start) })
	life := uint64(s.now.Add(1))
	switch how {
	case "recovery":
		l.entries = append(l.entries, s.recoveryEntries(d, life, head)...)
	case "reset":
		d, l.entries, l.terms = sagaDisk{files: vfstest.NewMemory()}, nil, nil
		fallthrough
	case "recovery without the bucket":
		l.add(func(sh *Shard) { sh.Recover(life, nil, func() {}) })
	}
	if how != "old disk" {
		l.mark()
	}
	for _, n := range s.nodes {
		n.log.isLost = true
	}
	s.live.isLost = how == "old disk" || !s.oneIn(3)
	s.begin(l, d)
}

func (s *saga) recoveryEntries(d sagaDisk, life uint64, head *SavedList) (entries []sagaEntry) {
	// The disk is of the very log that wrote the head, so the recovery must give all that either has.
	isOrdinary := d.from.id == head.Term && d.line == head.Blocks.Line.Seed
	// It may end in entries that were never committed, and that number other series alike.
	for s.oneIn(2) {
		entries = append(entries, sagaEntry{s.newWrite(0).apply, func(*expectation) {}})
	}
	if s.oneIn(4) {
		entries, isOrdinary = append(entries, sagaEntry{s.newCut(), func(*expectation) {}}), false
	}
	inHead := expectation{}
	if isOrdinary {
		inHead = expectation{kept: s.pointsOf(head), deleted: expectationOf(d.from.entries[:head.Index]).deleted}
	}
	if d.life == head.Life && head.IsOfAFork(uint64(len(d.entries)), s.termsOf(d.from), s.epochsOf(d.from)) {
		require.False(s.t, isOrdinary, "the head of the disk's own log is taken for a fork's")
		s.note("declined the head of a fork", true)
		head = nil
	}
	if head != nil {
		head.FollowsEmptyList = true
	}
	return append(entries, sagaEntry{func(sh *Shard) {
		hasCut, isCovered := sh.standsTo(head)
		s.note("took the head's list", hasCut && head.Blocks.Version > sh.logged.Version)
		s.note("opened a shard from the head", isCovered)
		sh.Recover(life, head, func() {})
	}, func(e *expectation) {
		maps.Copy(e.kept, inHead.kept)
		maps.Copy(e.deleted, inHead.deleted)
	}})
}

func (s *saga) begin(l *sagaLog, d sagaDisk) {
	s.live, l.inherited = l, len(l.entries)
	l.terms = append(l.terms, TermStart{Term: l.id, Index: uint64(len(d.entries)) + 1})
	for id := range rpc.NodeID(1 + 2*min(1, s.rng.IntN(4))) {
		n := &sagaNode{saga: s, log: l, id: id, Bucket: s.bucket(), serve: map[rpc.Method]rpc.Handler{}}
		l.nodes, s.nodes = append(l.nodes, n), append(s.nodes, n)
		n.start(d.files, d.snapshot)
	}
}

// loseHead removes or damages the head, while the live log knows all that is in it and no other log runs.
func (s *saga) loseHead() {
	head := s.read(blockstore.HeadName)
	isOtherAtWork := func(n *sagaNode) bool { return n.isBusy || (n.log != s.live && !n.log.isLost) }
	if head == nil || head.Term != s.live.id || slices.ContainsFunc(s.nodes, isOtherAtWork) {
		return
	}
	name := path.Join(sagaFolder, blockstore.HeadName)
	if s.oneIn(2) && len(s.late) == 0 {
		require.NoError(s.t, s.objects.Remove(name))
	} else {
		require.NoError(s.t, vfs.WriteAtomic(s.objects, name, fmt.Append(nil, s.rng.Uint64())))
	}
	s.note("lost the head", true)
	// Until the head is back only the log has its points, and must return them.
	s.owed = facts{}
}

func (s *saga) answers(store *Store) (facts, error) {
	all := facts{}
	for _, tenant := range sagaTenants {
		got, err := query(s.t, store, everything(tenant))
		if err != nil {
			return nil, err
		}
		for labels, points := range got {
			for at := range points {
				f := fact{tenant, strings.Split(labels, `"`)[1], at}
				require.True(s.t, s.written[f], "a point is under another series: %v", f)
				all[f] = true
			}
		}
	}
	return all, nil
}

func (s *saga) isMissing(m *block.Meta) bool {
	file, err := s.objects.Open(path.Join(sagaFolder, m.Name))
	if err == nil {
		require.NoError(s.t, file.Close())
	}
	return err != nil
}

func (s *saga) pointsOf(list *SavedList) facts {
	if len(list.Tenants) == 0 {
		return facts{} // A restore reads no block of a list that all its tenants have left.
	}
	present := *list.Blocks
	present.Blocks = slices.DeleteFunc(slices.Clone(present.Blocks), s.isMissing)
	for _, m := range list.Blocks.Blocks {
		require.True(s.t, present.Names(m.Name), "a list names %s, which is missing", m.Name)
	}
	if all, isKnown := s.points[string(list.State)]; isKnown {
		return all
	}
	blocks, dir := newBlockStore(s.t, vfstest.NewMemory(), s.bucket())
	sh, err := New(Config{Blocks: blocks}).Open(0, dir, list.State)
	require.NoError(s.t, err)
	defer sh.Close()
	sh.served.release()
	sh.served = sh.acquire(&present)
	all, err := s.answers(sh.store)
	require.NoError(s.t, err)
	maps.DeleteFunc(all, func(f fact, _ bool) bool { return !slices.Contains(list.Tenants, f.tenant) })
	s.points[string(list.State)] = all
	return all
}

func describe(l *block.List) string {
	text := fmt.Sprintf("%s, sealed %d, line %v, %d predecessors,",
		l.ObjectName(), l.Sealed, l.Line, len(l.Predecessors))
	for _, m := range l.Blocks {
		text += " " + m.Name
	}
	return text
}

// checkBucket reads the bucket as a restore does, if it has changed.
func (s *saga) checkBucket() {
	head := s.read(blockstore.HeadName)
	names, _ := s.objects.List(sagaFolder)
	if head == nil || s.checked == fmt.Sprint(head.nonce, names) {
		return
	}
	s.checked = fmt.Sprint(head.nonce, names)
	s.t.Logf("the head, of log %d: %s; objects: %v", head.Term, describe(head.Blocks), names)
	lists, restored := []SavedList{*head}, facts{}
	for _, name := range slices.DeleteFunc(block.LatestLists(names), head.Blocks.HasReplaced) {
		lists = append(lists, *s.read(name))
	}
	for _, list := range WithoutFollowed(lists) {
		maps.Copy(restored, s.pointsOf(&list))
	}
	for f := range s.owed {
		require.True(s.t, restored[f] || s.deleted[f], "a sealed point has left the bucket: %v", f)
	}
	for f := range s.erased {
		require.False(s.t, restored[f], "a restore brings back a deleted point: %v", f)
	}
	maps.Copy(s.sealed, restored)
	maps.Copy(s.owed, restored)
}

// check demands every point of the log. Only a log that is marked may leave one to a restore.
func (s *saga) check(n *sagaNode) error {
	n.catchUp()
	got, err := s.answers(n.shard.store)
	if err != nil {
		return err
	}
	want := expectationOf(n.log.entries)
	mayLeaveToRestore := want.isMarked && len(n.shard.served.Line.SetAside) > 0
	for f := range want.kept {
		require.True(s.t, got[f] || s.deleted[f] || (mayLeaveToRestore && s.sealed[f]), "an answer lacks %v", f)
	}
	for f := range want.deleted {
		require.False(s.t, got[f] && !s.undeleted[f], "a deleted point is back: %v", f)
	}
	return nil
}

// heal ends the faults. Everything must then be sealed, and nothing else of the line be left in the bucket.
func (s *saga) heal() {
	s.calm, s.version = true, release.V9
	for _, arrive := range s.late {
		arrive()
	}
	s.live.add(s.newCut())
	for _, n := range s.live.nodes {
		n.Bucket = s.bucket()
		n.start(n.disk, n.snapshot)
		n.catchUp()
	}
	leader := s.live.nodes[0]
	for steps, progress := 0, true; progress; steps++ {
		var err error
		progress, err = leader.compact()
		if errors.Is(err, errFenced) {
			aside := path.Join(sagaFolder, s.read(blockstore.HeadName).Blocks.AsideName())
			progress, err = true, s.objects.Rename(path.Join(sagaFolder, blockstore.HeadName), aside)
			s.note("let disks from before a recovery go on", true)
		}
		require.NoError(s.t, err)
		require.Less(s.t, steps, 1000, "compaction does not end")
	}
	require.NoError(s.t, leader.shard.SaveHead(s.t.Context(), leader.propose))
	require.NoError(s.t, leader.collect())
	s.checkBucket()
	head := s.read(blockstore.HeadName)
	got, err := s.answers(leader.shard.store)
	require.NoError(s.t, err)
	require.Equal(s.t, got, s.pointsOf(head), "not everything is sealed")
	for _, n := range s.live.nodes {
		n.catchUp()
		require.NoError(s.t, n.shard.Adopt(s.t.Context()))
		require.NoError(s.t, s.check(n))
		require.Equal(s.t, leader.shard.lineage, n.shard.lineage, "the replicas have drifted apart")
	}
	s.note("set a head aside", len(head.Blocks.Line.SetAside) > 0)
	names, _ := s.objects.List(sagaFolder)
	for _, name := range names {
		mayStay := len(head.Blocks.Line.SetAside) > 0 && !strings.HasPrefix(name, fmt.Sprintf("%016x", head.Blocks.ID))
		require.True(s.t, path.Ext(name) != ".block" || head.Blocks.Names(name) || mayStay, "%s stays for good", name)
	}
}

func newSaga(t *testing.T, seed uint64) *saga {
	return &saga{
		t: t, rng: rand.New(rand.NewPCG(seed, 2)), objects: vfstest.NewMemory(), version: release.V8,
		reached: map[string]int{}, written: facts{}, deleted: facts{}, sealed: facts{}, owed: facts{}, erased: facts{}, undeleted: facts{},
		points: map[string]facts{},
	}
}

func runSaga(t *testing.T, seed uint64) (reached map[string]int) {
	s := newSaga(t, seed)
	s.isUpgraded = seed%3 == 0
	return s.run()
}

func (s *saga) run() (reached map[string]int) {
	s.now.Store(start)
	s.begin(&sagaLog{id: 1}, sagaDisk{files: vfstest.NewMemory()})
	for s.steps < 1000 {
		if !s.isUpgraded || s.steps > *headV8Steps {
			s.version = release.V9
		}
		s.step()
	}
	s.heal()
	return s.reached
}

func TestTheHeadKeepsEverySealedPointThroughAnyHistory(t *testing.T) {
	results := make([]map[string]int, *headSeeds)
	t.Run("seed", func(t *testing.T) {
		for seed := range results {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				// On real time, a busy machine would make reads of the bucket time out.
				bubble.Test(t, func(t *testing.T) { results[seed] = runSaga(t, uint64(seed)) })
			})
		}
	})
	requireReached(t, results,
		"recovery", "recovery without the bucket", "reset", "old disk", "took the head's list",
		"opened a shard from the head", "set a head aside", "lost the head", "refused a late head",
		"fenced a lost majority", "used a copy of the bucket", "took over from version 8")
}
