package limits

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/intake/limits/limitspb"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
	"github.com/harborlight/tidemark/internal/tenant"
)

// otherHomes returns the partitions in which a series may be active, apart from the one that its points are for.
// All its points must be for one partition.
func (l *Limiter) otherHomes(layout tenant.Layout, s *model.Series) (homes []model.Partition) {
	at := int64(math.MaxInt64)
	if len(s.Points) > 0 {
		at = s.Points[0].T
	} else if len(s.Histograms) > 0 {
		at = s.Histograms[0].T
	}
	for i, span := range layout.Spans {
		p := layout.Route(s.ID, span.End())
		inUse := i == len(layout.Spans)-1 || at < layout.Spans[i+1].End() || layout.Spans[i+1].Overlaps(l.clock.Now())
		if inUse && p != layout.Route(s.ID, at) && !slices.Contains(homes, p) {
			homes = append(homes, p)
		}
	}
	return homes
}

// A question asks one partition which of some refused series it has.
type question struct {
	partition model.Partition
	positions []int // among the fresh series
	ids       []byte
	// answered says that the leader has answered.
	answered bool
}

// Moved is nonzero at the positions of the series that are known to be active in another of the tenant's partitions.
func (l *Limiter) Moved(ctx context.Context, t *tenant.Tenant, fresh []model.Series) []byte {
	moved := make([]byte, len(fresh))
	l.allowMoved(ctx, t, fresh, moved)
	return moved
}

// allowMoved allows those of the refused series that are active in another of the tenant's partitions. It reports
// whether all the others are certain to be new.
func (l *Limiter) allowMoved(ctx context.Context, t *tenant.Tenant, fresh []model.Series, allowed []byte) (sure bool) {
	if t.Layout.Fixed() {
		return true
	}
	return l.allowActive(ctx, t, allowed, func(i int, ask func(model.Partition, model.SeriesID)) {
		for _, p := range l.otherHomes(t.Layout, &fresh[i]) {
			ask(p, fresh[i].ID)
		}
	})
}

// AreActive is nonzero for each of some series that is active in the partition that it had at its time. It reports whether
// all the others are certain not to be.
func (l *Limiter) AreActive(ctx context.Context, t *tenant.Tenant, ids []model.SeriesID, times []int64) (active []byte, sure bool) {
	active = make([]byte, len(ids))
	return active, l.allowActive(ctx, t, active, func(i int, ask func(model.Partition, model.SeriesID)) {
		ask(t.Layout.Route(ids[i], times[i]), ids[i])
	})
}

// Renamed is a Limiter for one request of a tenant that has just changed how it names series.
type Renamed struct {
	*Limiter
	// Former has the IDs that a series would have had before.
	Former map[model.SeriesID][]model.SeriesID
}

// BesideFormerNames returns a limit on series, doubled while the tenant's renamed series count under both names.
func BesideFormerNames(limit int, t *tenant.Tenant, now time.Time) int {
	for _, r := range t.Renamings {
		if now.Sub(time.UnixMilli(r.At)) < tenant.RenamingLasts+SeriesIdle+SeriesIdle/4 {
			return max(limit, 2*limit) // It may be near the largest int.
		}
	}
	return limit
}

// allowRenamed is allowMoved for series that are active under a former name.
func (l *Limiter) allowRenamed(
	ctx context.Context, t *tenant.Tenant, fresh []model.Series, former map[model.SeriesID][]model.SeriesID, allowed []byte,
) (sure bool) {
	if len(former) == 0 {
		return true
	}
	homes := t.Layout.Homes(l.clock.Now())
	return l.allowActive(ctx, t, allowed, func(i int, ask func(model.Partition, model.SeriesID)) {
		for _, id := range former[fresh[i].ID] {
			for _, at := range homes {
				ask(t.Layout.Route(id, at), id)
			}
		}
	})
}

// allowActive allows each refused position for which one of the series that askAbout names is active in its partition.
// It reports whether all the others are certain to have none.
func (l *Limiter) allowActive(ctx context.Context, t *tenant.Tenant, allowed []byte, askAbout func(i int, ask func(model.Partition, model.SeriesID))) (sure bool) {
	var questions []*question
	byPartition := map[model.Partition]*question{}
	for i := range allowed {
		if allowed[i] != 0 {
			continue
		}
		askAbout(i, func(p model.Partition, id model.SeriesID) {
			if byPartition[p] == nil {
				byPartition[p] = &question{partition: p}
				questions = append(questions, byPartition[p])
			}
			q := byPartition[p]
			q.positions = append(q.positions, i)
			q.ids = model.AppendID(q.ids, id)
		})
	}
	isOpen := func(q *question) bool {
		return !q.answered && slices.ContainsFunc(q.positions, func(i int) bool { return allowed[i] == 0 })
	}
	ctx, cancel := context.WithTimeout(ctx, quotaTimeout)
	defer cancel()
	scatter.Gather[*question, []*limitspb.KnownResponse]{
		Replicas: func(q *question) []rpc.NodeID { return l.placement.Replicas(q.partition) },
		Ask: func(ctx context.Context, node rpc.NodeID, asked []*question) ([]*limitspb.KnownResponse, error) {
			return l.askKnown(ctx, node, t.ID, asked)
		},
		Take: func(asked []*question, responses []*limitspb.KnownResponse) {
			for n, q := range asked {
				q.answered = q.answered || responses[n].Leading
				for j, i := range q.positions {
					allowed[i] |= responses[n].Known[j]
				}
			}
		},
		Quality: func(q *question) scatter.Quality { return scatter.QualityOf(false, !isOpen(q)) },
		Hedge:   countHedge,
	}.Run(ctx, questions)
	return !slices.ContainsFunc(questions, isOpen)
}

func (l *Limiter) askKnown(ctx context.Context, node rpc.NodeID, tenant string, asked []*question) ([]*limitspb.KnownResponse, error) {
	responses := make([]*limitspb.KnownResponse, len(asked))
	for n, q := range asked {
		body, err := proto.Marshal(&limitspb.KnownRequest{Tenant: tenant, Partition: uint32(q.partition), Series: q.ids})
		if err != nil {
			return nil, err
		}
		answer, err := l.network.Call(ctx, node, rpc.Write, methodKnown, body)
		if err != nil {
			return nil, err
		}
		responses[n] = new(limitspb.KnownResponse)
		if err := proto.Unmarshal(answer, responses[n]); err != nil {
			return nil, fmt.Errorf("decoding which series node %v has: %w", node, err)
		}
		if len(responses[n].Known) != len(q.positions) {
			return nil, fmt.Errorf("node %v sent %d answers for %d series", node, len(responses[n].Known), len(q.positions))
		}
	}
	return responses, nil
}

func (l *Limiter) serveKnown(_ context.Context, _ rpc.NodeID, body []byte) ([]byte, error) {
	const idBytes = 16
	var request limitspb.KnownRequest
	if err := proto.Unmarshal(body, &request); err != nil {
		return nil, fmt.Errorf("decoding a question about series: %w", err)
	}
	r := codec.NewReader(request.Series)
	series := make([]model.Series, len(request.Series)/idBytes)
	for i := range series {
		series[i].ID = model.ReadID(r)
	}
	if err := r.Finish(); err != nil {
		return nil, err
	}
	unknown, leading := l.unknown(model.Partition(request.Partition), request.Tenant, series)
	known := bytes.Repeat([]byte{1}, len(series))
	for _, i := range unknown {
		known[i] = 0
	}
	return proto.Marshal(&limitspb.KnownResponse{Known: known, Leading: leading})
}
