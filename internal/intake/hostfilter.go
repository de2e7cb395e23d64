package intake

import (
	"context"
	"maps"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/tenant/relabel"
)

// Drop rules must see the tags that a query would give a Datadog series. Nearly always it is stamped with those that the
// rules name. It is not if it is older than its host's first announcement, or if the catalog had no room. Decoding cannot
// wait for a read, so such a series is kept at first, and judged again once its host's tags have been read.

// A hostFilter is the decode.Filter of a Datadog request.
type hostFilter struct {
	rules    relabel.Filter
	tenant   *tenant.Tenant
	spelling decode.Rules

	// open has the hosts whose tags may change a verdict.
	open map[string]openHost
	// agents has the hosts whose Agents have signed the request.
	agents map[string]bool
	// spared has those that may yet announce, and that the request does not wait for.
	spared []string
	// tags has the sets that those hosts have had in the request's span, once isSettled. If isUnknown, they could not be read.
	tags                 map[string][]model.Labels
	isSettled, isUnknown bool

	// stamps are those of the last host that was looked up.
	host   string
	stamps model.Labels
	joined model.Labels
}

type openHost struct {
	// lacksKey says that a rule names a key which hosts are known to have, and isDropped that a series is dropped as it is.
	lacksKey, isDropped bool
}

func (f *hostFilter) Drops(series model.Labels) (bool, error) {
	drops, err := f.rules.Drops(series)
	if string(series.Get(model.MetricName)) == decode.AgentsSign {
		if f.agents == nil {
			f.agents = map[string]bool{}
		}
		f.agents[string(series.Get(model.HostLabel))] = true
	}
	mayBeTag := func(name string) bool { return decode.MayBeHostTag(name, model.HalfLabel) }
	isKnownKey := f.rules.LacksAny(f.tenant.TagKeys.IsOfHosts)
	if err != nil || f.rules.DropsAnyway() || !(isKnownKey || (drops && f.rules.LacksAny(mayBeTag))) {
		return drops, err
	}
	host := series.Get(model.HostLabel)
	switch {
	case len(host) == 0 || f.isStamped(series, host):
		return drops, nil
	case !f.isSettled:
		if f.open == nil {
			f.open = map[string]openHost{}
		}
		was := f.open[string(host)]
		f.open[string(host)] = openHost{was.lacksKey || isKnownKey, was.isDropped || drops}
		return false, nil
	case f.isUnknown || isAmong(f.spared, host):
		return false, nil
	}
	for _, tags := range f.tags[string(host)] {
		if drops, err = f.rules.Drops(f.join(series, tags)); !drops {
			break
		}
	}
	return drops, err
}

func isAmong(sorted []string, host []byte) bool {
	_, found := slices.BinarySearch(sorted, string(host))
	return found
}

// isStamped reports whether a series' host has stamps, and the series all their keys.
func (f *hostFilter) isStamped(series model.Labels, host []byte) bool {
	if f.host != string(host) {
		f.host, f.stamps = string(host), nil
		if f.spelling.HostTags {
			f.stamps = decode.TagLabels(f.tenant.Learned[tenant.LearnedKey(f.host)].Tags, &f.spelling)
		}
	}
	for key := range f.stamps.All() {
		if len(series.Get(string(key))) == 0 {
			return false
		}
	}
	return len(f.stamps) > 0
}

// join returns a series with the tags that it lacks. They are out of order, which the rules do not mind.
func (f *hostFilter) join(series, tags model.Labels) model.Labels {
	f.joined = append(f.joined[:0], series...)
	for key, value := range tags.All() {
		if len(series.Get(string(key))) == 0 {
			f.joined = model.AppendLabel(f.joined, key, value)
		}
	}
	return f.joined
}

// filterByHostTags judges the series that a request's hostFilter has left open.
func (in *Intake) filterByHostTags(ctx context.Context, j *job, r *request) error {
	f, ok := j.kept.rules.Filter.(*hostFilter)
	if !ok {
		return nil
	}
	if f.isSettled = true; len(f.open) == 0 {
		return nil
	}
	isAwaited := func(host string) bool {
		wait, _ := in.awaited.Get(awaitedHost{r.Tenant, host})
		return f.open[host].isDropped && (f.agents != nil || r.Pace == tenant.DatadogPace()) && !r.Backfill && !wait.isOver
	}
	hosts := slices.DeleteFunc(slices.Sorted(maps.Keys(f.open)), func(host string) bool { return !f.open[host].lacksKey && !isAwaited(host) })
	if len(hosts) > 0 {
		var err error
		// To refuse the request would stop a host's writes for as long as the bucket is down. An unwanted series does less harm.
		f.tags, err = in.hostTags(ctx, r, hosts, j.builder.Oldest, j.builder.Newest)
		f.isUnknown = err != nil
	}
	// Every host's wait begins with the first try.
	f.spared = slices.DeleteFunc(hosts, func(host string) bool {
		return f.isUnknown || !isAwaited(host) || !in.awaitsAnnouncement(awaitedHost{r.Tenant, host}, f.tags[host] != nil)
	})
	// The hosts that an Agent only reports on seldom announce, so their series are kept meanwhile instead.
	if i := slices.IndexFunc(f.spared, func(host string) bool { return f.agents == nil || f.agents[host] }); i >= 0 {
		return limits.Refuse(limits.Unavailable, 5*time.Second,
			"the tenant's metric_relabel_configs may go by the tags of host %.200q, which its Agent has yet to announce", f.spared[i])
	}
	return j.builder.FilterAgain()
}

// announcementWait is how long a node waits for an Agent's first announcement. An Agent sends that as it starts, unless it
// is set to send none.
const announcementWait = 2 * time.Minute

type awaitedHost struct{ tenant, host string }

type hostWait struct {
	since  time.Duration
	isOver bool
}

func newAwaited() *lru.Cache[awaitedHost, hostWait] {
	awaited, _ := lru.New[awaitedHost, hostWait](32 << 10) // It fails only for a size below one.
	return awaited
}

func (in *Intake) awaitsAnnouncement(host awaitedHost, hasAnnounced bool) bool {
	now := in.clock.Mono()
	wait, isKnown := in.awaited.Get(host)
	if !isKnown {
		wait.since = now
	}
	wait.isOver = hasAnnounced || now-wait.since > announcementWait
	in.awaited.Add(host, wait)
	return !wait.isOver
}
