package regions

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

const (
	formatVersion = 1
	// A page takes no more series once it has pageBytes, or what either node has room for. None is read that has maxPageBytes.
	pageBytes, maxPageBytes = 16 << 20, 1 << 30
)

// pack returns a message: JSON, followed by parts that those who pass it on need not decode.
func pack(header any, parts ...[]byte) ([]byte, error) {
	text, err := json.Marshal(header)
	size := len(text)
	for _, part := range parts {
		size += len(part) + binary.MaxVarintLen64
	}
	b := codec.AppendBytes(append(make([]byte, 0, size+32), formatVersion), text)
	b = codec.AppendList(b, parts, func(b, part []byte) []byte { return codec.AppendBytes(b, part) })
	return binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b)), err
}

func unpack(message []byte, header any) (parts [][]byte, _ error) {
	end := len(message) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(message[:end]) != binary.LittleEndian.Uint32(message[end:]) {
		return nil, fmt.Errorf("%w: the answer is cut short, damaged, or not Tidemark's", codec.ErrMalformed)
	}
	r := codec.NewReader(message[:end])
	r.Version(formatVersion)
	text := r.Bytes()
	parts = codec.ReadList(r, (*codec.Reader).Bytes)
	if err := r.Finish(); err != nil {
		return nil, err
	}
	return parts, json.Unmarshal(text, header)
}

// appendPoints is written by hand because every point passes through it.
func appendPoints(b []byte, points []model.Point, histograms []model.Histogram) []byte {
	b = codec.AppendCount(b, len(points))
	var previous int64
	for _, p := range points {
		b, previous = codec.AppendFloat(binary.AppendVarint(b, p.T-previous), p.V), p.T
	}
	b = codec.AppendCount(b, len(histograms))
	for _, h := range histograms {
		b = codec.AppendBytes(binary.AppendVarint(b, h.T), h.Data)
	}
	return b
}

// A page is a list of series with some of their points, as they are stored.
type page struct {
	bytes  []byte
	tenant string
	// room, unless it is 0, stands in for pageBytes.
	room int
}

// add takes the result of appendPoints. A tenant's name stands only before the first of a run of its series.
func (p *page) add(tenant string, ls model.Labels, points []byte) {
	if tenant == p.tenant {
		tenant = ""
	} else {
		p.tenant = tenant
	}
	p.bytes = append(codec.AppendBytes(codec.AppendString(p.bytes, tenant), ls), points...)
}

func (p *page) isFull() bool { return len(p.bytes) >= cmp.Or(p.room, pageBytes) }

// take returns the page compressed, and empties it.
func (p *page) take() []byte {
	compressed := s2.Encode(nil, p.bytes)
	p.bytes, p.tenant = p.bytes[:0], ""
	return compressed
}

// decodePage returns each tenant's series, each of them once and with its points in order. Of two floats for one time it
// keeps the first, as a shard does.
func decodePage(compressed []byte) (map[string][]model.Series, error) {
	if size, err := s2.DecodedLen(compressed); err != nil || size > maxPageBytes {
		return nil, fmt.Errorf("%w: a page of %d bytes", cmp.Or(err, codec.ErrMalformed), size)
	}
	plain, err := s2.Decode(nil, compressed)
	if err != nil {
		return nil, err
	}
	type gathered struct {
		series []model.Series
		places map[string]int
	}
	tenants, r := map[string]*gathered{}, codec.NewReader(plain)
	for own := (*gathered)(nil); r.Len() > 0 && r.Err() == nil; {
		if name := r.Bytes(); len(name) > 0 {
			if own = tenants[string(name)]; own == nil {
				own = &gathered{places: map[string]int{}}
				tenants[string(name)] = own
			}
		}
		ls := model.Labels(r.Bytes())
		if own == nil || len(ls) == 0 || !ls.Valid() {
			r.Fail("a series has no tenant, or bad labels")
			break
		}
		place, isListed := own.places[string(ls)]
		if !isListed {
			place, own.series = len(own.series), append(own.series, model.Series{Labels: ls})
			own.places[string(ls)] = place
		}
		readPoints(r, &own.series[place])
	}
	all := make(map[string][]model.Series, len(tenants))
	for id, own := range tenants {
		for i := range own.series {
			s := &own.series[i]
			slices.SortStableFunc(s.Points, func(a, b model.Point) int { return cmp.Compare(a.T, b.T) })
			s.Points = slices.CompactFunc(s.Points, func(a, b model.Point) bool { return a.T == b.T })
			slices.SortStableFunc(s.Histograms, func(a, b model.Histogram) int { return cmp.Compare(a.T, b.T) })
		}
		all[id] = own.series
	}
	return all, r.Finish()
}

func readPoints(r *codec.Reader, s *model.Series) {
	const leastPointBytes = 9
	var t int64
	count := r.Count(leastPointBytes)
	s.Points = slices.Grow(s.Points, count)
	for range count {
		t += r.Varint()
		s.Points = append(s.Points, model.Point{T: t, V: r.Float()})
	}
	for range r.Count(2) {
		s.Histograms = append(s.Histograms, model.Histogram{T: r.Varint(), Data: r.Bytes()})
	}
}
