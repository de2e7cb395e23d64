package rulestate

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
)

const snapshotVersion = 3

// Snapshot encodes the whole ledger. Equal ledgers give equal bytes.
func (l *State) Snapshot() []byte {
	l.mu.RLock()
	defer l.mu.RUnlock()
	b := codec.AppendUvarints([]byte{snapshotVersion}, l.removedAt, l.outbox.lastID)
	b = codec.AppendMap(b, l.groups, appendGroup)
	return codec.AppendMap(b, l.outbox.pages, func(b []byte, tenant string, pages map[uint64]*Page) []byte {
		return codec.AppendMap(codec.AppendString(b, tenant), pages, appendPage)
	})
}

// Restore returns the ledger that Snapshot encoded. An empty snapshot is an empty ledger.
func Restore(snapshot []byte) (*State, error) {
	l := New()
	if len(snapshot) == 0 {
		return l, nil
	}
	r := codec.NewReader(snapshot)
	r.Version(snapshotVersion)
	l.removedAt, l.outbox.lastID = r.Uvarint(), r.Uvarint()
	for _, g := range codec.ReadList(r, readGroup) {
		l.groups[g.ID] = g
	}
	for range r.Count(2) {
		tenant := r.Text()
		for _, p := range codec.ReadList(r, readPage) {
			l.outbox.put(tenant, p)
		}
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("rule ledger: %w", err)
	}
	return l, nil
}

func appendGroup(b []byte, id uint64, g *Group) []byte {
	b = codec.AppendString(codec.AppendUvarints(b, id, g.Revision), g.Tenant)
	return codec.AppendList(codec.AppendVarints(b, g.First, g.Last, g.Next, g.Delay), g.Rules, appendRule)
}

func readGroup(r *codec.Reader) *Group {
	g := &Group{
		ID: r.Uvarint(), Revision: r.Uvarint(), Tenant: r.Text(),
		First: r.Varint(), Last: r.Varint(), Next: r.Varint(), Delay: r.Varint(),
		Rules: codec.ReadList(r, readRule),
	}
	if !slices.IsSortedFunc(g.Rules, byKey) {
		r.Fail("the rules of group %d are out of order", g.ID)
	}
	return g
}

func byKey(a, b Rule) int { return cmp.Compare(a.Key, b.Key) }

func appendRule(b []byte, r Rule) []byte {
	b = binary.AppendVarint(appendKey(b, r.Key), r.Since)
	b = codec.AppendString(codec.AppendBool(b, r.Retired), r.Error)
	b = appendGap(b, r.Gap)
	b = codec.AppendMap(b, r.Alerts, func(b []byte, _ string, a Alert) []byte {
		return binary.AppendUvarint(appendAlert(b, a), a.page)
	})
	b = codec.AppendMap(b, r.Early, func(b []byte, _ string, t Transition) []byte {
		return binary.AppendUvarint(appendTransition(b, t), t.page)
	})
	return codec.AppendMap(b, r.Outputs, func(b []byte, ls string, _ struct{}) []byte { return codec.AppendString(b, ls) })
}

func readRule(r *codec.Reader) Rule {
	rule := Rule{Key: readKey(r), Since: r.Varint(), Retired: r.Bool(), Error: r.Text(), Gap: readGap(r)}
	if n := r.Count(minAlertSize + 1); n > 0 {
		rule.Alerts = make(map[string]Alert, n)
		for range n {
			a := readAlert(r)
			a.page = r.Uvarint()
			rule.Alerts[string(a.Labels)] = a
		}
	}
	if n := r.Count(minAlertSize + 2); n > 0 {
		rule.Early = make(map[string]Transition, n)
		for range n {
			t := readTransition(r)
			t.page = r.Uvarint()
			rule.Early[string(t.Labels)] = t
		}
	}
	rule.Outputs = changeOutputs(nil, Change{Appeared: codec.ReadList(r, readLabels)})
	return rule
}

func appendPage(b []byte, id uint64, p *Page) []byte {
	b = appendLabels(appendLabels(binary.AppendUvarint(b, id), p.Labels), p.Annotations)
	return codec.AppendList(codec.AppendVarints(b, p.StartsAt, p.EndsAt), p.Deliveries, func(b []byte, r Delivery) []byte {
		return codec.AppendBool(binary.AppendVarint(binary.LittleEndian.AppendUint64(b, r.To), r.At), r.Resolved)
	})
}

func readPage(r *codec.Reader) *Page {
	return &Page{
		ID: r.Uvarint(), Labels: readLabels(r), Annotations: readLabels(r), StartsAt: r.Varint(), EndsAt: r.Varint(),
		Deliveries: codec.ReadList(r, func(r *codec.Reader) Delivery {
			return Delivery{To: r.Uint64(), At: r.Varint(), Resolved: r.Bool()}
		}),
	}
}
