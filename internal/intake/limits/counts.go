package limits

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/intake/limits/limitspb"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
)

// A CatchUp returns once this node's replica has all that was committed before the call.
type CatchUp func(context.Context, model.Partition) error

// Current returns the partitions whose replicas on this node have caught up within some time. Only those may be counted:
// a node that has just returned has the series of long ago. A nil CatchUp takes all to be current.
func (catchUp CatchUp) Current(ctx context.Context, partitions []model.Partition, within time.Duration) (current []model.Partition) {
	if catchUp == nil {
		return partitions
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	errs := make([]error, len(partitions))
	var all sync.WaitGroup
	for i, p := range partitions {
		all.Go(func() { errs[i] = catchUp(ctx, p) })
	}
	all.Wait()
	for i, p := range partitions {
		if errs[i] == nil {
			current = append(current, p)
		}
	}
	return current
}

// A backlog brings, within seconds, series that followed each other over hours. They are active for SeriesIdle after they
// arrive, but would never have been active together. So a new series is judged without those that had ended by its own time.

// endedStep is how finely that time is told, so that requests can share their counts.
const endedStep = 5 * time.Minute

// EndedBefore returns the time before which a series must have ended to take no room from some new ones.
func EndedBefore(fresh []model.Series, now time.Time) int64 {
	newest := int64(0)
	for i := range fresh {
		for _, p := range fresh[i].Points {
			newest = max(newest, p.T)
		}
		for _, h := range fresh[i].Histograms {
			newest = max(newest, h.T)
		}
	}
	return EndedBeforeTime(time.UnixMilli(min(newest, now.UnixMilli())))
}

// EndedBeforeTime is EndedBefore for series whose newest point has some time. It rounds so that no series counts for
// longer than it would have if it had come on time.
func EndedBeforeTime(newest time.Time) int64 {
	return newest.Add(endedStep - SeriesIdle).Truncate(endedStep).UnixMilli()
}

// A count is a tenant's active series in one partition, and how many of those have ended.
type count struct{ active, ended int }

// gatherCounts leaves out the partitions that do not answer in time. With an endedBefore of 0 it finds none to have ended.
func (owner *QuotaOwner) gatherCounts(ctx context.Context, c *quotaRequest, endedBefore int64) map[model.Partition]count {
	ctx, cancel := context.WithTimeout(ctx, countTimeout)
	defer cancel()
	counted := map[model.Partition]count{}
	scatter.Gather[model.Partition, map[model.Partition]count]{
		Replicas: owner.placement.Replicas,
		Ask: func(ctx context.Context, node rpc.NodeID, asked []model.Partition) (map[model.Partition]count, error) {
			return owner.askCounts(ctx, node, &limitspb.CountRequest{Tenant: c.tenant, Partitions: convert[uint32](asked), EndedBefore: endedBefore})
		},
		Take: func(_ []model.Partition, counts map[model.Partition]count) { maps.Copy(counted, counts) },
		Quality: func(p model.Partition) scatter.Quality {
			_, ok := counted[p]
			return scatter.QualityOf(ok, ok)
		},
		Hedge: countHedge,
	}.Run(ctx, c.partitions)
	return counted
}

// askCounts leaves out the partitions of which the node has no current replica.
func (owner *QuotaOwner) askCounts(ctx context.Context, node rpc.NodeID, request *limitspb.CountRequest) (map[model.Partition]count, error) {
	body, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	answer, err := owner.network.Call(ctx, node, rpc.Control, methodCount, body)
	if err != nil {
		return nil, err
	}
	var response limitspb.CountResponse
	if err := proto.Unmarshal(answer, &response); err != nil {
		return nil, fmt.Errorf("decoding the series counts of node %v: %w", node, err)
	}
	if n := len(request.Partitions); len(response.Held) != n || len(response.ActiveSeries) != n {
		return nil, fmt.Errorf("node %v did not send one series count for each of %d partitions", node, n)
	}
	counts := map[model.Partition]count{}
	for i, p := range request.Partitions {
		c := count{active: clampCount(response.ActiveSeries[i])}
		if i < len(response.EndedSeries) {
			c.ended = clampCount(response.EndedSeries[i])
		}
		if response.Held[i] {
			counts[model.Partition(p)] = c
		}
	}
	return counts, nil
}

func (owner *QuotaOwner) serveCount(ctx context.Context, _ rpc.NodeID, body []byte) ([]byte, error) {
	var request limitspb.CountRequest
	if err := proto.Unmarshal(body, &request); err != nil {
		return nil, fmt.Errorf("decoding a request for series counts: %w", err)
	}
	partitions := convert[model.Partition](request.Partitions)
	current := owner.catchUp.Current(ctx, partitions, countTimeout/2)
	var response limitspb.CountResponse
	for _, p := range partitions {
		n, held := owner.active(p, request.Tenant)
		held = held && slices.Contains(current, p)
		ended := 0
		if held && request.EndedBefore != 0 && owner.ended != nil {
			ended = owner.countEnded(endedKey{request.Tenant, p, request.EndedBefore}, n)
		}
		response.Held = append(response.Held, held)
		response.ActiveSeries, response.EndedSeries = append(response.ActiveSeries, uint64(n)), append(response.EndedSeries, uint64(ended))
	}
	return proto.Marshal(&response)
}

type endedKey struct {
	tenant    string
	partition model.Partition
	before    int64
}

// countEnded goes through all the partition's series. So its answer is kept while the number of active ones stays the
// same, as it does for a tenant at its limit, until the next sweep.
func (owner *QuotaOwner) countEnded(key endedKey, active int) int {
	if kept, ok := owner.endedCounts.Load(key); ok && kept.(count).active == active {
		return kept.(count).ended
	}
	ended := owner.ended(key.partition, key.tenant, key.before)
	owner.endedCounts.Store(key, count{active, ended})
	return ended
}

// endedRoom returns the room that ended series leave a request that does not fit beside them. It is at most max_series
// again, since they take memory all the same.
func (owner *QuotaOwner) endedRoom(ctx context.Context, c *quotaRequest, a *account, now time.Duration) int {
	if c.endedBefore == 0 || c.maxSeries == 0 || a.estimate+len(c.fresh) <= c.maxSeries {
		return 0
	}
	if a.ended == nil || now-a.endedAt >= recountAfter {
		a.ended, a.endedAt = map[int64]int{}, now
	}
	if _, isCounted := a.ended[c.endedBefore]; !isCounted {
		total := 0
		for _, n := range owner.gatherCounts(ctx, c, c.endedBefore) {
			total += n.ended
		}
		a.ended[c.endedBefore] = total
	}
	return min(a.ended[c.endedBefore], c.maxSeries)
}
