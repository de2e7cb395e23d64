package shard

import (
	"bytes"
	"context"
	"errors"
	"io"
	"path"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// A sagaNode is one replica of one of a saga's logs, with its network, its leadership and its way to the bucket. It may
// act as the leader at any time, however far behind it is.
type sagaNode struct {
	*saga
	bucket.Bucket
	log      *sagaLog
	id       rpc.NodeID
	serve    map[rpc.Method]rpc.Handler
	disk     *vfstest.Memory
	shard    *Shard
	applied  int
	snapshot savedSnapshot
	// writeSnapshot is that of the last capture, if it has yet to run.
	writeSnapshot func()
	// isBusy says that the node waits for a request, while others go on.
	isBusy bool
}

var errNoMajority = errors.New("no majority answers")

func (n *sagaNode) start(from *vfstest.Memory, snapshot savedSnapshot) {
	n.disk, n.snapshot, n.applied, n.writeSnapshot = from.Crash(nil), snapshot, snapshot.applied, nil
	if n.shard != nil {
		n.shard.Close()
	}
	blocks, err := blockstore.New(blockstore.Config{
		FS: vfs.Sub(n.disk, "cache"), Bucket: n, Network: n, Clock: n.saga,
		Replicas: func(model.Partition) []rpc.NodeID { return []rpc.NodeID{0, 1, 2}[:len(n.log.nodes)] },
	})
	require.NoError(n.t, err)
	dir := vfs.Sub(n.disk, "replica")
	require.NoError(n.t, dir.MkdirAll("."))
	removeAllBut(n.t, dir, snapshot.files)
	n.shard = openShard(n.t, New(Config{
		Clock: n.saga, Blocks: blocks, BlockDuration: simulatedBlockDuration, Leadership: n,
		Damaged: func(_ model.Partition, err error) { n.t.Error(err) },
	}), 0, dir, snapshot.state)
}

func (n *sagaNode) catchUp() {
	for ; n.applied < len(n.log.entries); n.applied++ {
		n.log.entries[n.applied].apply(n.shard)
	}
}

func (n *sagaNode) step() {
	if n.applied < n.log.inherited && n.oneIn(2) {
		n.capture()
	}
	if n.applied < n.log.inherited || !n.oneIn(4) {
		n.catchUp()
	}
	switch k := n.rng.IntN(60); {
	case k < 26:
		_, err := n.compact()
		n.note("fenced a lost majority", errors.Is(err, errFenced) && n.log != n.live)
	case k < 29:
		_ = n.shard.SaveHead(n.t.Context(), n.propose)
	case k < 35:
		_ = n.collect()
	case k < 38:
		_ = n.shard.Adopt(n.t.Context())
	case k < 46 && n.writeSnapshot != nil:
		n.writeSnapshot()
	case k < 46:
		n.capture()
	case k < 48:
		n.restart()
	case k < 52 && n.version >= release.V9 && (n.shard.HasHead() || n.shard.logged.Version == 0):
		n.disks = append(n.disks, sagaDisk{
			n.log, n.shard.life, n.shard.logged.Line.Seed, n.log.entries[:n.applied], n.disk.Crash(nil), n.snapshot,
		})
	case n.log == n.live:
		if err := n.check(n); err != nil {
			require.ErrorAs(n.t, err, new(*Unreadable))
		}
	}
}

// restart has the node go on from any replica's snapshot. The last of three may be given a copy of the bucket.
func (n *sagaNode) restart() {
	n.Bucket = n.bucket()
	if n.id == 2 && n.oneIn(2) {
		n.Bucket = bucket.InFolder(n.objects.Crash(nil))
		n.note("used a copy of the bucket", true)
	}
	from := n.log.nodes[n.rng.IntN(len(n.log.nodes))]
	n.start(from.disk, from.snapshot)
}

func (n *sagaNode) capture() {
	write, applied, life := n.shard.Capture(), n.applied, n.shard.life
	n.writeSnapshot = func() {
		n.writeSnapshot = nil
		state, files, err := write()
		if err != nil && n.shard.life != life {
			return // The shard has since been opened from a head.
		}
		require.NoError(n.t, err)
		n.snapshot = savedSnapshot{applied, state, files}
		removeAllBut(n.t, n.shard.dir, files)
	}
}

func (n *sagaNode) collect() error {
	garbage, err := n.shard.Garbage(n.t.Context())
	for _, name := range garbage {
		err = errors.Join(err, n.shard.DeleteGarbage(n.t.Context(), name))
	}
	return err
}

// pause sometimes lets the rest of the world go on.
func (n *sagaNode) pause() {
	if n.depth < 2 && n.oneIn(25) {
		n.depth++
		for range n.rng.IntN(20) {
			n.saga.step()
		}
		n.depth--
	}
}

func (n *sagaNode) reachLog() error {
	if n.pause(); n.log.isLost || n.oneIn(30) {
		return errNoMajority
	}
	return nil
}

func (n *sagaNode) propose(_ context.Context, encoded []byte) error {
	if err := n.reachLog(); err != nil {
		return err
	}
	list := decodeList(n.t, encoded)
	n.t.Logf("log %d is offered %s", n.log.id, describe(list))
	n.note("took over from version 8", list.HasHead() && !n.shard.HasHead() && list.ID == n.shard.logged.ID)
	n.log.add(func(sh *Shard) { sh.Publish(list) })
	if err := n.reachLog(); err != nil {
		return err
	}
	n.catchUp()
	return nil
}

func (n *sagaNode) Confirm(context.Context, model.Partition) (Standing, error) {
	if err := n.reachLog(); err != nil {
		return Standing{}, err
	}
	n.catchUp()
	return Standing{Term: n.log.id, Index: uint64(n.applied), Terms: n.termsOf(n.log), Epochs: n.epochsOf(n.log)}, nil
}

func (n *sagaNode) NoteLoss(context.Context, model.Partition) error {
	if err := n.reachLog(); err != nil {
		return err
	}
	require.Greater(n.t, n.live.id, uint64(1), "the only log that there has been marks its answers")
	n.log.mark()
	return nil
}

func (n *sagaNode) MayWriteHead(context.Context, blockstore.HeadWrite) error {
	if n.version == release.V8 {
		return errNoHeadYet
	}
	return nil
}

var errNoHeadYet = errors.New("version 8 has no head")

// compact leaves what version 8 did, for as long as the history is at that: blocks in the bucket, and no head.
// It seals on the disks, and then moves those blocks.
func (n *sagaNode) compact() (progress bool, err error) {
	if logged, _ := n.shard.lists(); n.version == release.V8 && logged.Version == 0 {
		return true, n.propose(n.t.Context(), (&block.List{ID: n.rng.Uint64(), Version: 1}).Encode())
	}
	progress, err = n.shard.Compact(n.t.Context(), n.now.Load(), n.propose)
	if logged, served := n.shard.lists(); errors.Is(err, errNoHeadYet) && !logged.InBucket && logged == served.List && len(logged.Blocks) > 1 {
		uploaded, _ := n.shard.findInBucket(n.t.Context(), logged.Blocks)
		if mayHaveACopy := n.id == 2; !mayHaveACopy && len(uploaded) == len(logged.Blocks) {
			next := *logged
			next.Version, next.InBucket = next.Version+1, true
			return true, n.propose(n.t.Context(), next.Encode())
		}
	}
	return progress, err
}

func (n *sagaNode) Self() rpc.NodeID                        { return n.id }
func (n *sagaNode) Handle(method rpc.Method, h rpc.Handler) { n.serve[method] = h }

func (n *sagaNode) Call(ctx context.Context, to rpc.NodeID, _ rpc.Class, m rpc.Method, body []byte) ([]byte, error) {
	return n.log.nodes[to].serve[m](ctx, n.id, body)
}

// request has the bucket carry out a change at once, or at any later time.
func (n *sagaNode) request(change func(isLate bool) error) error {
	if n.pause(); n.oneIn(25) {
		n.late = append(n.late, func() { _ = change(true) })
		return context.DeadlineExceeded
	}
	err := change(false)
	n.checkBucket()
	if n.pause(); n.oneIn(40) {
		return context.DeadlineExceeded
	}
	return err
}

func (n *sagaNode) Put(ctx context.Context, name string, r io.Reader, size int64) error {
	data, err := io.ReadAll(r)
	require.NoError(n.t, err)
	b := n.Bucket
	return n.request(func(bool) error { return b.Put(ctx, name, bytes.NewReader(data), size) })
}

func (n *sagaNode) Swap(ctx context.Context, name string, data []byte, old bucket.Tag) error {
	b := n.Bucket
	return n.request(func(isLate bool) error {
		err := b.Swap(ctx, name, data, old)
		n.checked = ""
		isLateHead := isLate && path.Base(name) == blockstore.HeadName
		n.note("refused a late head", isLateHead && err != nil)
		return err
	})
}

func (n *sagaNode) Delete(ctx context.Context, name string) error {
	b := n.Bucket
	return n.request(func(bool) error { return b.Delete(ctx, name) })
}

func (n *sagaNode) Load(ctx context.Context, name string) ([]byte, bucket.Tag, error) {
	n.pause()
	defer n.pause()
	data, tag, err := n.Bucket.Load(ctx, name)
	if err == nil && n.oneIn(30) {
		data[n.rng.IntN(len(data))] ^= byte(1 + n.rng.IntN(255))
	}
	return data, tag, err
}

func (n *sagaNode) List(ctx context.Context, folder string) (_ []string, err error) {
	if n.pause(); !n.oneIn(3) {
		n.listing, err = n.Bucket.List(ctx, folder)
	}
	return slices.Clone(n.listing), err
}
