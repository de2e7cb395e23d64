package limits

import (
	"context"
	"encoding/binary"
	"math"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	methodQuota rpc.Method = "admit.claim"
	methodCount rpc.Method = "admit.count"

	version = 2
)

// Network is the part of rpc.Network that this package uses.
type Network interface {
	Self() rpc.NodeID
	Call(ctx context.Context, to rpc.NodeID, connClass rpc.Class, m rpc.Method, body []byte) ([]byte, error)
	Handle(m rpc.Method, h rpc.Handler)
}

// Placement says where partitions are.
type Placement interface {
	// Replicas lists the nodes that hold p, the preferred leader first.
	Replicas(p model.Partition) []rpc.NodeID
}

// A quotaRequest is what a Limiter tells a tenant's QuotaOwner. It carries the limits and
// partitions, so that a keeper never has to wait for the catalog.
type quotaRequest struct {
	tenant     string
	partitions []model.Partition
	maxSeries  int
	headroom   int // added to maxSeries for the output of rules
	seriesRate float64
	pointsRate float64
	points     int      // let in since the last claim
	fresh      []uint64 // the series that it wants to create, by ID.Lo
}

// A quotaGrant answers a claim.
type quotaGrant struct {
	pointsLevel float64
	pointsUsage float64 // per second, in the whole cluster
	active      int
	seriesUsage float64 // asked for per second, in the whole cluster
	byRate      bool    // it was the rate, not the total, that stopped some series
	allowed     []byte  // for each fresh series, 1 or 0
}

func (c *quotaRequest) encode() []byte {
	out := model.AppendPartitions(codec.AppendString([]byte{version}, c.tenant), c.partitions)
	out = codec.AppendFloat(codec.AppendFloat(codec.AppendCount(out, c.maxSeries), c.seriesRate), c.pointsRate)
	out = binary.AppendVarint(out, int64(c.headroom))
	out = codec.AppendCount(codec.AppendCount(out, c.points), len(c.fresh))
	for _, id := range c.fresh {
		out = binary.LittleEndian.AppendUint64(out, id)
	}
	return out
}

func (c *quotaRequest) decode(body []byte) error {
	r := codec.NewReader(body)
	r.Version(version)
	c.tenant, c.partitions = r.Text(), model.ReadPartitions(r)
	c.maxSeries = readInt(r)
	c.seriesRate = r.Float()
	c.pointsRate = r.Float()
	c.headroom = int(r.Varint())
	c.points = readInt(r)
	c.fresh = make([]uint64, r.Count(8))
	for i := range c.fresh {
		c.fresh[i] = r.Uint64()
	}
	return r.Finish()
}

func (g *quotaGrant) encode() []byte {
	out := codec.AppendFloat(codec.AppendFloat([]byte{version}, g.pointsLevel), g.pointsUsage)
	out = codec.AppendFloat(codec.AppendCount(out, g.active), g.seriesUsage)
	return codec.AppendBytes(codec.AppendBool(out, g.byRate), g.allowed)
}

func (g *quotaGrant) decode(body []byte, fresh int) error {
	r := codec.NewReader(body)
	r.Version(version)
	g.pointsLevel, g.pointsUsage, g.active, g.seriesUsage = r.Float(), r.Float(), readInt(r), r.Float()
	g.byRate, g.allowed = r.Bool(), r.Bytes()
	if len(g.allowed) != fresh {
		r.Fail("%d answers for %d series", len(g.allowed), fresh)
	}
	return r.Finish()
}

func readInt(r *codec.Reader) int { return int(min(r.Uvarint(), math.MaxInt>>8)) }

// failedNodes remembers the nodes that have just failed to answer, so that one
// paused node costs a wait every few seconds and not on every call.
type failedNodes struct {
	mu    sync.Mutex
	until map[rpc.NodeID]time.Duration
}

func (a *failedNodes) add(node rpc.NodeID, now time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.until == nil {
		a.until = map[rpc.NodeID]time.Duration{}
	}
	a.until[node] = now + 10*time.Second
}

// firstHealthy returns the first of nodes that is not absent, or 0.
func (a *failedNodes) firstHealthy(nodes []rpc.NodeID, now time.Duration) rpc.NodeID {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, node := range nodes {
		if now >= a.until[node] {
			delete(a.until, node)
			return node
		}
	}
	return 0
}
