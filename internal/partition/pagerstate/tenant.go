package pagerstate

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/codec"
)

const (
	// MaxSilences and MaxSilenceBytes bound a tenant's silences that have not expired.
	MaxSilences     = 1000
	MaxSilenceBytes = 4 << 20
	// overhead stands for the struct and the map entry that hold a message.
	overhead = 250
	// MatcherBytes is the same for a matcher.
	MatcherBytes = 112
	// spellBytes and leftOutBytes are the same for a Spell and a LeftOut.
	spellBytes, leftOutBytes = 120, 72
)

// Size estimates the memory of an alert, a silence or a record.
func Size(m proto.Message) int64 { return overhead + int64(proto.Size(m)) }

// Memory is Size, with the overhead of the messages within. Size itself cannot change, since Apply goes by it.
func Memory(m proto.Message) int64 {
	s, _ := m.(*Silence)
	a, _ := m.(*Alert)
	r, _ := m.(*Record)
	return Size(m) + int64(MatcherBytes*len(s.GetMatchers())+spellBytes*len(a.GetSpells())+leftOutBytes*len(r.GetLeftOut()))
}

// A table is a map that knows the size of its values.
type table[K cmp.Ordered, V proto.Message] struct {
	byKey map[K]V
	bytes int64
}

func (t *table[K, V]) put(key K, value V) {
	t.delete(key)
	if t.byKey == nil {
		t.byKey = map[K]V{}
	}
	t.byKey[key] = value
	t.bytes += Memory(value)
}

func (t *table[K, V]) delete(key K) {
	if old, ok := t.byKey[key]; ok {
		t.bytes -= Memory(old)
		delete(t.byKey, key)
	}
}

func (t *table[K, V]) sorted() []V {
	return codec.ConvertMap(t.byKey, func(_ K, value V) V { return value })
}

type tenantState struct {
	epoch    uint64
	alerts   table[uint64, *Alert]
	silences table[string, *Silence]
	records  table[uint64, *Record]
}

func newTenantState(epoch uint64) *tenantState { return &tenantState{epoch: epoch} }

func (t *tenantState) bytes() int64 { return t.alerts.bytes + t.silences.bytes + t.records.bytes }

func (t *tenantState) apply(c *Change) *Result {
	for _, id := range c.ForgetAlerts {
		if a := t.alerts.byKey[id]; a != nil && Until(a) <= c.At {
			t.alerts.delete(id)
		}
	}
	for _, id := range c.ForgetSilences {
		if t.silences.byKey[id].GetEndsAt() <= c.At {
			t.silences.delete(id)
		}
	}
	for _, key := range c.ForgetRecords {
		t.records.delete(key)
	}
	for _, r := range c.Records {
		if r.Revision == t.records.byKey[r.Key].GetRevision()+1 {
			t.records.put(r.Key, r)
		}
	}
	result := &Result{}
	for _, a := range c.Alerts {
		if !t.putAlert(a, c) {
			result.RefusedAlerts++
		}
	}
	// Editing a silence may expire one and create another. It must not do only the first.
	if !t.hasRoomForSilences(c) {
		result.RefusedSilences = uint32(len(c.Silences))
		return result
	}
	for _, s := range c.Silences {
		if s.UpdatedAt > t.silences.byKey[s.Id].GetUpdatedAt() {
			t.silences.put(s.Id, s)
		}
	}
	return result
}

// putAlert reports whether there was room. There always is for an alert that is stored already, but not for longer annotations.
func (t *tenantState) putAlert(a *Alert, c *Change) bool {
	id := ID(a)
	old := t.alerts.byKey[id]
	merged := merge(old, a, c)
	if merged == old {
		return true
	}
	if t.alerts.bytes > c.MaxBytes/2 {
		merged.Spells = latestSpells(merged.Spells, fewSpells)
	}
	if t.alerts.bytes+Size(merged) > c.MaxBytes {
		if old == nil {
			return false
		}
		if Size(merged) > Size(old) {
			merged.Annotations = old.Annotations
			merged.GeneratorUrl = old.GeneratorUrl
		}
	}
	t.alerts.put(id, merged)
	return true
}

func (t *tenantState) hasRoomForSilences(c *Change) bool {
	unexpired := map[string]*Silence{}
	for _, s := range c.Silences {
		if s.EndsAt > max(c.At, s.UpdatedAt) {
			unexpired[s.Id] = s
		}
	}
	if len(unexpired) == 0 {
		return true
	}
	for id, s := range t.silences.byKey {
		if s.EndsAt > c.At && unexpired[id] == nil {
			unexpired[id] = s
		}
	}
	var bytes int64
	for _, s := range unexpired {
		bytes += Size(s) + s.CompiledBytes
	}
	return len(unexpired) <= MaxSilences && bytes <= min(MaxSilenceBytes, c.MaxBytes)
}
