package catalog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// A shelfDisk has the file of a node's saved catalog.
type shelfDisk struct {
	saved                 []byte
	failsWrite, failsOpen bool
	openFiles             atomic.Int64
	reads                 atomic.Int64
	failsRead             atomic.Bool
}

type openSave struct {
	disk   *shelfDisk
	data   []byte
	closed atomic.Bool
}

func (f *openSave) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.reads.Add(1)
	if f.closed.Load() || f.disk.failsRead.Load() {
		return 0, syscall.EIO
	}
	return bytes.NewReader(f.data).ReadAt(p, offset)
}

func (f *openSave) Close() error {
	f.closed.Store(true)
	f.disk.openFiles.Add(-1)
	return nil
}

func (d *shelfDisk) save(sh *Shelf, s Snapshot) error {
	write := func(writeJSON func(io.Writer) error) error {
		var file bytes.Buffer
		if err := writeJSON(&file); err != nil || d.failsWrite {
			return errors.Join(err, syscall.ENOSPC)
		}
		d.saved = file.Bytes()
		return nil
	}
	return sh.Save(s, write, func() (SavedJSON, error) {
		if d.failsOpen {
			return nil, syscall.EMFILE
		}
		d.openFiles.Add(1)
		return &openSave{disk: d, data: d.saved}, nil
	})
}

// A shelfWorld is a node with a copy and a replica of the catalog, beside a plain map of what was acknowledged.
type shelfWorld struct {
	t       *testing.T
	rng     *rand.Rand
	disk    shelfDisk
	shelf   *Shelf
	copy    *state
	replica *Replica
	oracle  map[[2]string]string
	// handedOut has groups of earlier versions, as the ruler and requests keep them, with the text that each had.
	handedOut map[*RuleGroup]string
}

func newShelfWorld(t *testing.T, seed uint64) *shelfWorld {
	w := &shelfWorld{
		t: t, rng: rand.New(rand.NewPCG(seed, 0)), copy: testState(t), replica: NewReplica(testInitialCluster()),
		shelf: NewShelf(1, func(error) {}), oracle: map[[2]string]string{}, handedOut: map[*RuleGroup]string{},
	}
	_, err := w.replica.Open(Group, vfstest.NewMemory(), multiraft.Snapshot{})
	require.NoError(t, err)
	return w
}

func (w *shelfWorld) apply(c Change) bool {
	entry, err := json.Marshal(attempt{Change: c, Keep: true, KeepAll: true})
	require.NoError(w.t, err)
	reads := w.disk.reads.Load()
	refusal, err := w.replica.Apply(0, entry)
	require.NoError(w.t, err)
	a, err := decodeEntry(entry)
	require.NoError(w.t, err)
	require.Equal(w.t, refusal == nil, w.copy.applyAttempt(a) == nil)
	require.Equal(w.t, reads, w.disk.reads.Load(), "applying a change must not wait for the disk")
	return refusal == nil
}

func (w *shelfWorld) put(id, name, text string, packed bool) {
	g := RuleGroup{Tenant: id, Namespace: "n", Name: name, YAML: TextOf([]byte(text)), Flow: TextOf([]byte(text[:len(text)/3]))}
	if packed {
		g.YAML = g.YAML.packed()
	}
	if w.apply(configure(id, `{}`)) && w.apply(Change{PutGroup: &g}) {
		w.oracle[[2]string{id, name}] = text
	}
}

func (w *shelfWorld) step() {
	id := fmt.Sprint("t", w.rng.IntN(8))
	name := []string{"a", `,"yaml":"QQ==","flow":"`}[w.rng.IntN(2)]
	switch n := w.rng.IntN(20); {
	case n < 7: // Tenants often have the same text.
		lines := []int{0, 1, 50}[w.rng.IntN(3)]
		if w.rng.IntN(25) == 0 {
			lines = shelfPieceBytes / 10
		}
		w.put(id, name, strings.Repeat(fmt.Sprint("- alert: ", w.rng.IntN(4), "\n"), lines), n < 5)
	case n < 8:
		w.apply(Change{DeleteGroups: &DeleteGroups{Tenant: id, Name: name}})
		delete(w.oracle, [2]string{id, name})
	case n < 9:
		w.apply(Change{DeleteTenant: id})
		w.apply(Change{FinishDeletion: &FinishDeletion{Tenant: id, Version: w.copy.Deleted[id].Version}})
		for key := range w.oracle {
			if key[0] == id {
				delete(w.oracle, key)
			}
		}
	case n < 11:
		through := map[uint64]uint64{}
		for _, g := range w.copy.Superseded[id] {
			through[g.Created] = g.Revision
		}
		w.apply(Change{FinishRevisions: &FinishRevisions{Tenant: id, Through: through}})
	case n < 14:
		g := multiraft.Group(w.rng.IntN(16))
		w.apply(Change{Moves: []Move{{g, w.copy.Placements[g].Version, []rpc.NodeID{rpc.NodeID(1 + w.rng.IntN(3))}}}})
		w.apply(Change{Moves: []Move{{Group: g, Version: w.copy.Placements[g].Version}}})
	case n < 15: // The copy was far behind, and takes the replica's snapshot.
		snapshot, err := w.replica.Capture()()
		require.NoError(w.t, err)
		w.copy, err = readSnapshot(w.replica.dir, snapshot)
		require.NoError(w.t, err)
	case n < 16:
		w.shelf.Share(w.replica)
	default:
		w.disk.failsWrite, w.disk.failsOpen = w.rng.IntN(8) == 0, w.rng.IntN(8) == 0
		w.save()
	}
}

// save has others read all the while.
func (w *shelfWorld) save() {
	var reading sync.WaitGroup
	reading.Go(func() {
		for g, text := range w.handedOut {
			assert.True(w.t, text == string(g.YAML.Bytes()))
		}
	})
	err := w.disk.save(w.shelf, w.copy.clone())
	reading.Wait()
	require.Equal(w.t, w.disk.failsWrite, err != nil)
	require.LessOrEqual(w.t, w.disk.openFiles.Load(), int64(1))
	if err != nil {
		return
	}
	restarted, err := decodeState(w.disk.saved)
	require.NoError(w.t, err)
	w.check(restarted)
	for _, groups := range w.copy.RuleGroups {
		for _, g := range groups {
			if slices.Contains(w.copy.Placements[multiraft.Group(g.Owner)].Holders(), 1) {
				isShelved := func(g *RuleGroup) bool { return !g.YAML.IsZero() && g.YAML.body.isShelved() }
				require.False(w.t, slices.ContainsFunc(groups, isShelved), "the node may have to evaluate tenant %s", g.Tenant)
			}
		}
	}
}

func (w *shelfWorld) check(s *state) {
	found := 0
	for id, groups := range s.RuleGroups {
		for _, g := range groups {
			text, acknowledged := w.oracle[[2]string{id, g.Name}]
			require.True(w.t, acknowledged && text == string(g.YAML.Bytes()) && text[:len(text)/3] == string(g.Flow.Bytes()), "%s/%s", id, g.Name)
			found++
			if s == w.copy && len(w.handedOut) < 12 {
				w.handedOut[g] = text
			}
		}
	}
	require.Len(w.t, w.oracle, found)
}

func TestEveryAcknowledgedTextReadsTheSameWhereverItLies(t *testing.T) {
	var reads int64
	for seed := range uint64(4) {
		w := newShelfWorld(t, seed)
		for i := range 200 {
			w.step()
			if i%10 == 0 {
				w.check(w.copy)
				w.check(w.replica.state)
			}
			if i%50 == 0 {
				clear(w.handedOut)
				runtime.GC()
			}
		}
		reads += w.disk.reads.Load()
	}
	require.Greater(t, reads, int64(20), "texts must have been read from the disk")
}

// shelvedWorld has one group for each of 30 tenants, of which the node has no part in a third.
func shelvedWorld(t *testing.T) (w *shelfWorld, away []*RuleGroup) {
	w = newShelfWorld(t, 0)
	for i := range 30 {
		w.put(fmt.Sprint("t", i), "g", fmt.Sprint("name: the group of ", i), false)
	}
	require.NoError(t, w.disk.save(w.shelf, w.copy.clone()))
	w.shelf.Share(w.replica)
	for _, s := range []*state{w.copy, w.replica.state} {
		for _, groups := range s.RuleGroups {
			if !slices.Contains(s.Placements[multiraft.Group(groups[0].Owner)].Holders(), 1) {
				away = append(away, groups[0])
			}
		}
	}
	require.NotEmpty(t, away)
	return w, away
}

func TestANodeHasNoTextInMemoryOfATenantThatItHasNoPartIn(t *testing.T) {
	_, away := shelvedWorld(t)
	for _, g := range away {
		require.Nil(t, g.YAML.body.stored)
		require.Nil(t, g.Flow.body.stored)
	}
}

func TestANodeWithTheOnlyCopyOfItsPointsShelvesNothing(t *testing.T) {
	w, away := shelvedWorld(t)
	w.copy.InitialCluster.Cluster.Replicas = 1
	require.NoError(t, w.disk.save(w.shelf, w.copy.clone()))
	require.False(t, slices.ContainsFunc(away, func(g *RuleGroup) bool { return g.YAML.body.isShelved() }))
	require.Zero(t, w.disk.openFiles.Load())
}

func TestATextThatTheDiskHasLostHaltsTheNodeAndIsNeverSaved(t *testing.T) {
	for name, damage := range map[string]func(*shelfDisk){
		"unreadable": func(d *shelfDisk) { d.failsRead.Store(true) },
		"changed":    func(d *shelfDisk) { copy(d.saved, bytes.ReplaceAll(d.saved, []byte("bmFtZTog"), []byte("bmFtZToh"))) },
	} {
		t.Run(name, func(t *testing.T) {
			w, away := shelvedWorld(t)
			halts := 0
			w.shelf.file.halt = func(error) { halts++ }
			damage(&w.disk)
			require.Panics(t, func() { away[0].YAML.Bytes() })
			require.Panics(t, func() { _ = w.disk.save(w.shelf, w.copy.clone()) })
			require.Equal(t, 2, halts)
		})
	}
}

func TestTextsAreCompressed(t *testing.T) {
	text := bytes.Repeat([]byte("- alert: A\n"), 100)
	bubble.Test(t, func(t *testing.T) {
		all, _ := copiesOf(t, func() InitialCluster { return roomyState(t, release.V11, 1<<30).InitialCluster })
		c := all[0]
		g := RuleGroup{Tenant: "a", Namespace: "n", Name: "g", YAML: TextOf(text)}
		require.NoError(t, c.PutRuleGroup(t.Context(), g, nil))
		stored := c.RuleGroups("a")[0]
		require.Equal(t, text, stored.YAML.Bytes())

		encoded, err := json.Marshal(stored)
		require.NoError(t, err)
		require.Less(t, len(encoded), len(text)/4)

		require.NoError(t, c.Apply(t.Context(), Change{PutGroup: &g}))
		require.Same(t, stored, c.RuleGroups("a")[0], "the same text is no edit, whether or not it is compressed")
	})
}

func FuzzText(f *testing.F) {
	packed, _ := TextOf(bytes.Repeat([]byte("rules: []\n"), 20)).packed().MarshalJSON()
	for _, value := range []string{string(packed), `"QQ=="`, `null`, `"deflate:QQ=="`} {
		f.Add([]byte(value))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		var text, again Text
		if text.UnmarshalJSON(value) != nil {
			return
		}
		written, err := text.MarshalJSON()
		require.NoError(t, err)
		require.NoError(t, again.UnmarshalJSON(written))
		require.Equal(t, text.Bytes(), again.Bytes())
	})
}
