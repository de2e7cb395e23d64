package rules

import (
	"encoding/binary"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

const flowVersion = 1

// A Flow is what a group reads and writes: all that other groups need to know of it.
type Flow struct {
	Interval        time.Duration
	records, alerts []string
	// keys are those of the rules in records, and then in alerts.
	keys []rulestate.RuleKey
	// reads say which rules' output the group can see, but not for what times.
	reads []selector
}

// Flow sums up the group.
func (g *Group) Flow() Flow {
	f := Flow{Interval: g.Interval}
	named := map[string]bool{}
	var alertKeys []rulestate.RuleKey
	for _, r := range g.Rules {
		if r.Recording {
			f.records = append(f.records, r.Name)
			f.keys = append(f.keys, r.Key)
		} else {
			f.alerts = append(f.alerts, r.Name)
			alertKeys = append(alertKeys, r.Key)
		}
		for _, s := range r.reads {
			s = selector{name: s.name, matchers: s.matchers}
			if len(s.matchers) > 0 {
				f.reads = append(f.reads, s)
			} else if !named[s.name] {
				f.reads = append(f.reads, s)
				named[s.name] = true
			}
		}
	}
	f.keys = append(f.keys, alertKeys...)
	return f
}

// Encode returns the flow as the catalog keeps it. docs/formats/data-folder.md describes the bytes.
func (f Flow) Encode() []byte {
	b := binary.AppendVarint([]byte{flowVersion}, int64(f.Interval))
	b = codec.AppendList(b, f.records, codec.AppendString)
	b = codec.AppendList(b, f.alerts, codec.AppendString)
	for _, key := range f.keys {
		b = binary.LittleEndian.AppendUint64(b, uint64(key))
	}
	return codec.AppendList(b, f.reads, func(b []byte, s selector) []byte {
		return codec.AppendList(codec.AppendString(b, s.name), s.matchers, appendMatcher)
	})
}

func appendMatcher(b []byte, m *labels.Matcher) []byte {
	return codec.AppendString(codec.AppendString(append(b, byte(m.Type)), m.Name), m.Value)
}

// DecodeFlow reads what Encode wrote.
func DecodeFlow(b []byte) (Flow, error) {
	r := codec.NewReader(b)
	r.Version(flowVersion)
	f := Flow{Interval: time.Duration(r.Varint())}
	f.records = codec.ReadList(r, (*codec.Reader).Text)
	f.alerts = codec.ReadList(r, (*codec.Reader).Text)
	for range len(f.records) + len(f.alerts) {
		f.keys = append(f.keys, rulestate.RuleKey(r.Uint64()))
	}
	f.reads = codec.ReadList(r, func(r *codec.Reader) selector {
		return selector{name: r.Text(), matchers: codec.ReadList(r, readMatcher)}
	})
	return f, r.Finish()
}

func readMatcher(r *codec.Reader) *labels.Matcher {
	kind := labels.MatchType(r.Byte())
	name := r.Text()
	m, err := labels.NewMatcher(kind, name, r.Text())
	if err != nil || kind > labels.MatchNotRegexp {
		r.Fail("a matcher is not valid")
	}
	return m
}
