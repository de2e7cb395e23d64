package blockstore

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	methodRead rpc.Method = "blocks.read"

	// Whole blocks are copied in ranges of transferBytes, and each request has requestTimeout.
	transferBytes  = 4 << 20
	requestTimeout = 20 * time.Second
	// A read from the bucket has that time for each progressBytes, since many may share a slow link.
	progressBytes = 16 << 10
)

// ErrWrongHash says that a whole copy of a block was read, and is damaged.
var ErrWrongHash = errors.New("a copy has the wrong hash")

// A source returns exactly the range of a block that it is asked for.
type source func(ctx context.Context, offset, length int64) ([]byte, error)

// ClusterFolder is where a cluster's objects are in the bucket.
func ClusterFolder(cluster uint64) string { return fmt.Sprintf("%016x", cluster) }

// PartitionFolder is where a partition's objects are in the bucket.
func PartitionFolder(cluster uint64, p model.Partition) string {
	return fmt.Sprintf("%s/%04d", ClusterFolder(cluster), p)
}

func (p *Partition) folder() string { return PartitionFolder(p.store.cfg.Cluster, p.id) }

func (b *Block) readBucket(ctx context.Context, offset, length int64) ([]byte, error) {
	return b.readBucketTelling(ctx, offset, length, func() {})
}

// readBucketTelling calls arrived for each progressBytes.
func (b *Block) readBucketTelling(caller context.Context, offset, length int64, arrived func()) ([]byte, error) {
	s := b.store
	if !s.HasBucket() {
		return nil, errNoBucket
	}
	ctx, cancel := context.WithCancelCause(caller)
	defer cancel(nil)
	stall := time.AfterFunc(requestTimeout, func() { cancel(context.DeadlineExceeded) })
	defer stall.Stop()
	data := make([]byte, length)
	body, err := s.cfg.Bucket.Get(ctx, path.Join(b.partition.folder(), b.Name), offset, length)
	if err == nil {
		for part := range slices.Chunk(data, progressBytes) {
			if _, err = io.ReadFull(body, part); err != nil {
				break
			}
			stall.Reset(requestTimeout)
			s.heardAt.Store(int64(time.Since(s.opened)))
			arrived()
		}
		_ = body.Close()
	}
	if s.metrics.request(caller, "get", err) != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	s.metrics.transferredBytes.WithLabelValues("from_bucket").Add(float64(length))
	return data, nil
}

func (b *Block) peer(id rpc.NodeID) source {
	return func(ctx context.Context, offset, length int64) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		request := binary.AppendUvarint(nil, uint64(b.partition.id))
		request = codec.AppendVarints(codec.AppendString(request, b.Name), offset, length)
		data, err := b.store.cfg.Network.Call(ctx, id, rpc.Bulk, methodRead, request)
		if err == nil && int64(len(data)) != length {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return nil, fmt.Errorf("node %v: %w", id, err)
		}
		b.store.metrics.transferredBytes.WithLabelValues("from_peer").Add(float64(length))
		return data, nil
	}
}

func (s *Store) serveRead(ctx context.Context, _ rpc.NodeID, request []byte) ([]byte, error) {
	r := codec.NewReader(request)
	partition := model.Partition(r.Uvarint())
	name := r.Text()
	offset := r.Varint()
	length := r.Varint()
	if r.Finish() != nil || offset < 0 || length < 0 || length > transferBytes {
		return nil, errors.New("malformed request for a block")
	}
	b := s.find(partition, name)
	if b == nil {
		return nil, errors.New("it has no copy")
	}
	return b.readHere(ctx, offset, length)
}

// readHere is the source that reads the local copy, or the cache.
func (b *Block) readHere(_ context.Context, offset, length int64) ([]byte, error) {
	data := make([]byte, length)
	if n, err := b.ReadAt(data, offset); n < len(data) {
		return nil, err
	}
	return data, nil
}

func (s *Store) find(id model.Partition, name string) *Block {
	s.mu.Lock()
	p := s.partitions[id]
	s.mu.Unlock()
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.blocks[name]
}

// copyFrom writes all of the block to w, and then checks its hash.
func (b *Block) copyFrom(ctx context.Context, from source, w io.Writer) error {
	hash := xxh3.New()
	for offset := int64(0); offset < b.Size; offset += transferBytes {
		data, err := from(ctx, offset, min(transferBytes, b.Size-offset))
		if err != nil {
			return err
		}
		_, _ = hash.Write(data)
		if _, err := w.Write(data); err != nil {
			return err
		}
	}
	if hash.Sum128() != b.Hash {
		b.store.metrics.damagedCopies.Inc()
		return ErrWrongHash
	}
	return nil
}

// Download makes a local copy unless there is one. It tries the other replicas, and then the bucket.
func (b *Block) Download(ctx context.Context) error {
	if b.IsLocal() {
		return nil
	}
	sources := b.peers()
	if b.store.HasBucket() {
		sources = append(sources, b.readBucket)
	}
	return b.download(ctx, sources)
}

// Mend uploads the block again, if this replica or another has a good copy, whole or in its cache.
func (b *Block) Mend(ctx context.Context) error {
	return b.uploadFrom(ctx, append([]source{b.readHere}, b.peers()...), b.Name)
}

// UploadAs puts a good copy of the block, from wherever there is one, into the bucket under another name.
func (b *Block) UploadAs(ctx context.Context, name string) error {
	return b.uploadFrom(ctx, append([]source{b.readHere, b.readBucket}, b.peers()...), name)
}

func (b *Block) uploadFrom(ctx context.Context, sources []source, name string) error {
	// Only a copy whose hash has been checked may replace the object, of which most pages may still be good.
	checked := &Block{Ref: Ref{Name: name, Size: b.Size, Hash: b.Hash}, store: b.store, partition: b.partition}
	defer checked.DropLocal()
	if err := checked.download(ctx, sources); err != nil {
		return err
	}
	return checked.Upload(ctx)
}

func (b *Block) download(ctx context.Context, sources []source) error {
	var failures []error
	for _, from := range sources {
		w, err := b.partition.Create(b.Name)
		if err != nil {
			return err
		}
		if err := b.copyFrom(ctx, from, syncingWriter{w}); err != nil {
			w.Abort()
			failures = append(failures, err)
			continue
		}
		if err := w.close(); err != nil {
			return err
		}
		b.setLocal(w.file)
		return nil
	}
	return fmt.Errorf("%w: no other replica could send %s: %v", ErrUnavailable, b.Name, errors.Join(failures...))
}

// syncingWriter syncs every range, so that one large sync does not hold up the write-ahead log's.
type syncingWriter struct{ *Writer }

func (w syncingWriter) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	if err == nil && n == transferBytes {
		err = w.Sync()
	}
	return n, err
}

func (s *Store) otherReplicas(p model.Partition) []rpc.NodeID {
	if s.cfg.Network == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.cfg.Replicas(p)), func(id rpc.NodeID) bool { return id == s.cfg.Network.Self() })
}

func (b *Block) peers() []source {
	var sources []source
	for _, id := range b.store.otherReplicas(b.partition.id) {
		sources = append(sources, b.peer(id))
	}
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	return sources
}

// Upload stores the local copy in the bucket, and reads it back to check it.
func (b *Block) Upload(ctx context.Context) error {
	s := b.store
	if !s.HasBucket() {
		return errNoBucket
	}
	const slowestBytesPerSecond = 1 << 20
	putCtx, cancel := context.WithTimeout(ctx, requestTimeout+time.Duration(b.Size/slowestBytesPerSecond)*time.Second)
	defer cancel()
	err := s.cfg.Bucket.Put(putCtx, path.Join(b.partition.folder(), b.Name), io.NewSectionReader(b, 0, b.Size), b.Size)
	if s.metrics.request(putCtx, "put", err) != nil {
		return fmt.Errorf("uploading %s: %w", b.Name, err)
	}
	s.metrics.transferredBytes.WithLabelValues("to_bucket").Add(float64(b.Size))
	if err := b.copyFrom(ctx, b.readBucket, io.Discard); err != nil {
		return fmt.Errorf("reading %s back from the bucket: %w", b.Name, err)
	}
	b.uploaded.Store(true)
	return nil
}

// ConfirmUpload returns nil once this node has seen the block in its bucket. It reads only the last
// byte, since the node that uploaded the block has checked the rest.
func (b *Block) ConfirmUpload(ctx context.Context) error {
	if b.uploaded.Load() {
		return nil
	}
	_, err := b.readBucket(ctx, b.Size-1, 1)
	switch {
	case showsLoss(err):
		return fmt.Errorf("%w: %s; check that every node has the same --bucket", ErrNotInBucket, b.Name)
	case err != nil:
		return fmt.Errorf("%w: looking for %s in the bucket: %w", ErrUnavailable, b.Name, err)
	}
	b.uploaded.Store(true)
	return nil
}

// HasGoodCopy reports whether this node, a replica that answers or, if it should be there, the bucket has all of the block.
func (b *Block) HasGoodCopy(ctx context.Context, inBucket bool) (bool, error) {
	for _, from := range append([]source{b.readHere}, b.peers()...) {
		if b.copyFrom(ctx, from, io.Discard) == nil {
			return true, nil
		}
	}
	if !inBucket {
		return false, ctx.Err()
	}
	lost, err := b.IsLost(ctx)
	return !lost, err
}

// IsUploaded reports whether the bucket has a good copy.
func (b *Block) IsUploaded(ctx context.Context) bool {
	return b.copyFrom(ctx, b.readBucket, io.Discard) == nil
}

// IsLost reads the block from the bucket, and reports whether it is missing or damaged there.
// If the bucket does not answer, that says nothing of the block, and is an error.
func (b *Block) IsLost(ctx context.Context) (bool, error) {
	err := b.copyFrom(ctx, b.readBucket, io.Discard)
	if showsLoss(err) {
		// It may have been spoilt on the way.
		return !b.IsUploaded(ctx), ctx.Err()
	}
	return false, err
}

// showsLoss reports whether an error from reading the bucket says that a block is missing or damaged there.
func showsLoss(err error) bool {
	return errors.Is(err, ErrWrongHash) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF)
}

// IsMissing reports whether the bucket answers, and lacks a block or its end.
func (s *Store) IsMissing(ctx context.Context, id model.Partition, ref Ref) bool {
	b := &Block{Ref: ref, store: s, partition: &Partition{store: s, id: id}}
	_, err := b.readBucket(ctx, b.Size-1, 1)
	return showsLoss(err)
}

// CopyFromBucket writes a block to w, and fails at the end if its hash was wrong.
func (s *Store) CopyFromBucket(ctx context.Context, id model.Partition, ref Ref, w io.Writer) error {
	b := &Block{Ref: ref, store: s, partition: &Partition{store: s, id: id}}
	return b.copyFrom(ctx, b.readBucket, w)
}

// Stream returns a reader for one goroutine that goes through most of the block. It waits
// for the bucket and bypasses the cache, so that a merge does not push out what queries use.
func (b *Block) Stream(ctx context.Context) io.ReaderAt { return &stream{ctx: ctx, block: b} }

type stream struct {
	ctx    context.Context
	block  *Block
	recent []streamedPiece // the most recently used is last
}

type streamedPiece struct {
	id   pieceID
	data []byte
}

// streamPieces is enough for a reader that moves between a block's directory, index and points.
const streamPieces = 4

func (s *stream) ReadAt(p []byte, offset int64) (int, error) {
	if s.block.IsLocal() {
		n, err := s.block.ReadAt(p, offset)
		if _, missed := errors.AsType[*Miss](err); !missed {
			return n, err
		}
	}
	return s.block.readAcross(p, offset, s.readPiece)
}

func (s *stream) readPiece(id pieceID, p []byte, offset int64) error {
	piece := streamedPiece{id: id}
	if i := slices.IndexFunc(s.recent, func(p streamedPiece) bool { return p.id == id }); i >= 0 {
		piece = s.recent[i]
		s.recent = slices.Delete(s.recent, i, i+1)
	} else {
		start, length := id.bounds()
		data, err := s.block.readBucket(s.ctx, start, length)
		if err != nil {
			return fmt.Errorf("%w: %v", ErrUnavailable, err)
		}
		piece.data = data
	}
	if len(s.recent) == streamPieces {
		s.recent = slices.Delete(s.recent, 0, 1)
	}
	s.recent = append(s.recent, piece)
	copy(p, piece.data[offset:])
	return nil
}

// Objects lists the names that the partition has in the bucket. With some servers the latest are not yet among them.
func (p *Partition) Objects(ctx context.Context) ([]string, error) {
	if !p.store.HasBucket() {
		return nil, errNoBucket
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	names, err := p.store.cfg.Bucket.List(ctx, p.folder())
	return names, p.store.metrics.request(ctx, "list", err)
}

// HasObject reports whether the bucket has a block, of which it reads the last byte. If the bucket does not say, that is an error.
func (p *Partition) HasObject(ctx context.Context, ref Ref) (bool, error) {
	b := &Block{Ref: ref, store: p.store, partition: p}
	_, err := b.readBucket(ctx, b.Size-1, 1)
	if showsLoss(err) {
		return false, nil
	}
	return err == nil, err
}

// HasWholeObject is HasObject, but reads all of the block and checks its hash.
func (p *Partition) HasWholeObject(ctx context.Context, ref Ref) (bool, error) {
	lost, err := (&Block{Ref: ref, store: p.store, partition: p}).IsLost(ctx)
	return !lost && err == nil, err
}

// WriteRecord stores a small object beside the partition's blocks.
func (p *Partition) WriteRecord(ctx context.Context, name string, data []byte) error {
	if !p.store.HasBucket() {
		return errNoBucket
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return p.store.metrics.request(ctx, "put", bucket.WriteRecord(ctx, p.store.cfg.Bucket, path.Join(p.folder(), name), data))
}

// ReadRecord returns what WriteRecord has stored under a name.
func (p *Partition) ReadRecord(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return p.store.readRecord(ctx, path.Join(p.folder(), name))
}

func (s *Store) readRecord(ctx context.Context, object string) ([]byte, error) {
	data, err := bucket.ReadRecord(ctx, s.cfg.Bucket, object)
	return data, s.metrics.lookup(ctx, err)
}

// DeleteObject deletes one of the names that Objects has returned.
func (p *Partition) DeleteObject(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return p.store.metrics.request(ctx, "delete", p.store.cfg.Bucket.Delete(ctx, path.Join(p.folder(), name)))
}
