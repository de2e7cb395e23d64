package regions

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	methodTap  rpc.Method = "regions.tap"
	methodCopy rpc.Method = "regions.copy"

	// A replica has catchUpTimeout to reach its leader, and its node has tapTimeout for its answer.
	catchUpTimeout, tapTimeout = 2 * time.Second, 4 * time.Second
	// documentsAtOnce and documentBytes bound those of one answer, which always has room for one.
	documentsAtOnce, documentBytes = 1024, 16 << 20
)

// ErrOtherCluster refuses a request that is meant for another cluster.
var ErrOtherCluster = errors.New("another cluster answers at that address now, and nothing is taken from it")

// A Source answers the standbys of its cluster. Any node takes their requests, and passes them on to the replicas.
type Source struct {
	cfg  Config
	room atomic.Int64
	// summed has each tenant's latest document, so that one is encoded only when it has changed.
	summed sync.Map
	pages  sync.Pool

	mu       sync.Mutex
	taps     map[*partition.Replica]*tap
	readings map[uint64]*reading
}

// NewSource returns a Source, which answers other nodes at once.
func NewSource(cfg Config) *Source {
	s := &Source{cfg: cfg, taps: map[*partition.Replica]*tap{}, readings: map[uint64]*reading{}}
	s.room.Store(cfg.TapBytes)
	rpc.HandleJSON(cfg.Network, methodFence, cfg.serveFence)
	rpc.HandleJSON(cfg.Network, methodOldest, cfg.serveOldest)
	s.pages.New = func() any { return new(page) }
	handle(cfg.Network, methodTap, s.serveTaps)
	handle(cfg.Network, methodCopy, s.serveCopy)
	return s
}

// handle serves a method whose request is JSON, and whose answer is a message.
func handle[Request any](n *rpc.Network, m rpc.Method, serve func(context.Context, Request) ([]byte, error)) {
	n.Handle(m, func(ctx context.Context, _ rpc.NodeID, body []byte) ([]byte, error) {
		var r Request
		if err := json.Unmarshal(body, &r); err != nil {
			return nil, err
		}
		return serve(ctx, r)
	})
}

func (s *Source) call(ctx context.Context, node rpc.NodeID, m rpc.Method, request any) ([]byte, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	return s.cfg.Network.Call(ctx, node, rpc.Bulk, m, body)
}

// Run drops what no standby has come for, until ctx ends.
func (s *Source) Run(ctx context.Context) error {
	for clock.Sleep(ctx, time.Second) {
		s.trim(false)
	}
	s.trim(true)
	return nil
}

func (s *Source) trim(all bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for r, t := range s.taps {
		if open, _ := s.cfg.Replicas.Get(r.ID()); t.trim(awaitedFor, all || open != r) {
			r.SetTap(nil)
			delete(s.taps, r)
		}
	}
	// The oldest points of any tap go first, so that those that are being read have room.
	for age := awaitedFor; s.room.Load() < s.cfg.TapBytes/4 && age > tapTimeout; age -= age / 8 {
		for _, t := range s.taps {
			t.trim(age, false)
		}
	}
	for id, r := range s.readings {
		if all || (!r.isAsked && s.cfg.Clock.Mono()-r.askedAt > copyTimeout) {
			r.cancel()
			delete(s.readings, id)
		}
	}
}

// Hello describes the cluster, or says why it cannot be followed.
func (s *Source) Hello(ctx context.Context) (Hello, error) {
	c := s.cfg.Catalog
	hello := Hello{Cluster: uint64(c.Cluster().ID), Tenants: map[string]uint64{}}
	if err := c.Sync(ctx); err != nil {
		return hello, err
	}
	for _, t := range c.Tenants() {
		if !t.Region.Standby {
			hello.Tenants[t.ID] = t.Generation
		}
	}
	if !c.Versions().Current.WritesV11() {
		hello.Caller = new(catalog.Token)
		if caller := tenant.CallerOf(ctx); caller != nil {
			*hello.Caller, _ = c.Token(caller.Token)
			hello.Caller.Hash = nil
		}
	}
	return hello, nil
}

// decode reads a standby's request, which names the cluster that it is meant for.
func (s *Source) decode(body []byte, request any, cluster *uint64) error {
	if err := json.Unmarshal(body, request); err != nil {
		return fmt.Errorf("%w: %v", codec.ErrMalformed, err)
	} else if *cluster != uint64(s.cfg.Catalog.Cluster().ID) {
		return ErrOtherCluster
	}
	return nil
}

// nodeFor returns the node to ask. All of a standby's shares get the same one, and so share its tap.
func (s *Source) nodeFor(p model.Partition, c cursor) rpc.NodeID {
	replicas := slices.Sorted(slices.Values(s.cfg.Catalog.Replicas(p)))
	if slices.Contains(replicas, c.Node) || len(replicas) == 0 {
		return c.Node
	}
	first := uint(p) + uint(c.Turn)
	for i := range uint(len(replicas)) {
		if node := replicas[(first+i)%uint(len(replicas))]; node == s.cfg.Network.Self() || s.cfg.Network.Reachable(node) {
			return node
		}
	}
	return replicas[first%uint(len(replicas))]
}

// Round answers a roundRequest.
func (s *Source) Round(ctx context.Context, body []byte) ([]byte, error) {
	var r roundRequest
	if err := s.decode(body, &r, &r.Cluster); err != nil {
		return nil, err
	}
	answer := roundAnswer{Partitions: s.cfg.Catalog.Cluster().Partitions}
	messages := s.askTaps(ctx, r.tapRequest, answer.Partitions)
	// The documents must know of every tenant, widening and deletion that the points do.
	if err := s.cfg.Catalog.Sync(ctx); err != nil {
		return nil, err
	}
	if err := s.addDocuments(ctx, &r, &answer); err != nil {
		return nil, err
	}
	if revoked := s.cfg.Catalog.Revocations().Tokens; len(revoked) > 0 {
		if answer.RevokedSum = sumOfIDs(revoked); answer.RevokedSum != r.Revoked {
			answer.Revoked = revoked
		}
	}
	if r.All && r.Share == 0 {
		common := s.cfg.Catalog.Common()
		if answer.CommonSum = sumOf(common); answer.CommonSum != r.Common {
			answer.Common = &common
		}
	}
	return pack(answer, messages...)
}

func (s *Source) askTaps(ctx context.Context, r tapRequest, partitions int) (messages [][]byte) {
	ctx, cancel := context.WithTimeout(ctx, tapTimeout)
	defer cancel()
	byNode := map[rpc.NodeID]map[model.Partition]cursor{}
	for i := range partitions {
		p := model.Partition(i)
		node := s.nodeFor(p, r.Cursors[p])
		if byNode[node] == nil {
			byNode[node] = map[model.Partition]cursor{}
		}
		byNode[node][p] = r.Cursors[p]
	}
	answers := make(chan []byte, len(byNode))
	for node, cursors := range byNode {
		own := r
		own.Cursors, own.Bytes = cursors, (r.Bytes+len(byNode)-1)/len(byNode)
		go func() {
			message, err := s.call(ctx, node, methodTap, own)
			if err != nil {
				var failed tapAnswer
				for p := range cursors {
					failed.Tapped = append(failed.Tapped, tapped{Partition: p, Error: err.Error()})
				}
				message, _ = pack(failed) // It has nothing that JSON lacks.
			}
			answers <- message
		}()
	}
	for range byNode {
		messages = append(messages, <-answers)
	}
	return messages
}

// addDocuments gives out none of a tenant until its deletions are being kept.
func (s *Source) addDocuments(ctx context.Context, r *roundRequest, answer *roundAnswer) error {
	c := s.cfg.Catalog
	present, confirmed, size := map[string]bool{}, map[string]tenant.DeletionMark{}, 0
	for _, d := range c.Documents(r.has) {
		here, isKnown := r.Known[d.Tenant]
		if isKnown && (here.Generation != d.Record.Generation || (here.Born != 0 && d.Born != 0 && here.Born != d.Born)) {
			continue
		}
		present[d.Tenant] = true
		isUnborn := d.Born == 0 && !c.Versions().Current.WritesV11()
		if !d.Of.Region.Followed || isUnborn || len(d.Deleted.Confirm(here.Confirmed).Kept) < len(d.Deleted.Kept) {
			confirmed[d.Tenant] = here.Confirmed
		}
		switch summed := s.sum(d); {
		case !d.Of.Region.Followed || isUnborn:
			// If it is known, this catalog has gone back, and the standby must not go on by the document that it has.
			answer.More = answer.More || isKnown
		case summed.Sum == here.Sum:
		case size > documentBytes || len(answer.Documents) == documentsAtOnce:
			answer.More = true
		default:
			answer.Documents = append(answer.Documents, summed.document)
			size += summed.size
		}
	}
	for id, here := range r.Known {
		if c.Generation(id) > here.Generation {
			answer.Deleted = append(answer.Deleted, id)
			s.summed.Delete(id)
		} else if !present[id] {
			answer.Absent = append(answer.Absent, id)
		}
	}
	if len(confirmed) == 0 {
		return nil
	}
	return c.ChangeRegions(ctx, catalog.RegionChange{Confirmed: confirmed})
}

type summedDocument struct {
	document
	size int
}

func (s *Source) sum(d catalog.Document) summedDocument {
	if found, ok := s.summed.Load(d.Tenant); ok {
		last := found.(summedDocument)
		if isSame := last.Of == d.Of && last.RecoveredAt == d.RecoveredAt && last.Pager == d.Pager; isSame &&
			slices.Equal(last.Groups, d.Groups) && reflect.DeepEqual(last.Tokens, d.Tokens) {
			return last
		}
	}
	summed := summedDocument{document: document{Document: d, Partitions: s.partitionsOf(d.Of), Mended: d.Of.Region.Mended}}
	text, _ := json.Marshal(summed.document) // The catalog is JSON itself.
	summed.Sum, summed.size = xxh3.Hash(text), len(text)
	s.summed.Store(d.Tenant, summed)
	return summed
}

func sumOf(v any) uint64 {
	text, _ := json.Marshal(v) // It is only given what the catalog keeps as JSON.
	return xxh3.Hash(text)
}

func sumOfIDs(ids []string) (sum uint64) {
	for _, id := range ids {
		sum += xxh3.HashString(id)
	}
	return sum
}

// partitionsOf returns those that may have a tenant's points. One that is being widened may have written to any.
func (s *Source) partitionsOf(t *tenant.Tenant) (all []model.Partition) {
	if t.Settings.Partitions <= t.Layout.ShardSize() {
		return t.Layout.Partitions()
	}
	for p := range s.cfg.Catalog.Cluster().Partitions {
		all = append(all, model.Partition(p))
	}
	return all
}

// Copy answers a copyRequest.
func (s *Source) Copy(ctx context.Context, body []byte) ([]byte, error) {
	var r copyRequest
	if err := s.decode(body, &r, &r.Cluster); err != nil {
		return nil, err
	} else if int(r.Partition) >= s.cfg.Catalog.Cluster().Partitions {
		return nil, fmt.Errorf("%w: there is no partition %d", codec.ErrMalformed, r.Partition)
	}
	return s.call(ctx, s.nodeFor(r.Partition, r.Cursor), methodCopy, r)
}
