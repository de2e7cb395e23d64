package catalog

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"maps"
	"slices"
)

// encode returns what WriteJSON writes. A buffer that grew to that size would be copied in steps that nothing can preempt.
func (s Snapshot) encode() ([]byte, error) {
	const perRecord = 512
	size := perRecord * (len(s.Tenants) + len(s.Placements) + len(s.Tokens))
	for _, groups := range s.RuleGroups {
		for _, g := range groups {
			size += perRecord + (len(g.YAML)+len(g.Flow))*4/3
		}
	}
	out := bytes.NewBuffer(make([]byte, 0, size))
	err := s.WriteJSON(out)
	return out.Bytes(), err
}

// WriteJSON writes the equivalent of what json.Marshal gives, but one rule group at a time. The groups can be a
// hundred megabytes, and marshalling them at once makes five times as much garbage, on every node at the same moment.
func (s Snapshot) WriteJSON(w io.Writer) error {
	rest, err := json.Marshal(struct {
		Snapshot
		Hidden *struct{} `json:"rule_groups,omitempty"`
	}{Snapshot: s})
	if err != nil {
		return err
	}
	// The buffer keeps its first error for Flush, and nothing below can fail to be encoded.
	out := bufio.NewWriter(w)
	encoder := json.NewEncoder(out)
	_, _ = out.Write(rest[:len(rest)-1])
	_, _ = out.WriteString(`,"rule_groups":{`)
	for i, tenant := range slices.Sorted(maps.Keys(s.RuleGroups)) {
		if i > 0 {
			_ = out.WriteByte(',')
		}
		_ = encoder.Encode(tenant)
		_, _ = out.WriteString(":[")
		for j, g := range s.RuleGroups[tenant] {
			if j > 0 {
				_ = out.WriteByte(',')
			}
			_ = encoder.Encode(g)
		}
		_ = out.WriteByte(']')
	}
	_, _ = out.WriteString("}}")
	return out.Flush()
}
