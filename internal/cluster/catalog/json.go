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
			size += perRecord + (g.YAML.storedSize()+g.Flow.storedSize())*4/3
		}
	}
	out := bytes.NewBuffer(make([]byte, 0, size))
	err := s.WriteJSON(out)
	return out.Bytes(), err
}

// WriteJSON writes the equivalent of what json.Marshal gives, but one tenant and one rule group at a time. They can be a
// hundred megabytes, and marshalling them at once makes five times as much garbage, on every node at the same moment.
func (s Snapshot) WriteJSON(w io.Writer) error {
	return s.writeJSON(w, func(*textBody, int64, []byte) {})
}

// writeJSON also says at which offset it has written the value of each group's texts.
func (s Snapshot) writeJSON(w io.Writer, wrote func(t *textBody, offset int64, value []byte)) error {
	rest, err := json.Marshal(struct {
		Snapshot
		HiddenTenants *struct{} `json:"tenants,omitempty"`
		HiddenGroups  *struct{} `json:"rule_groups,omitempty"`
	}{Snapshot: s})
	if err != nil {
		return err
	}
	out := newJSONWriter(w)
	out.raw(string(rest[:len(rest)-1]) + `,"tenants":`)
	writeObject(out, s.Tenants, func(record TenantRecord) { out.value(record) })
	out.raw(`,"rule_groups":`)
	writeObject(out, s.RuleGroups, func(groups []*RuleGroup) {
		out.raw("[")
		for i, g := range groups {
			if i > 0 {
				out.raw(",")
			}
			offset := out.offset
			encoded := out.value(g)
			// A string escapes its quotes, so neither key can occur in one.
			locate := func(key string, t Text) {
				if _, after, found := bytes.Cut(encoded, []byte(key)); found && !t.IsZero() {
					wrote(t.body, offset+int64(len(encoded)-len(after)), after[:t.body.jsonSize()])
				}
			}
			locate(`,"yaml":`, g.YAML)
			locate(`,"flow":`, g.Flow)
		}
		out.raw("]")
	})
	out.raw("}")
	if out.err != nil {
		return out.err
	}
	return out.to.Flush()
}

func writeObject[V any](out *jsonWriter, object map[string]V, writeValue func(V)) {
	out.raw("{")
	for i, key := range slices.Sorted(maps.Keys(object)) {
		if i > 0 {
			out.raw(",")
		}
		out.value(key)
		out.raw(":")
		writeValue(object[key])
	}
	out.raw("}")
}

// A jsonWriter counts what it writes. It keeps the error of a value that cannot be encoded, and its buffer that of a write.
type jsonWriter struct {
	to      *bufio.Writer
	offset  int64
	encoded bytes.Buffer
	encoder *json.Encoder
	err     error
}

func newJSONWriter(w io.Writer) *jsonWriter {
	out := &jsonWriter{to: bufio.NewWriterSize(w, 256<<10)}
	out.encoder = json.NewEncoder(&out.encoded)
	return out
}

func (w *jsonWriter) raw(text string) {
	_, _ = w.to.WriteString(text)
	w.offset += int64(len(text))
}

// value returns what it has written, which is valid until the next call.
func (w *jsonWriter) value(v any) []byte {
	w.encoded.Reset()
	if err := w.encoder.Encode(v); err != nil {
		w.err = err
	}
	_, _ = w.to.Write(w.encoded.Bytes())
	w.offset += int64(w.encoded.Len())
	return w.encoded.Bytes()
}
