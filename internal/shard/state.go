package shard

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/shardpb"
	"github.com/harborlight/tidemark/internal/shard/table"
	"github.com/harborlight/tidemark/internal/vfs"
)

// A snapshot's state is a header in protobuf, and then a record for each series in memory.
// The records change with every write, so they are encoded by hand, in about five bytes each.
// The layout is in docs/formats/shard.md.
const (
	stateVersion     = 4
	usualRecordBytes = 6
	roamings         = seriestable.MaxRoaming + 1
)

func (c *snapshot) header() *shardpb.Header {
	h := &shardpb.Header{
		Clock: c.clock, Serial: c.serial, ServedBlocks: c.served.Encode(),
		Life: c.life, CutMarks: c.cuts.marks, HeadNonce: c.recoveredFrom,
		OpenPeriod: &shardpb.Period{
			Number: c.period.number, OpenedAt: c.period.openedAt, Points: c.period.points, NewSeries: c.period.newSeries,
			BackfilledPoints: c.period.backfilledPoints, BackfilledAt: c.period.backfilledAt,
		},
	}
	if c.logged.Version != c.served.Version {
		h.LoggedBlocks = c.logged.Encode()
	}
	h.Tombstones = c.tombstones.after(c.served.Purged).toProto()
	for kind, f := range c.next.all() {
		list := filesIn(h)[kind]
		*list = append(*list, &shardpb.File{Name: f.Name(), FooterChecksum: f.Sum(), Period: f.period, Serial: f.serial})
	}
	for _, t := range c.tenants {
		h.Tenants = append(h.Tenants, &shardpb.Tenant{Name: []byte(t.name), Newest: t.newest, SealedSeriesMaxTime: t.sealedMaxT})
	}
	for i := range c.series {
		if m := &c.series[i]; !m.evicting {
			h.Tenants[m.Tenant].Series++
		}
	}
	return h
}

func (stones tombstones) toProto() (messages []*shardpb.Tombstone) {
	for _, t := range stones {
		messages = append(messages, &shardpb.Tombstone{Deletion: t.toProto(), Period: t.period})
	}
	return messages
}

func appendHeader(b []byte, h *shardpb.Header) []byte {
	header, _ := proto.Marshal(h) // It fails only on a string that is not UTF-8, and file names are ASCII.
	return codec.AppendBytes(append(b, stateVersion), header)
}

func filesIn(h *shardpb.Header) [fileKinds]*[]*shardpb.File {
	return [...]*[]*shardpb.File{chunkFiles: &h.ChunkFiles, indexFiles: &h.IndexFiles, labelFiles: &h.LabelFiles}
}

// appendState needs the captured series in order of tenant and serial number.
func (c *snapshot) appendState(b []byte) []byte {
	b = appendHeader(b, c.header())
	captured := c.series
	vias := map[uint32]int{}
	var last seriestable.Record
	for _, t := range c.tenants {
		for last.Key = 0; len(captured) > 0 && captured[0].Tenant == t.number; captured = captured[1:] {
			if captured[0].evicting {
				continue
			}
			m := captured[0].Record
			step := (m.Key.Serial() - last.Key.Serial()) << 1
			if m.Forgotten() {
				step |= 1
			}
			b = binary.AppendUvarint(b, step)
			via, named := vias[m.Via]
			if !named {
				via = len(vias)
				vias[m.Via] = via
			}
			b = codec.AppendCount(b, via*roamings+m.Habits.Roaming())
			if !named {
				b = binary.LittleEndian.AppendUint32(b, m.Via)
			}
			b = appendLastWrite(b, &m, &last)
			b = codec.AppendVarints(b, int64(m.Lifetime.First-last.Lifetime.First), int64(m.Lifetime.Last-last.Lifetime.Last))
			last = m
		}
	}
	b = c.appendLateHalves(b)
	return binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

// A restorer fills a new shard, which nobody else can see yet.
type restorer struct {
	*Shard
	header  *shardpb.Header
	state   *codec.Reader
	cursors []table.Cursor // by label file
	vias    []uint32
	last    seriestable.Record
	labels  []byte
	// lastSender is what packSender gave for the last record.
	lastSender uint64
}

// CheckSnapshot reports whether this build can read a snapshot's state and the footers
// of its files. It loads no series, so it is much quicker than Store.Open, and it only reads.
func CheckSnapshot(dir vfs.FS, state []byte) error {
	sh := newShard(New(Config{}), 0, dir)
	defer sh.Close()
	_, err := sh.restoreFiles(state)
	return err
}

// decodeState returns a state's header, and a reader of the records that follow it.
func decodeState(state []byte) (*shardpb.Header, *codec.Reader, error) {
	n := len(state) - 4
	if n < 0 || crc32.ChecksumIEEE(state[:n]) != binary.LittleEndian.Uint32(state[n:]) {
		return nil, nil, fmt.Errorf("%w: the snapshot's state fails its checksum", ErrDamaged)
	}
	r := codec.NewReader(state[:n])
	r.Version(stateVersion)
	header := &shardpb.Header{}
	if err := codec.UnmarshalStrict(r.Bytes(), header); err != nil {
		return nil, nil, cmp.Or(r.Err(), err)
	}
	return header, r, r.Err()
}

// SnapshotBlocks returns the blocks that a snapshot's state needs. Those that are in the bucket may not be among its files.
func SnapshotBlocks(state []byte) (*block.List, error) {
	header, _, err := decodeState(state)
	if err != nil {
		return nil, err
	}
	return block.DecodeList(header.ServedBlocks)
}

// restoreFiles reads a state's header, and opens the replica's own files.
func (sh *Shard) restoreFiles(state []byte) (*restorer, error) {
	header, records, err := decodeState(state)
	if err != nil {
		return nil, err
	}
	sh.serial = header.Serial
	sh.growth = growth{older: sh.serial, newer: sh.serial}
	sh.advance(header.Clock)
	sh.restoredAt = header.Clock
	sh.lineage = lineage{life: header.Life, cuts: cutsOf(header), recoveredFrom: header.HeadNonce}
	p := header.OpenPeriod
	sh.period = period{
		number: p.GetNumber(), openedAt: p.GetOpenedAt(), points: p.GetPoints(), newSeries: p.GetNewSeries(),
		backfilledPoints: p.GetBackfilledPoints(), backfilledAt: p.GetBackfilledAt(),
	}
	sh.heads[0].period = sh.period.number
	r := &restorer{Shard: sh, header: header, state: records}
	return r, r.openFiles()
}

func (sh *Shard) restore(state []byte) error {
	r, err := sh.restoreFiles(state)
	if err != nil {
		return err
	}
	for _, t := range r.header.Tenants {
		if err := r.readTenant(t); err != nil {
			return err
		}
	}
	sh.table.IndexSerials()
	sh.setFiles(sh.files)
	for _, f := range sh.files.all() {
		if slices.ContainsFunc(f.Extents(), func(e table.Extent) bool { return int(e.Tenant) >= len(sh.tenantsByNumber) }) {
			return f.Damaged(errors.New("it has rows of an unknown tenant"))
		}
	}
	sh.lateHalves.read(r.state)
	if err := r.state.Finish(); err != nil {
		return err
	}
	stones, err := tombstonesOf(r.header)
	if err != nil {
		return err
	}
	sh.deleted.Store(&stones)
	return r.restoreBlocks()
}

func tombstonesOf(h *shardpb.Header) (all tombstones, _ error) {
	for _, message := range h.Tombstones {
		d, err := deletionFromProto(message.Deletion)
		if err != nil {
			return nil, err
		}
		number := slices.IndexFunc(h.Tenants, func(t *shardpb.Tenant) bool { return string(t.Name) == d.Tenant })
		if number < 0 {
			return nil, errors.New("the snapshot has a tombstone of an unknown tenant")
		}
		all = append(all, newTombstone(*d, uint32(number), message.Period))
	}
	return all, nil
}

// restoreBlocks opens no block, so that a restart takes no longer with more history.
func (r *restorer) restoreBlocks() error {
	served, err := block.DecodeList(r.header.ServedBlocks)
	if err != nil {
		return err
	}
	logged := served
	if len(r.header.LoggedBlocks) > 0 {
		logged, err = block.DecodeList(r.header.LoggedBlocks)
		if err != nil {
			return err
		}
	}
	switch {
	case !r.describes(served) || !r.describes(logged):
		return errors.New("the snapshot's blocks are of unknown periods or tenants")
	case r.blocks == nil && len(served.Blocks) > 0:
		return errors.New("the snapshot has blocks, and there is no block store to read them")
	}
	r.logged = logged
	r.served = r.acquire(served)
	for _, b := range r.served.blocks {
		switch size, err := vfs.Size(r.dir, b.Name); {
		case err == nil && size == b.Size:
			b.bytes.UseFile(r.dir)
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return err
		case !served.InBucket && (err == nil || !r.store.cfg.MayLackBlocks):
			return fmt.Errorf("%w: block %s is missing or of the wrong size", ErrDamaged, b.Name)
		}
	}
	return nil
}

func (r *restorer) openFiles() error {
	for kind, list := range filesIn(r.header) {
		for _, f := range *list {
			if !fs.ValidPath(f.Name) {
				return fmt.Errorf("%w: the snapshot names the file %q", ErrDamaged, f.Name)
			}
			t, err := table.Open(r.dir, f.Name, f.FooterChecksum)
			if err != nil {
				return err
			}
			r.files[kind] = append(r.files[kind], newFile(t, provenance{f.Period, f.Serial}))
		}
	}
	r.cursors = make([]table.Cursor, len(r.files[labelFiles]))
	for i, f := range r.files[labelFiles] {
		r.cursors[i].Use(f.Table)
	}
	return nil
}

func (r *restorer) readTenant(header *shardpb.Tenant) error {
	name := string(header.Name)
	count := header.Series
	if r.tenants[name] != nil {
		r.state.Fail("tenant %q twice", name)
		return r.state.Err()
	}
	t := r.addTenant(name, header.Newest)
	t.sealedMaxT = header.SealedSeriesMaxTime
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
		if t.known++; rec.IsHistory() {
			t.history++
			r.knownHistory.Add(1)
		}
		if forgotten {
			r.countForgotten(t, &rec.Trail)
			rec.Forget()
		}
		r.labels = append(r.labels, labels...)
		rec.LimitNewest(t.newest)
		ref := index.Ref{Key: rec.Key, Slot: r.table.Add(rec)}
		if forgotten {
			t.forgottenMaxT = max(t.forgottenMaxT, r.table.Newest(ref.Slot))
		}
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

// appendLastWrite leaves out a lag and a sender that are the same as those of the series before, as they are among the series of one sender.
func appendLastWrite(b []byte, rec, before *seriestable.Record) []byte {
	atStep := int64(int32(rec.At - before.At))
	if rec.Lag == before.Lag && packSender(rec) == packSender(before) {
		return binary.AppendVarint(b, atStep<<1)
	}
	b = append(binary.AppendVarint(b, atStep<<1|1), rec.Lag)
	return codec.AppendCount(b, packSender(rec))
}

// sharedSender is the bit for Record.Shared. It lies above the sender's tag, where readers of version 9 drop it.
const sharedSender = 1 << model.SenderTagBits

// historySender is the bit for Record.IsHistory, which only entries of cluster version 11 set.
const historySender = sharedSender << 1

func packSender(rec *seriestable.Record) int {
	packed := int(rec.Habits.Sender())
	if rec.Shared() {
		packed |= sharedSender
	}
	if rec.IsHistory() {
		packed |= historySender
	}
	return packed
}

func (r *restorer) readRecord() seriestable.Record {
	both := r.state.Uvarint()
	via := both / roamings
	if via >= uint64(len(r.vias)) {
		via, r.vias = uint64(len(r.vias)), append(r.vias, r.state.Uint32())
	}
	r.last.Via = r.vias[via]
	at := r.state.Varint()
	r.last.At += uint32(at >> 1)
	if at&1 != 0 {
		r.last.Lag = r.state.Byte()
		r.lastSender = r.state.Uvarint()
	}
	r.last.Habits = seriestable.NewHabits(model.SenderTag(r.lastSender%sharedSender), int(both%roamings))
	r.last.Lifetime.First += int32(r.state.Varint())
	r.last.Lifetime.Last += int32(r.state.Varint())
	rec := r.last
	if r.lastSender&sharedSender != 0 {
		rec.Share()
	}
	rec.SetHistory(r.lastSender&historySender != 0)
	return rec
}
