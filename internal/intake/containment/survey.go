package containment

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	methodSurvey rpc.Method = "containment.survey"

	surveyTimeout, surveyHedge = 10 * time.Second, time.Second
	maxSurveyors               = 2
	// maxSurveyBytes bounds the values of a label that one partition lists.
	maxSurveyBytes = 4 << 20
	// A value is near its limit from nearShare of it.
	nearShare = 0.8
)

// A Standing says how much of one budget its label's values use.
type Standing struct {
	tenant.SeriesBudget
	// Counted is how many values have active series. Of those, Near have from 80% of their limit, and Full have all of it.
	Counted int `json:"counted"`
	Near    int `json:"near"`
	Full    int `json:"full"`
	// Excess is how many series the values have beyond their limits, which the budget would have rejected.
	Excess int `json:"excess"`
	// Fullest has the first values by their share of the limit, and then by size.
	Fullest []Use `json:"fullest"`
	// Complete is false if a partition did not answer, or had too many values to list. The numbers may then be too low.
	Complete bool `json:"complete"`
}

// A Use is that of one value.
type Use struct {
	Value  string `json:"value"`
	Series int    `json:"series"`
	Limit  int    `json:"limit"`
}

// Share returns the part of the limit that is used, or 0 if there is none.
func (u Use) Share() float64 {
	if u.Limit == 0 {
		return 0
	}
	return float64(u.Series) / float64(u.Limit)
}

// IsNear reports whether the value has 80% of its limit or more.
func (u Use) IsNear() bool { return u.Share() >= nearShare }

type surveyRequest struct {
	Tenant     string            `json:"tenant"`
	Partitions []model.Partition `json:"partitions"`
	Label      string            `json:"label"`
	Rules      uint64            `json:"rules"`
	Home       *home             `json:"home,omitempty"`
}

type valueCounts struct {
	Series map[string]int `json:"series"`
	IsCut  bool           `json:"cut,omitempty"`
}

type survey map[model.Partition]*valueCounts

// Survey counts a tenant's active series by the label of a budget, which need not be one of its own, and lists up to
// top values. It looks at every series that has the label, so no write waits for it.
func (s *Service) Survey(ctx context.Context, t *tenant.Tenant, b tenant.SeriesBudget, top int) Standing {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	now, standing, series := s.cfg.Clock.Now(), Standing{SeriesBudget: b, Complete: true}, map[string]int{}
	for _, h := range s.homesOf(t, now) {
		inHome, complete := s.surveyHome(ctx, t, b.Label, h)
		standing.Complete = standing.Complete && complete
		for value, n := range inHome {
			series[value] = max(series[value], n)
		}
	}
	uses := make([]Use, 0, len(series))
	for value, n := range series {
		use := Use{value, n, s.inForce(b.Limit([]byte(value)), t, now)}
		if uses = append(uses, use); use.Share() >= 1 {
			standing.Full, standing.Excess = standing.Full+1, standing.Excess+n-use.Limit
		} else if use.IsNear() {
			standing.Near++
		}
	}
	slices.SortFunc(uses, func(a, b Use) int {
		return cmp.Or(cmp.Compare(b.Share(), a.Share()), cmp.Compare(b.Series, a.Series), cmp.Compare(a.Value, b.Value))
	})
	standing.Counted, standing.Fullest = len(uses), append([]Use{}, uses[:min(top, len(uses))]...)
	return standing
}

func (s *Service) surveyHome(ctx context.Context, t *tenant.Tenant, label string, h *home) (series map[string]int, complete bool) {
	partitions, found := t.Layout.Partitions(), survey{}
	scatter.Gather[model.Partition, survey]{
		Replicas: s.cfg.Catalog.Replicas,
		Ask: func(ctx context.Context, node rpc.NodeID, asked []model.Partition) (survey, error) {
			return rpc.CallJSON[survey](ctx, s.cfg.Network, node, rpc.Read, methodSurvey, surveyRequest{t.ID, asked, label, rulesSum(t), h})
		},
		Take: func(asked []model.Partition, answer survey) {
			for _, p := range asked {
				if answer[p] != nil {
					found[p] = answer[p]
				}
			}
		},
		Quality: func(p model.Partition) scatter.Quality { return scatter.QualityOf(found[p] != nil, found[p] != nil) },
		Hedge:   surveyHedge,
	}.Run(ctx, partitions)

	series, complete = map[string]int{}, len(found) == len(partitions)
	for _, counts := range found {
		complete = complete && !counts.IsCut
		for value, n := range counts.Series {
			series[value] += n
		}
	}
	return series, complete
}

func (s *Service) serveSurvey(ctx context.Context, _ rpc.NodeID, q surveyRequest) (survey, error) {
	t, ok := s.cfg.Catalog.Tenant(q.Tenant)
	if !ok || rulesSum(t) != q.Rules || !q.Home.fits(t) {
		return nil, errors.New("this node has other settings for the tenant")
	}
	turn := s.surveying.get(t.ID)
	turn.Lock()
	defer turn.Unlock()
	select {
	case s.surveyors <- struct{}{}:
		defer func() { <-s.surveyors }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	answer := survey{}
	for _, p := range s.cfg.CatchUp.Current(ctx, q.Partitions, surveyTimeout/4) {
		if counts, err := s.countValues(ctx, t, p, q.Label, q.Home); err == nil {
			answer[p] = counts
		}
	}
	return answer, nil
}

// countValues counts what a census of each of the label's pools would.
func (s *Service) countValues(ctx context.Context, t *tenant.Tenant, p model.Partition, label string, h *home) (*valueCounts, error) {
	sel := shard.Selection{
		Tenant: t.ID, Partitions: []model.Partition{p}, MinT: s.cfg.Clock.Now().Add(-limits.SeriesIdle).UnixMilli(),
		Matchers: []*labels.Matcher{{Type: labels.MatchNotEqual, Name: label}}, Home: h.in(t),
		EndedBefore: limits.EndedBeforeTime(s.cfg.Clock.Now()),
	}
	judge, room := s.judge(t), maxSurveyBytes
	counts, tallies := &valueCounts{Series: map[string]int{}}, map[string]*int{}
	_, err := s.cfg.CountActive(ctx, sel, func(series model.Labels) (bool, error) {
		if judge != nil {
			if drops, err := judge.Drops(ctx, series); drops || err != nil {
				return false, err
			}
		}
		const bytesBesideValue = 8
		switch value := series.Get(label); {
		case tallies[string(value)] != nil:
			*tallies[string(value)]++
		case room > 0:
			tallies[string(value)], room = new(1), room-len(value)-bytesBesideValue
		default:
			counts.IsCut = true
		}
		return true, nil
	})
	for value, n := range tallies {
		counts.Series[value] = *n
	}
	return counts, err
}
