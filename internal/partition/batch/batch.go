// Package batch encodes one tenant's points for one partition.
//
// The intake that received the points encodes them once, and the same bytes cross the network and enter the Raft
// log. To keep it small, a batch names series by their IDs, and carries labels only for the series that the
// partition has reported as unknown. A leader that knows all the series names them by their serial numbers instead,
// which every replica has given alike. Decoding returns every value bit for bit.
//
// The format is written by hand because every point passes through it, and it must decode points without allocating.
// docs/formats/batch.md describes it.
package batch

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

const (
	// The versions of a batch, which differ in how they name its series.
	byID     = 2
	bySerial = 3

	idSize = 16

	// The low bits of the number that opens a series' points.
	codingMask    = 0b0111
	hasHistograms = 0b1000
	countShift    = 4
)

// Append encodes a batch and appends it to dst. shardSize is the number of partitions over which the sender hashed
// the tenant's series. The partition rejects the batch if that is out of date.
func Append(dst []byte, tenant string, shardSize int, sender model.SenderTag, batch []model.Series) []byte {
	return appendByID(dst, tenant, shardSize, sender, batch, true)
}

// AppendWithoutLabels is Append, but leaves out whatever labels the series have.
func AppendWithoutLabels(dst []byte, tenant string, shardSize int, sender model.SenderTag, batch []model.Series) []byte {
	return appendByID(dst, tenant, shardSize, sender, batch, false)
}

func appendByID(dst []byte, tenant string, shardSize int, sender model.SenderTag, batch []model.Series, withLabels bool) []byte {
	dst = appendHeader(dst, byID, tenant, shardSize, sender, len(batch))
	labelled := 0
	base := int64(math.MaxInt64)
	for i := range batch {
		s := &batch[i]
		for _, p := range s.Points {
			base = min(base, p.T)
		}
		for _, h := range s.Histograms {
			base = min(base, h.T)
		}
		dst = model.AppendID(dst, s.ID)
		if withLabels && s.Labels != nil {
			labelled++
		}
	}
	dst = codec.AppendCount(dst, labelled)
	for i := 0; labelled > 0; i++ {
		if l := batch[i].Labels; l != nil {
			dst = codec.AppendBytes(codec.AppendCount(dst, i), l)
			labelled--
		}
	}
	dst = binary.AppendVarint(dst, base)
	for i := range batch {
		s := &batch[i]
		dst = appendPoints(dst, s.Points, len(s.Histograms) > 0, base)
		if len(s.Points) > 0 {
			base = s.Points[0].T
		}
		if len(s.Histograms) > 0 {
			dst = codec.AppendCount(dst, len(s.Histograms))
			for _, h := range s.Histograms {
				dst = codec.AppendBytes(binary.AppendVarint(dst, h.T-base), h.Data)
				base = h.T
			}
		}
	}
	return dst
}

func appendHeader(dst []byte, version byte, tenant string, shardSize int, sender model.SenderTag, series int) []byte {
	dst = codec.AppendString(append(dst, version), tenant)
	dst = codec.AppendCount(codec.AppendCount(dst, shardSize), int(sender))
	return codec.AppendCount(dst, series)
}

// versionOf returns the version to expect of a batch: its own if this build knows that.
func versionOf(data []byte) byte {
	if len(data) > 0 && data[0] == bySerial {
		return bySerial
	}
	return byID
}

// First returns the ID of a batch's first series, if it has one.
func First(data []byte) (id model.SeriesID, ok bool) {
	_, data, _ = cutStamp(data)
	r := codec.NewReader(data)
	r.Version(byID)
	r.Bytes()   // the tenant
	r.Uvarint() // the shard size
	r.Uvarint() // the sender
	count := r.Count(idSize)
	id = model.ReadID(r)
	return id, count > 0 && r.Err() == nil
}

// CheckVersion returns an error unless a batch is in one of this build's formats.
func CheckVersion(data []byte) error {
	_, data, _ = cutStamp(data)
	r := codec.NewReader(data)
	r.Version(versionOf(data))
	return r.Err()
}

// A Batch is the decoded form. It can be reused for many calls of Decode, and then keeps its memory. Its labels and
// histograms point into the encoded bytes, and are valid only as long as those are.
type Batch struct {
	// Stamp is zero unless Stamped.
	Stamp     Stamp
	Stamped   bool
	Tenant    string
	ShardSize int
	Sender    model.SenderTag
	Series    []model.Series
	// Serials is empty, or else has the serial number of each of the series, which then have no IDs.
	Serials []uint64
	// Labelled counts the series that came with labels.
	Labelled int
	// MinT and MaxT bound the timestamps.
	MinT, MaxT int64

	encodedPoints []byte
	points        []model.Point
	histograms    []model.Histogram
}

// Empty reports whether the batch only names series, and has no point of any.
func (p *Batch) Empty() bool { return p.MinT == math.MaxInt64 }

// Decode replaces the contents of p by the batch in data.
func (p *Batch) Decode(data []byte) error {
	p.Stamp, data, p.Stamped = cutStamp(data)
	r := codec.NewReader(data)
	p.readSeries(r, versionOf(data))
	p.encodedPoints = data[len(data)-r.Len():]
	p.MinT = r.Varint()
	p.points = p.points[:0]
	p.histograms = p.histograms[:0]
	p.MaxT = math.MinInt64
	base := p.MinT
	for i := p.readRow(r, 0, base); i < len(p.Series); i = p.readRow(r, i+1, base) {
		s := &p.Series[i]
		head := r.Uvarint()
		s.Points = p.readPoints(r, head, base)
		if len(s.Points) > 0 {
			base = s.Points[0].T
		}
		if head&hasHistograms != 0 {
			first := len(p.histograms)
			for range r.Count(2) {
				base += r.Varint()
				p.MaxT = max(p.MaxT, base)
				p.histograms = append(p.histograms, model.Histogram{T: base, Data: r.Bytes()})
			}
			s.Histograms = slices.Clip(p.histograms[first:])
		}
	}
	return r.Finish()
}

func (p *Batch) readSeries(r *codec.Reader, version byte) {
	r.Version(version)
	if name := r.Bytes(); string(name) != p.Tenant {
		p.Tenant = string(name) // Looking it up among thousands would take two cache misses.
	}
	p.ShardSize = int(r.Uvarint() & math.MaxInt32)
	p.Sender = model.SenderTag(r.Uvarint() % (1 << model.SenderTagBits))
	p.Series, p.Serials, p.Labelled = p.Series[:0], p.Serials[:0], 0
	if version == bySerial {
		p.readSerials(r)
		return
	}
	ids := r.Take(r.Count(idSize) * idSize)
	p.makeSeries(len(ids) / idSize)
	for i := range p.Series {
		id := ids[i*idSize:][:idSize]
		p.Series[i].ID = model.SeriesID{Hi: binary.LittleEndian.Uint64(id), Lo: binary.LittleEndian.Uint64(id[8:])}
	}
	p.Labelled = r.Count(2)
	for range p.Labelled {
		i := r.Uvarint()
		labels := model.Labels(r.Bytes())
		if i >= uint64(len(p.Series)) || len(labels) == 0 || !labels.Valid() {
			r.Fail("bad labels for series %d of %d", i, len(p.Series))
			return
		}
		p.Series[i].Labels = labels
	}
}

func (p *Batch) makeSeries(count int) {
	p.Series = slices.Grow(p.Series[:0], count)[:count]
	clear(p.Series)
}
