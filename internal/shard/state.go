package shard

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
	"github.com/harborlight/tidemark/internal/vfs"
)

// A snapshot's state names its files, and holds what changes about a series with
// every write, in about five bytes. The layout is in docs/formats/shard.md.
const (
	stateVersion = 3
	roamings     = seriestable.MaxRoaming + 1
)

// appendState needs the captured series in order of tenant and serial number.
func (c *snapshot) appendState(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendVarint(append(b, stateVersion), c.clock), c.serial)
	for _, list := range c.next {
		b = codec.AppendCount(b, len(list))
		for _, f := range list {
			b = binary.LittleEndian.AppendUint32(codec.AppendString(b, f.Name()), f.Sum())
			b = binary.AppendUvarint(binary.AppendVarint(binary.AppendVarint(b, f.since), f.until), f.serial)
		}
	}
	counts := make([]int, len(c.tenants))
	for i := range c.series {
		if m := &c.series[i]; !m.evicting {
			counts[m.Tenant]++
		}
	}
	b = codec.AppendCount(b, len(c.tenants))
	captured := c.series
	vias := map[uint32]int{}
	var last seriestable.Record
	for _, t := range c.tenants {
		b = codec.AppendCount(binary.AppendVarint(codec.AppendString(b, t.name), t.newest), counts[t.number])
		for last.Key = 0; len(captured) > 0 && captured[0].Tenant == t.number; captured = captured[1:] {
			if captured[0].evicting {
				continue
			}
			m := captured[0].Record
			step := (m.Key.Serial() - last.Key.Serial()) << 1
			if m.Forgotten {
				step |= 1
			}
			b = binary.AppendUvarint(b, step)
			via, named := vias[m.Via]
			if !named {
				via = len(vias)
				vias[m.Via] = via
			}
			b = codec.AppendCount(b, via*roamings+int(m.Roaming))
			if !named {
				b = binary.LittleEndian.AppendUint32(b, m.Via)
			}
			b = appendLastWrite(b, int32(m.At-last.At), m.Lag, last.Lag)
			b = codec.AppendVarints(b, int64(m.Lifetime.First-last.Lifetime.First), int64(m.Lifetime.Last-last.Lifetime.Last))
			last = m
		}
	}
	return binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

// A restorer fills a new shard, which nobody else can see yet.
type restorer struct {
	*Shard
	state   *codec.Reader
	cursors []table.Cursor // by label file
	vias    []uint32
	last    seriestable.Record
	labels  []byte
}

// CheckSnapshot reports whether this build can read a snapshot's state and the footers
// of its files. It loads no series, so it is much quicker than Store.Open, and it only reads.
func CheckSnapshot(dir vfs.FS, state []byte) error {
	sh := newShard(New(Config{}), 0, dir)
	defer sh.Close()
	_, err := sh.restoreFiles(state)
	return err
}

// restoreFiles reads a state as far as its tenants, and opens the files that it names.
func (sh *Shard) restoreFiles(state []byte) (*restorer, error) {
	n := len(state) - 4
	if n < 0 || crc32.ChecksumIEEE(state[:n]) != binary.LittleEndian.Uint32(state[n:]) {
		return nil, fmt.Errorf("%w: the snapshot's state fails its checksum", ErrDamaged)
	}
	r := &restorer{Shard: sh, state: codec.NewReader(state[:n])}
	r.state.Version(stateVersion)
	clock := r.state.Varint()
	sh.serial = r.state.Uvarint()
	sh.growth = growth{older: sh.serial, newer: sh.serial}
	sh.advance(clock)
	if err := r.openFiles(); err != nil {
		return nil, err
	}
	return r, r.state.Err()
}

func (sh *Shard) restore(state []byte) error {
	r, err := sh.restoreFiles(state)
	if err != nil {
		return err
	}
	for range r.state.Count(3) {
		if err := r.readTenant(); err != nil {
			return err
		}
	}
	for _, f := range sh.files.all() {
		if slices.ContainsFunc(f.Extents(), func(e table.Extent) bool { return int(e.Tenant) >= len(sh.tenantsByNumber) }) {
			return f.Damaged(errors.New("it has rows of an unknown tenant"))
		}
	}
	return r.state.Finish()
}

func (r *restorer) openFiles() error {
	for kind := range r.files {
		for range r.state.Count(8) {
			name := r.state.Text()
			sum := r.state.Uint32()
			v := provenance{r.state.Varint(), r.state.Varint(), r.state.Uvarint()}
			if !fs.ValidPath(name) {
				r.state.Fail("file name %q", name)
			}
			if r.state.Err() != nil {
				return r.state.Err()
			}
			t, err := table.Open(r.dir, name, sum)
			if err != nil {
				return err
			}
			r.files[kind] = append(r.files[kind], newFile(t, v))
		}
	}
	r.setFiles(r.files)
	r.cursors = make([]table.Cursor, len(r.files[labelFiles]))
	for i, f := range r.files[labelFiles] {
		r.cursors[i].Use(f.Table)
	}
	return nil
}

func (r *restorer) readTenant() error {
	name := r.state.Text()
	newest := r.state.Varint()
	count := r.state.Count(5)
	if r.tenants[name] != nil {
		r.state.Fail("tenant %q twice", name)
		return r.state.Err()
	}
	t := r.addTenant(name, newest)
	var serial uint64
	var buf [12]byte
	for i := range count {
		flagged := r.state.Uvarint()
		step := flagged >> 1
		forgotten := flagged&1 != 0
		serial += step
		rec := r.readRecord()
		file := fileOf(r.files[labelFiles], serial)
		if step == 0 || step > r.serial || serial > r.serial || file == len(r.cursors) {
			r.state.Fail("series %d is in no file", serial)
		}
		if r.state.Err() != nil {
			return r.state.Err()
		}
		id, labels, err := readLabels(&r.cursors[file], appendLabelKey(buf[:0], t.number, serial))
		if err != nil {
			return err
		}
		rec.ID = id
		rec.Key = seriestable.NewKey(labels.Get(model.MetricName), serial)
		rec.Tenant = t.number
		rec.Forgotten = forgotten
		if !forgotten {
			t.known++
		}
		r.labels = append(r.labels, labels...)
		ref := index.Ref{Key: rec.Key, Slot: r.table.Add(rec)}
		r.newSeries = append(r.newSeries, index.Entry{Ref: ref, Labels: r.labels[len(r.labels)-len(labels):]})
		if len(r.newSeries) == seriesPerLock/2 || i == count-1 {
			t.index.Add(r.partition, r.newSeries)
			clear(r.newSeries)
			r.newSeries = r.newSeries[:0]
			r.labels = r.labels[:0]
		}
	}
	return nil
}

// appendLastWrite leaves out a lag that is the same as that of the series before, as it is among the series of one sender.
func appendLastWrite(b []byte, atStep int32, lag, lagBefore uint8) []byte {
	if lag == lagBefore {
		return binary.AppendVarint(b, int64(atStep)<<1)
	}
	return append(binary.AppendVarint(b, int64(atStep)<<1|1), lag)
}

func (r *restorer) readRecord() seriestable.Record {
	both := r.state.Uvarint()
	via := both / roamings
	if via >= uint64(len(r.vias)) {
		via, r.vias = uint64(len(r.vias)), append(r.vias, r.state.Uint32())
	}
	r.last.Via, r.last.Roaming = r.vias[via], uint8(both%roamings)
	at := r.state.Varint()
	r.last.At += uint32(at >> 1)
	if at&1 != 0 {
		r.last.Lag = r.state.Byte()
	}
	r.last.Lifetime.First += int32(r.state.Varint())
	r.last.Lifetime.Last += int32(r.state.Varint())
	return r.last
}
