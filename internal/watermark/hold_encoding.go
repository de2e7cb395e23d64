package watermark

import (
	"encoding/binary"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

// Holds are encoded by hand. When a cluster is overloaded, every tenant has some in each second, and every replica of
// its partitions decodes them. As protobuf messages they took a tenth of such a cluster's processor time.

const minHoldSize = 11

// appendHolds gives times relative to the heartbeat's. Holds share their texts, since
// a thousand tenants are usually refused for one reason.
func appendHolds(b []byte, holds []Hold, at int64) []byte {
	if len(holds) == 0 {
		return b
	}
	numbers := map[string]int{}
	var texts []string
	for i := range holds {
		for _, text := range holds[i].texts() {
			if _, ok := numbers[*text]; !ok {
				numbers[*text] = len(texts)
				texts = append(texts, *text)
			}
		}
	}
	b = codec.AppendList(b, texts, codec.AppendString)
	b = codec.AppendCount(b, len(holds))
	for i := range holds {
		h := &holds[i]
		b = append(codec.AppendString(b, h.Tenant), byte(h.Kind))
		b = codec.AppendVarints(b, h.Lateness, h.Horizon, at-h.Seen, h.Until-at, h.Seen-h.From)
		b = codec.AppendBool(b, h.Unread)
		if h.Kind != Refused {
			b = appendPoints(b, h)
		}
		for _, text := range h.texts() {
			b = codec.AppendCount(b, numbers[*text])
		}
	}
	return b
}

func (h *Hold) texts() [3]*string { return [...]*string{&h.Sender, &h.Reason, &h.Detail} }

// appendPoints appends what a hold says of its points, of which a refusal says nothing.
func appendPoints(b []byte, h *Hold) []byte {
	b = binary.AppendUvarint(h.Identity.append(b), h.Upload.Key)
	b = codec.AppendVarints(binary.AppendUvarint(b, h.Upload.Prefix), h.Upload.Length, h.To-h.From, h.Longest)
	if h.Longest != 0 {
		b = model.AppendID(b, h.BacklogSeries)
	}
	b = codec.AppendList(b, h.Streams, func(b []byte, s Stream) []byte {
		return binary.AppendVarint(binary.LittleEndian.AppendUint32(b, s.ID), s.Age)
	})
	return codec.AppendList(b, h.NewSeries, func(b []byte, p model.Labels) []byte { return codec.AppendBytes(b, p) })
}

// holds reads what appendHolds wrote.
func (d *decoder) holds(encoded []byte, at int64) []Hold {
	if len(encoded) == 0 {
		return nil
	}
	r := codec.NewReader(encoded)
	texts := codec.ReadList(r, (*codec.Reader).Text)
	holds := make([]Hold, r.Count(minHoldSize))
	for i := range holds {
		h := &holds[i]
		h.Tenant = r.Text()
		h.Kind = d.kind(uint32(r.Byte()))
		h.Lateness = r.Varint()
		h.Horizon = r.Varint()
		h.Seen = at - r.Varint()
		h.Until = at + r.Varint()
		h.From = h.Seen - r.Varint()
		h.Unread = r.Bool()
		if h.Kind != Refused {
			d.points(r, h)
		}
		for _, text := range h.texts() {
			number := r.Uvarint()
			if number >= uint64(len(texts)) {
				d.fail("a hold names text %d of %d", number, len(texts))
				return nil
			}
			*text = texts[number]
		}
	}
	if err := r.Finish(); err != nil {
		d.err = err
	}
	if len(holds) == 0 {
		return nil
	}
	return holds
}

func (d *decoder) points(r *codec.Reader, h *Hold) {
	h.Identity = readIdentity(r)
	h.Upload = Upload{Key: r.Uvarint(), Prefix: r.Uvarint(), Length: r.Varint()}
	h.To = h.From + r.Varint()
	h.Longest = r.Varint()
	if h.Longest != 0 {
		h.BacklogSeries = model.ReadID(r)
	}
	h.Streams = codec.ReadList(r, func(r *codec.Reader) Stream { return Stream{ID: r.Uint32(), Age: r.Varint()} })
	h.NewSeries = codec.ReadList(r, func(r *codec.Reader) model.Labels { return d.pattern(r.Bytes()) })
}
