package blockstore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

const methodRescue rpc.Method = "blocks.rescue"

// A Rescuer answers a leader that is about to give up a block of an encoded list. It
// returns an encoded list of the blocks that it has uploaded to take that one's place.
type Rescuer func(ctx context.Context, name string, list []byte) ([]byte, error)

// ServeRescues sets who answers the other replicas' AskToRescue.
func (p *Partition) ServeRescues(r Rescuer) { p.rescuer.Store(&r) }

// AskToRescue returns the answer of every other replica's Rescuer. It fails unless all answer, and waits for as long as they build.
func (p *Partition) AskToRescue(ctx context.Context, name string, list []byte) (answers [][]byte, _ error) {
	s := p.store
	request := binary.AppendUvarint(nil, uint64(p.id))
	request = codec.AppendString(codec.AppendString(request, name), string(list))
	for _, id := range s.otherReplicas(p.id) {
		answer, err := s.cfg.Network.Call(ctx, id, rpc.Bulk, methodRescue, request)
		if err != nil {
			return nil, fmt.Errorf("node %v may have the block's points, and must first save them or be removed: %w", id, err)
		}
		answers = append(answers, answer)
	}
	return answers, nil
}

func (s *Store) serveRescue(ctx context.Context, _ rpc.NodeID, request []byte) ([]byte, error) {
	r := codec.NewReader(request)
	id, name, list := model.Partition(r.Uvarint()), r.Text(), r.Text()
	if r.Finish() != nil {
		return nil, errors.New("malformed request to rescue a block")
	}
	s.mu.Lock()
	p := s.partitions[id]
	s.mu.Unlock()
	if p == nil || p.rescuer.Load() == nil {
		return nil, errors.New("it has not opened its replica")
	}
	return (*p.rescuer.Load())(ctx, name, []byte(list))
}
