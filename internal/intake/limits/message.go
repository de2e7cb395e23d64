package limits

import (
	"fmt"
	"math"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/intake/limits/limitspb"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	methodQuota rpc.Method = "limits.quota"
	methodCount rpc.Method = "limits.count"
	methodKnown rpc.Method = "limits.known"
)

// Placement says where partitions are.
type Placement interface {
	// Replicas lists the nodes that hold p, the preferred leader first.
	Replicas(p model.Partition) []rpc.NodeID
}

// A quotaRequest is what a Limiter tells a tenant's QuotaOwner. It carries the limits and
// partitions, so that a quota owner never has to wait for the catalog.
type quotaRequest struct {
	tenant     string
	generation uint64
	partitions []model.Partition
	maxSeries  int
	headroom   int // added to maxSeries for the output of rules
	seriesRate float64
	pointsRate float64
	points     int      // let in since the last quota request
	fresh      []uint64 // the series that it wants to create, by ID.Lo
	// backfillPoints is as points. endedBefore is EndedBefore for the fresh series, or 0.
	backfillPoints int
	endedBefore    int64
}

// A quotaGrant answers a quota request.
type quotaGrant struct {
	pointsLevel  float64
	backfillOwed float64
	pointsUsage  float64 // per second, in the whole cluster
	active       int
	seriesUsage  float64 // asked for per second, in the whole cluster
	byRate       bool    // it was the rate, not the total, that stopped some series
	allowed      []byte  // for each fresh series, 1 or 0
}

func (c *quotaRequest) encode() ([]byte, error) {
	return proto.Marshal(&limitspb.QuotaRequest{
		Tenant:     c.tenant,
		Generation: c.generation,
		Partitions: convert[uint32](c.partitions),
		MaxSeries:  uint64(c.maxSeries),
		Headroom:   int64(c.headroom),
		SeriesRate: c.seriesRate,
		PointsRate: c.pointsRate,
		Points:     uint64(c.points),
		NewSeries:  c.fresh,

		BackfillPoints: uint64(c.backfillPoints),
		EndedBefore:    c.endedBefore,
	})
}

// decode allocates only in proportion to the body, because the messages hold no lists but those of numbers.
func (c *quotaRequest) decode(body []byte) error {
	var m limitspb.QuotaRequest
	if err := proto.Unmarshal(body, &m); err != nil {
		return fmt.Errorf("decoding a quota request: %w", err)
	}
	*c = quotaRequest{
		tenant:     m.Tenant,
		generation: m.Generation,
		partitions: convert[model.Partition](m.Partitions),
		maxSeries:  clampCount(m.MaxSeries),
		headroom:   int(m.Headroom),
		seriesRate: m.SeriesRate,
		pointsRate: m.PointsRate,
		points:     clampCount(m.Points),
		fresh:      m.NewSeries,

		backfillPoints: clampCount(m.BackfillPoints),
		endedBefore:    m.EndedBefore,
	}
	return nil
}

func (g *quotaGrant) encode() ([]byte, error) {
	return proto.Marshal(&limitspb.QuotaGrant{
		PointsLevel:   g.pointsLevel,
		BackfillOwed:  g.backfillOwed,
		PointsUsage:   g.pointsUsage,
		ActiveSeries:  uint64(g.active),
		SeriesUsage:   g.seriesUsage,
		LimitedByRate: g.byRate,
		Allowed:       g.allowed,
	})
}

// decode reads the answer to a request for so many new series.
func (g *quotaGrant) decode(body []byte, fresh int) error {
	var m limitspb.QuotaGrant
	if err := proto.Unmarshal(body, &m); err != nil {
		return fmt.Errorf("decoding a quota grant: %w", err)
	}
	if len(m.Allowed) != fresh {
		return fmt.Errorf("a quota grant has %d answers for %d series", len(m.Allowed), fresh)
	}
	*g = quotaGrant{
		pointsLevel:  m.PointsLevel,
		backfillOwed: m.BackfillOwed,
		pointsUsage:  m.PointsUsage,
		active:       clampCount(m.ActiveSeries),
		seriesUsage:  m.SeriesUsage,
		byRate:       m.LimitedByRate,
		allowed:      m.Allowed,
	}
	return nil
}

// clampCount keeps a count from another node small enough that adding a few of them cannot overflow.
func clampCount(n uint64) int { return int(min(n, math.MaxInt>>8)) }

// convert turns a list of partitions into its form in a message, or back.
func convert[To, From ~uint32](from []From) []To {
	to := make([]To, len(from))
	for i, p := range from {
		to[i] = To(p)
	}
	return to
}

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
