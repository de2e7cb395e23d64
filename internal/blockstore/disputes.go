package blockstore

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

const methodWitness rpc.Method = "blocks.witness"

// ErrDisputed means that another replica has looked for a block in its bucket, and has not found it.
var ErrDisputed = errors.New("another replica's bucket lacks a block, so this one keeps its copy")

// disputeTimeout is how long a replica that is paused may hold up the others' work on blocks.
const disputeTimeout = 2 * time.Second

// FetchUnwitnessed makes local copies of those of some blocks that DropWitnessed would keep.
func (p *Partition) FetchUnwitnessed(ctx context.Context, blocks []*Block) error {
	inquiry, disputed := p.newInquiry(), false
	for _, b := range blocks {
		if !disputed {
			seenByAll, err := inquiry.askAbout(ctx, b)
			if disputed = errors.Is(err, ErrDisputed); err != nil && !disputed {
				return err
			}
			if !disputed && (seenByAll || !b.retain()) {
				continue
			}
		}
		if err := b.Download(ctx); err != nil {
			b.stopRetaining()
			return err
		}
	}
	return nil
}

// DropWitnessed drops the local copies of blocks that every replica has seen in its bucket, since it may be the majority
// that has a copy of the bucket. It stops at one that another replica has looked for in vain. One about which a replica is
// silent is retained while the disk has room. It must be given all the copies that could go: a replica that has objected
// keeps its say until it has seen them all.
func (p *Partition) DropWitnessed(ctx context.Context, blocks []*Block) error {
	if len(blocks) > 0 && p.store.HasJustFailed() {
		return nil // Readers could get these blocks nowhere else, so they go in a later round.
	}
	inquiry := p.newInquiry()
	for _, b := range blocks {
		if err := b.ConfirmUpload(ctx); err != nil {
			return err
		}
		seenByAll, err := inquiry.askAbout(ctx, b)
		if err != nil {
			return err
		}
		if seenByAll || !b.retain() {
			b.DropLocal()
		}
	}
	p.objectors.Clear()
	return nil
}

// An inquiry asks a partition's other replicas about one block after another.
type inquiry struct {
	// toAsk loses the nodes whose calls time out, so that one which is paused is waited for only once.
	toAsk []rpc.NodeID
	all   int
}

func (p *Partition) newInquiry() *inquiry {
	others := p.store.otherReplicas(p.id)
	return &inquiry{toAsk: others, all: len(others)}
}

// askAbout fails if a replica lacks the block, or has lacked one and does not answer now.
// It hears them all, since each that objects keeps its say.
func (q *inquiry) askAbout(ctx context.Context, b *Block) (seenByAll bool, _ error) {
	objectors := &b.partition.objectors
	asking, cancel := context.WithTimeout(ctx, disputeTimeout)
	defer cancel()
	var dispute error
	var inTime []rpc.NodeID
	seen := 0
	for id, err := range b.askWitnesses(asking, q.toAsk) {
		_, objected := objectors.Load(id)
		switch {
		case err == nil:
			seen++
			b.store.silent.Delete(id)
		case strings.Contains(err.Error(), ErrNotInBucket.Error()): // Only an error's text comes from another node.
			objectors.Store(id, true)
			dispute = fmt.Errorf("%w: %v", ErrDisputed, err)
		case objected && dispute == nil:
			dispute = fmt.Errorf("%w: it said so earlier, and must answer again or be removed: %v", ErrDisputed, err)
		default:
			b.store.silent.Store(id, b.store.cfg.Clock.Mono())
		}
		if err == nil || asking.Err() == nil {
			inTime = append(inTime, id)
		}
	}
	q.toAsk = inTime
	return seen == q.all, cmp.Or(dispute, ctx.Err())
}

// askWitnesses asks some nodes at once whether they have seen the block in their buckets, and yields the answers as they come.
func (b *Block) askWitnesses(ctx context.Context, nodes []rpc.NodeID) iter.Seq2[rpc.NodeID, error] {
	return b.store.askAll(ctx, nodes, methodWitness, b.witnessRequest())
}

func (b *Block) witnessRequest() []byte {
	request := binary.AppendUvarint(nil, uint64(b.partition.id))
	return codec.AppendVarints(codec.AppendString(request, b.Name), b.Size)
}

func (s *Store) serveWitness(ctx context.Context, _ rpc.NodeID, request []byte) ([]byte, error) {
	r := codec.NewReader(request)
	partition := model.Partition(r.Uvarint())
	ref := Ref{Name: r.Text(), Size: r.Varint()}
	if r.Finish() != nil || ref.Size <= 0 {
		return nil, errors.New("malformed question about a block")
	}
	b := s.find(partition, ref.Name)
	if b == nil {
		b = &Block{Ref: ref, store: s, partition: &Partition{store: s, id: partition}}
	}
	return nil, b.ConfirmUpload(ctx)
}
