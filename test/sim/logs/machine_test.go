package logs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft/core"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/watermark"
)

// An entry is a kind, a number that no other has, and a body.
const (
	kindPoint byte = iota
	kindTick
	kindRules
)

var terms = watermark.Terms{Tenant: "t", Horizon: 2000}

// machine is a partition in miniature: points, which it keeps in files, and the
// real watermark and rule state.
type machine struct {
	process *process
	g       *group
	dir     vfs.FS

	index, chain uint64 // of the last entry, and a hash of all entries and states so far
	points       []uint64
	marks        *watermark.State
	rules        *rulestate.State

	files   []string
	filed   int
	writing bool

	failing, failed bool // its next entry is to fail; one has
}

func (l *process) open(id core.Group, dir vfs.FS, from core.Snapshot) (core.StateMachine, error) {
	w := l.w
	w.Require(l.machines[id] == nil, "machine contract: node %d opens group %d twice", l.id, id)
	m := &machine{process: l, g: w.groups[id], dir: dir, marks: watermark.New(), rules: rulestate.New(), files: from.Files}
	for _, name := range from.Files {
		data, err := vfs.ReadFile(dir, name)
		if err != nil {
			return nil, err
		}
		if len(data) < 8 || binary.LittleEndian.Uint64(data) != xxh3.Hash(data[8:]) {
			w.Require(w.underReplicated, "snapshot: node %d has a bad file %s, though none was damaged", l.id, name)
			return nil, errors.New("bad checksum")
		}
		for r := codec.NewReader(data[8:]); r.Len() > 0; {
			m.points = append(m.points, r.Uint64())
		}
	}
	m.filed = len(m.points)
	if from.State != nil {
		r := codec.NewReader(from.State)
		var marksErr, rulesErr error
		m.index, m.chain = r.Uint64(), r.Uint64()
		m.marks, marksErr = watermark.Restore(r.Bytes())
		m.rules, rulesErr = rulestate.Restore(r.Bytes())
		w.Require(errors.Join(marksErr, rulesErr, r.Finish()) == nil, "snapshot: node %d can't restore group %d", l.id, id)
		w.Require(m.g.history[m.index] == m.state(), "snapshot: node %d restores group %d at %d to a state it never had", l.id, id, m.index)
	}
	w.Require(m.index >= l.closedAt[id], "machine goes back: node %d had group %d at %d, and opens it at %d", l.id, id, l.closedAt[id], m.index)
	l.machines[id] = m
	return m, nil
}

type state struct {
	chain  uint64
	points int
}

func (m *machine) state() state { return state{m.chain, len(m.points)} }

func (m *machine) Apply(index uint64, entry []byte) (any, error) {
	w, g := m.process.w, m.g
	w.Require(m.process.machines[g.id] == m && index > m.index, "machine contract: node %d applies %d to a closed machine, or out of order", m.process.id, index)
	w.Require(!m.failed, "machine contract: node %d applies %d after an entry has failed", m.process.id, index)
	if m.failing {
		m.failed = true
		return nil, errors.New("an entry of an unknown kind")
	}
	r := codec.NewReader(entry)
	kind, number := r.Byte(), r.Uint64()
	m.index, m.chain = index, xxh3.HashSeed(entry, m.chain)
	switch before := m.marks.MarkFor(terms); kind {
	case kindPoint:
		if at := r.Uint64(); !slices.Contains(m.points, at) {
			w.Require(int64(at) > before, "watermark: the point at %d reaches group %d behind its watermark %d", at, g.id, before)
			m.points = append(m.points, at)
		}
	case kindTick:
		m.marks.Apply(r.Rest(), noSeries{})
		w.Require(m.marks.MarkFor(terms) >= before, "watermark: it goes back in group %d", g.id)
		m.chain = xxh3.HashSeed(m.marks.Snapshot(), m.chain)
	case kindRules:
		if slices.Equal(m.rules.Apply(r.Rest()).([]bool), []bool{true}) {
			g.evaluated(w, m.rules.Group(1).Next, index)
		}
		m.chain = xxh3.HashSeed(m.rules.Snapshot(), m.chain)
	}
	g.applied(w, m, number)
	return index, nil
}

// Capture writes new points to a file of their own, or merges all into one.
func (m *machine) Capture() func() (core.Snapshot, error) {
	w := m.process.w
	w.Require(!m.writing, "machine contract: node %d captures during a write", m.process.id)
	w.Require(!m.failed, "machine contract: node %d captures after an entry has failed", m.process.id)
	m.writing = true
	points := slices.Clip(m.points)
	state := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, m.index), m.chain)
	state = codec.AppendBytes(codec.AppendBytes(state, m.marks.Snapshot()), m.rules.Snapshot())
	if m.index == 0 {
		state = nil
	}
	return func() (core.Snapshot, error) {
		m.writing = false
		kept, from := slices.Clip(m.files), m.filed
		if len(kept) > 3 {
			kept, from = nil, 0
		}
		if len(points) > m.filed {
			data := make([]byte, 8)
			for _, p := range points[from:] {
				data = binary.LittleEndian.AppendUint64(data, p)
			}
			binary.LittleEndian.PutUint64(data, xxh3.Hash(data[8:]))
			// Replicas give the same names to different contents.
			name := fmt.Sprint(len(points))
			if err := vfs.WriteFile(m.dir, name, data); err != nil {
				return core.Snapshot{}, err
			}
			m.files, m.filed = append(kept, name), len(points)
		}
		return core.Snapshot{State: state, Files: m.files}, nil
	}
}

func (m *machine) Unsaved() int64 { return 8 * int64(len(m.points)-m.filed) }

func (m *machine) Close() {
	l := m.process
	l.w.Require(l.machines[m.g.id] == m && !m.writing, "machine contract: node %d closes twice, or during a write", l.id)
	delete(l.machines, m.g.id)
	l.closedAt[m.g.id] = m.index
}

// noSeries is the shard of a partition that has none.
type noSeries struct{}

func (noSeries) CountSeries(uint32, int64) map[string]watermark.SeriesCount { return nil }
func (noSeries) CountRunning(all []watermark.Selection) []int               { return make([]int, len(all)) }
func (noSeries) TenantsOf(uint32) []string                                  { return nil }
func (noSeries) ForgetRoaming()                                             {}
func (noSeries) LastWritten(string, model.SeriesID) (int64, bool)           { return 0, false }

func (noSeries) Arrivals(int64, func(string) bool) iter.Seq[watermark.Arrival] {
	return func(func(watermark.Arrival) bool) {}
}
