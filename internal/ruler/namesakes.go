package ruler

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
)

// A resolution must spare another group's page of the same alert, and a page must not overtake the other's resolution.
// This file finds them, and package notify decides. An alert whose name no other group has costs no call.

const methodNamesakes rpc.Method = "alert.namesakes"

type namesakesRequest struct {
	Partition model.Partition `json:"partition"`
	Tenant    string          `json:"tenant"`
	To        uint64          `json:"to"`
	Labels    []model.Labels  `json:"labels"`
	// From is the partition that asks because it is about to resolve such pages.
	From *model.Partition `json:"from,omitempty"`
	// Resolving asks for the pages whose resolutions may be on their way instead.
	Resolving bool `json:"resolving,omitempty"`
	// Repeat asks for nothing, but has such pages sent again at once. It needs cluster version 9.
	Repeat bool `json:"repeat,omitempty"`
}

// namesakes implements notify.DispatcherConfig.Namesakes.
func (s *Scheduler) namesakes(ctx context.Context, r Replica, tenant string, to uint64, ending []*rulestate.Page) []notify.Namesake {
	question := namesakesRequest{Tenant: tenant, To: to, From: new(r.ID())}
	places := s.placesOfNamesakes(tenant, ending)
	if t, ok := s.cfg.Catalog.Tenant(tenant); ok {
		// Where the catalog no longer leads a successor to this partition, one that is yet to be made must have heard from it.
		for _, page := range ending {
			if !r.Rules().HasRule(page.Rule) && resolvedFor(page, s.Now(), otherDestinationsWait-revisionMargin) {
				addPlaces(places, t.Layout.Partitions(), page)
			}
		}
	}
	awaited := s.awaitedHeirs(ctx, r, tenant, to, ending) // This comes first, so that an heir which is not awaited has its pages by now.
	return append(awaited, s.askForNamesakes(ctx, question, places)...)
}

// resolutions implements notify.DispatcherConfig.Resolutions.
func (s *Scheduler) resolutions(ctx context.Context, r *ownerPartition, tenant string, to uint64, opening []*rulestate.Page) []notify.Namesake {
	places := s.placesOfNamesakes(tenant, opening)
	s.askers.addPlaces(places, r.ID(), tenant, opening, s.cfg.Clock.Mono())
	if s.cfg.Clock.Mono()-r.ledSince < notify.LongestOnItsWay {
		// These have asked an earlier leader.
		for _, asker := range r.Rules().Askers() {
			if asker.Tenant == tenant {
				addPlaces(places, []model.Partition{asker.From}, opening...)
			}
		}
	}
	return s.askForNamesakes(ctx, namesakesRequest{Tenant: tenant, To: to, Resolving: true}, places)
}

// repeatNamesakes implements notify.DispatcherConfig.RepeatNamesakes.
func (s *Scheduler) repeatNamesakes(ctx context.Context, tenant string, to uint64, pages []*rulestate.Page) {
	request := namesakesRequest{Tenant: tenant, To: to, Repeat: true}
	s.askForNamesakes(ctx, request, s.placesOfNamesakes(tenant, pages))
}

// addPlaces has each of some partitions asked about some pages too.
func addPlaces(places map[model.Partition][]model.Labels, partitions []model.Partition, pages ...*rulestate.Page) {
	for _, p := range partitions {
		for _, page := range pages {
			places[p] = append(places[p], page.Labels)
		}
	}
}

// askForNamesakes puts a question to some partitions, each about its own labels.
func (s *Scheduler) askForNamesakes(ctx context.Context, question namesakesRequest, places map[model.Partition][]model.Labels) (found []notify.Namesake) {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for p, labels := range places {
		asking.Go(func() {
			request := question
			request.Partition, request.Labels = p, labels
			answer, ok := scatter.First(ctx, s.cfg.Catalog.Replicas(p), 0, func(ctx context.Context, node rpc.NodeID) ([]notify.Namesake, error) {
				return rpc.CallJSON[[]notify.Namesake](ctx, s.cfg.Network, node, rpc.Read, methodNamesakes, request)
			})
			if !ok {
				for _, ls := range labels {
					answer = append(answer, notify.Namesake{Labels: ls}) // There may be one, so the page waits.
				}
			}
			mu.Lock()
			defer mu.Unlock()
			found = append(found, answer...)
		})
	}
	asking.Wait()
	return found
}

// placesOfNamesakes returns the pages' labels by the partitions that may have a namesake. Those own another group with a rule of
// the same name, in any revision that the catalog still has.
func (s *Scheduler) placesOfNamesakes(tenant string, pages []*rulestate.Page) map[model.Partition][]model.Labels {
	sources := s.cfg.Catalog.RuleRevisions(tenant)
	// A rule does not tell the name, since the pages that another cluster has left behind all have the same.
	type alert struct {
		group uint64
		name  string
	}
	byAlert := map[alert][]model.Partition{}
	places := map[model.Partition][]model.Labels{}
	for _, page := range pages {
		name := page.Labels.Get("alertname")
		owners, known := byAlert[alert{page.Rule.Group, string(name)}]
		if !known {
			for _, other := range sources {
				if other.Created != page.Rule.Group && !slices.Contains(owners, other.Owner) && s.hasAlert(other, name) {
					owners = append(owners, other.Owner)
				}
			}
			byAlert[alert{page.Rule.Group, string(name)}] = owners
		}
		addPlaces(places, owners, page)
	}
	return places
}

// hasAlert decodes only the flows whose bytes have the name, since a tenant may have thousands. A group from
// before there were flows is taken to have it, because asking costs less than parsing.
func (s *Scheduler) hasAlert(source *catalog.RuleGroup, name []byte) bool {
	return source.Flow.IsZero() || (bytes.Contains(source.Flow.Bytes(), name) && flowOf(s.cfg.Processors, source).HasAlert(string(name)))
}

// serveNamesakes answers only once the log has confirmed that this node leads. An old answer could name as firing a page
// that has been resolved, and the resolution that is left to it would never be sent.
func (s *Scheduler) serveNamesakes(ctx context.Context, _ rpc.NodeID, request namesakesRequest) ([]notify.Namesake, error) {
	if request.Repeat {
		h, ok := s.dispatching.Load(request.Partition)
		if !ok {
			return nil, errors.New("this node does not lead the partition")
		}
		h.(*ownerPartition).dispatcher.Repeat(request.Tenant, request.To, request.Labels)
		return nil, nil
	}
	var ops []rulestate.Op
	if request.From != nil {
		ops = append(ops, rulestate.Asker{Tenant: request.Tenant, From: *request.From, At: s.present()})
	}
	r, err := s.confirmedLeader(ctx, request.Partition, ops...)
	if err != nil {
		return nil, err
	}
	if request.Resolving {
		h, ok := s.dispatching.Load(request.Partition)
		if !ok || h.(*ownerPartition).term != r.Status().Term {
			return nil, errors.New("this node has yet to take over the partition's pages")
		}
		return h.(*ownerPartition).dispatcher.Resolving(request.Tenant, request.To, request.Labels), nil
	}
	s.askers.note(request, s.cfg.Clock.Mono())
	return notify.Namesakes(r.Rules().Pages(request.Tenant), request.To, request.Labels), nil
}

// recentAskers are the partitions that have asked this node for namesakes so lately that their resolutions may be on their way.
// This node's catalog need not name them: it may lack the deletion of their group, or have forgotten that group already.
type recentAskers struct {
	mu    sync.Mutex
	until map[askedAbout]map[model.Partition]time.Duration
}

// askedAbout is an alerting rule of a tenant in one of this node's partitions.
type askedAbout struct {
	partition    model.Partition
	tenant, name string
}

func (a *recentAskers) note(request namesakesRequest, mono time.Duration) {
	if request.From == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.until, func(_ askedAbout, askers map[model.Partition]time.Duration) bool {
		maps.DeleteFunc(askers, func(_ model.Partition, until time.Duration) bool { return until <= mono })
		return len(askers) == 0
	})
	if a.until == nil {
		a.until = map[askedAbout]map[model.Partition]time.Duration{}
	}
	for _, ls := range request.Labels {
		about := askedAbout{request.Partition, request.Tenant, string(ls.Get("alertname"))}
		if a.until[about] == nil {
			a.until[about] = map[model.Partition]time.Duration{}
		}
		a.until[about][*request.From] = mono + notify.LongestOnItsWay
	}
}

// addPlaces adds the labels of a partition's pages to the places that have asked about their rules.
func (a *recentAskers) addPlaces(places map[model.Partition][]model.Labels, p model.Partition, tenant string, pages []*rulestate.Page, mono time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, page := range pages {
		for from, until := range a.until[askedAbout{p, tenant, string(page.Labels.Get("alertname"))}] {
			if mono < until && !slices.ContainsFunc(places[from], func(ls model.Labels) bool { return bytes.Equal(ls, page.Labels) }) {
				places[from] = append(places[from], page.Labels)
			}
		}
	}
}

// otherDestinationsWait is until what age a page that one destination has taken as resolved keeps a revision for the sake of the
// others, and of the repeats. Without a bound, one dead Alertmanager would use up its tenants' room for edits.
const otherDestinationsWait = 10 * time.Minute

// revisionMargin is how long before that a resolution stops relying on the revision. It is more than a request takes.
const revisionMargin = time.Minute

// resolvedFor reports whether a destination that first took a page some time ago has its resolution, however lately. A time far ahead is from a wrong date.
func resolvedFor(page *rulestate.Page, now int64, least time.Duration) bool {
	return slices.ContainsFunc(page.Deliveries, func(d rulestate.Delivery) bool {
		return d.Resolved && max(now-d.At, d.At-now) >= least.Milliseconds()
	})
}

// A releaseTimer tells when this leader has seen something in every round for as long as a resolution can be on its way.
// It keeps a revision until the resolutions that still relied on it have arrived, and an asker until its own have.
type releaseTimer[K comparable] struct {
	// since is filled in each round, from before.
	since, before map[K]time.Duration
}

type partitionPage struct {
	partition model.Partition
	id        uint64
}

func (t *releaseTimer[K]) beginRound() { t.before, t.since = t.since, map[K]time.Duration{} }

func (t *releaseTimer[K]) isOver(key K, mono time.Duration) bool {
	since, ok := t.before[key]
	if !ok {
		since = mono
	}
	t.since[key] = since
	return mono-since >= notify.LongestOnItsWay
}

type partitionAsker struct {
	partition model.Partition
	rulestate.Asker
}

// forgetAskers is one round of removing, from the partitions that this node leads, the askers whose resolutions are no longer on their way.
func (s *Scheduler) forgetAskers(timer *releaseTimer[partitionAsker]) {
	timer.beginRound()
	replicas := *s.replicas.Load()
	for _, p := range slices.Sorted(maps.Keys(replicas)) {
		r := replicas[p]
		var ops []rulestate.Op
		for _, asker := range r.Rules().Askers() {
			if r.Status().Leading && timer.isOver(partitionAsker{p, asker}, s.cfg.Clock.Mono()) {
				asker.Over = true
				ops = append(ops, asker)
			}
		}
		if len(ops) > 0 {
			r.ProposeRules(rulestate.Entry(ops...), func(any, error) {}) // The next round tries again.
		}
	}
}

// stillShown returns the groups that have lost a rule, and of whose last pages some may yet be resolved. The catalog must
// keep their superseded revisions, since it is by those that other groups know where to ask. A page that needs nothing more is discarded.
func (s *Scheduler) stillShown(r Replica, tenant string, timer *releaseTimer[partitionPage]) map[uint64]bool {
	groups := map[uint64]bool{}
	now, mono := s.Now(), s.cfg.Clock.Mono()
	for _, page := range r.Rules().Pages(tenant) {
		if r.Rules().HasRule(page.Rule) {
			continue
		}
		if !resolvedFor(page, now, otherDestinationsWait) || !timer.isOver(partitionPage{r.ID(), page.ID}, mono) {
			groups[page.Rule.Group] = true
		}
	}
	return groups
}
