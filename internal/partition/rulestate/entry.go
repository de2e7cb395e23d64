package rulestate

import (
	"bytes"
	"encoding/binary"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

const entryVersion = 2

const (
	opDefine = iota + 1
	opAdvance
	opRemove
	opDeliver
	opDiscard
	opRewind
	opEarly
)

// Entry encodes a log entry. One without operations changes nothing, and is
// committed only if its proposer still leads.
func Entry(ops ...Op) []byte { return Append([]byte{entryVersion}, ops...) }

// Append adds operations to an entry. Each takes effect, or not, on its own.
func Append(entry []byte, ops ...Op) []byte {
	for _, op := range ops {
		entry = op.appendTo(entry)
	}
	return entry
}

// CheckEntry returns the error that State.Apply would return for an entry.
func CheckEntry(entry []byte) error {
	_, err := decodeEntry(entry)
	return err
}

func decodeEntry(entry []byte) ([]Op, error) {
	r := codec.NewReader(entry)
	r.Version(entryVersion)
	var ops []Op
	for r.Err() == nil && r.Len() > 0 {
		switch kind := r.Byte(); kind {
		case opDefine:
			ops = append(ops, readDefine(r))
		case opAdvance:
			ops = append(ops, readAdvance(r))
		case opEarly:
			ops = append(ops, readEarly(r))
		case opRemove:
			ops = append(ops, Remove{Group: r.Uvarint(), Catalog: r.Uvarint(), Expect: r.Varint()})
		case opDeliver:
			ops = append(ops, Deliver{Tenant: r.Text(), To: r.Uint64(), At: r.Varint(), Firing: readIDs(r), Resolved: readIDs(r)})
		case opDiscard:
			ops = append(ops, Discard{Tenant: r.Text(), Pages: readIDs(r)})
		case opRewind:
			ops = append(ops, Rewind{Group: r.Uvarint(), At: r.Varint(), Expect: r.Varint(), Next: r.Varint()})
		default:
			r.Fail("unknown rule operation %d", kind)
		}
	}
	return ops, r.Finish()
}

func (d Define) appendTo(b []byte) []byte {
	b = codec.AppendUvarints(append(b, opDefine), d.Group, d.Catalog, d.Revision)
	b = codec.AppendString(b, d.Tenant)
	b = codec.AppendVarints(b, d.At, d.Expect, d.Next, d.Delay)
	return codec.AppendList(b, d.Rules, appendKey)
}

func readDefine(r *codec.Reader) Define {
	return Define{
		Group: r.Uvarint(), Catalog: r.Uvarint(), Revision: r.Uvarint(), Tenant: r.Text(),
		At: r.Varint(), Expect: r.Varint(), Next: r.Varint(), Delay: r.Varint(),
		Rules: codec.ReadList(r, readKey),
	}
}

func (a Advance) appendTo(b []byte) []byte {
	b = codec.AppendUvarints(append(b, opAdvance), a.Group, a.Revision-a.Group)
	b = codec.AppendVarints(b, a.Window, a.Next-a.Window)
	b = codec.AppendBool(b, a.Unborn)
	return codec.AppendList(b, a.Changes, appendChange)
}

func readAdvance(r *codec.Reader) Advance {
	a := Advance{
		Group: r.Uvarint(), Revision: r.Uvarint(), Window: r.Varint(), Next: r.Varint(),
		Unborn: r.Bool(), Changes: codec.ReadList(r, readChange),
	}
	a.Revision += a.Group
	a.Next += a.Window
	return a
}

func appendChange(b []byte, c Change) []byte {
	b = codec.AppendString(appendKey(b, c.Rule), c.Error)
	b = appendGap(b, c.Gap)
	b = codec.AppendList(b, c.Put, appendAlert)
	b = codec.AppendList(b, c.Drop, appendLabels)
	b = codec.AppendList(b, c.Appeared, appendLabels)
	return codec.AppendList(b, c.Vanished, appendLabels)
}

func readChange(r *codec.Reader) Change {
	return Change{
		Rule: readKey(r), Error: r.Text(), Gap: readGap(r),
		Put: codec.ReadList(r, readAlert), Drop: codec.ReadList(r, readLabels),
		Appeared: codec.ReadList(r, readLabels), Vanished: codec.ReadList(r, readLabels),
	}
}

func appendGap(b []byte, g Gap) []byte { return codec.AppendVarints(b, g.From, g.To, g.Cause) }

func readGap(r *codec.Reader) Gap { return Gap{From: r.Varint(), To: r.Varint(), Cause: r.Varint()} }

func (r Remove) appendTo(b []byte) []byte {
	return binary.AppendVarint(codec.AppendUvarints(append(b, opRemove), r.Group, r.Catalog), r.Expect)
}

func (r Rewind) appendTo(b []byte) []byte {
	return codec.AppendVarints(codec.AppendUvarints(append(b, opRewind), r.Group), r.At, r.Expect, r.Next)
}

func (d Deliver) appendTo(b []byte) []byte {
	b = codec.AppendString(append(b, opDeliver), d.Tenant)
	b = binary.AppendVarint(binary.LittleEndian.AppendUint64(b, d.To), d.At)
	return codec.AppendList(codec.AppendList(b, d.Firing, binary.AppendUvarint), d.Resolved, binary.AppendUvarint)
}

func (d Discard) appendTo(b []byte) []byte {
	return codec.AppendList(codec.AppendString(append(b, opDiscard), d.Tenant), d.Pages, binary.AppendUvarint)
}

const minAlertSize = 13

func appendAlert(b []byte, a Alert) []byte {
	b = appendLabels(appendLabels(b, a.Labels), a.Annotations)
	return codec.AppendVarints(codec.AppendFloat(b, a.Value), a.ActiveAt, a.FiredAt, a.KeptSince)
}

func readAlert(r *codec.Reader) Alert {
	return Alert{
		Labels: readLabels(r), Annotations: readLabels(r), Value: r.Float(),
		ActiveAt: r.Varint(), FiredAt: r.Varint(), KeptSince: r.Varint(),
	}
}

func appendLabels(b []byte, ls model.Labels) []byte { return codec.AppendBytes(b, ls) }

func readLabels(r *codec.Reader) model.Labels {
	ls := model.Labels(r.Bytes())
	if len(ls) == 0 {
		return nil
	}
	if !ls.Valid() {
		r.Fail("labels are not in the canonical encoding")
	}
	return bytes.Clone(ls)
}

func appendKey(b []byte, k RuleKey) []byte { return binary.LittleEndian.AppendUint64(b, uint64(k)) }

func readKey(r *codec.Reader) RuleKey { return RuleKey(r.Uint64()) }

func readIDs(r *codec.Reader) []uint64 { return codec.ReadList(r, (*codec.Reader).Uvarint) }
