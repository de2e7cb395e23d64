package starter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// These are the terms of the pack's alert HostDown, with which a test compares them.
const (
	hostLabel   = "instance"
	silentAfter = 90 * time.Second
	memory      = "1d"
	// forgottenAfter is less than a day by more than shutdownTime, since a retention of one day hides a host's mark before its last sample.
	forgottenAfter = 23 * time.Hour
	// retiredMetric has, for a host, the time up to which its samples no longer count as a sign that it should be running.
	retiredMetric = model.UsagePrefix + "host_retired_timestamp_seconds"
	retirements   = "last_over_time(" + retiredMetric + "[25h])"
	anyHost       = `!=""`
)

const (
	// shutdownTime is how long a host that is retired while it is alive may take to stop.
	shutdownTime = 10 * time.Minute
	// maxNamedBytes bounds the names in one selector. Beyond that, all hosts are read.
	maxNamedBytes = 16 << 10
	maxListed     = 1_000_000
	// retiredHeadroom lets a tenant that is full retire its hosts.
	retiredHeadroom = 10_000
)

// The states of a host.
const (
	Dead    = "dead"
	Awaited = "awaited"
	Alive   = "alive"
	Retired = "retired"
)

// States returns them with the most urgent first.
func States() []string { return []string{Dead, Awaited, Alive, Retired} }

// A Host has sent its load within the last day.
type Host struct {
	Name  string `json:"name"`
	State string `json:"state"`
	// LastSeen is the time of its newest sample, in Unix seconds.
	LastSeen float64 `json:"last_seen"`
}

// Hosts is the answer of GET /api/v1/hosts.
type Hosts struct {
	// Counts has the number in each state of those whose names match.
	Counts map[string]int `json:"counts"`
	Hosts  []Host         `json:"hosts"`
	// Warnings say why hosts may be missing, or look silent.
	Warnings []string `json:"warnings,omitempty"`
	Complete bool     `json:"complete"`
}

// lastSeen returns the query for the time of each host's newest sample.
func lastSeen(match, window string) string {
	of := func(metric string) string {
		return fmt.Sprintf("ts_of_last_over_time(%s{%s%s}[%s])", metric, hostLabel, match, window)
	}
	return fmt.Sprintf("max by (%s) (%s or %s)", hostLabel, of("node_load1"), of("system.cpu.load_average.1m"))
}

// matchOf returns an operator and a value that select some hosts, and perhaps all.
func matchOf(names []string) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = regexp.QuoteMeta(name)
	}
	if pattern := strings.Join(quoted, "|"); len(pattern) <= maxNamedBytes {
		return "=~" + strconv.Quote(pattern)
	}
	return anyHost
}

// A census is one look at a tenant's hosts.
type census struct {
	Config
	tenant *tenant.Tenant
	now    time.Time
	result Hosts
	// dead has the hosts whose silence can no longer be late data, retired or not.
	dead map[string]bool
}

func (c *census) note(coverage query.Coverage) {
	warning := ""
	if !coverage.Complete {
		cause := cmp.Or(coverage.Uncopied, "incomplete: some partitions do not answer")
		c.result.Complete, warning = false, cause+", so hosts may be missing, and none is called dead"
	} else if coverage.Rejection != nil {
		warning = coverage.Rejection.Warning()
	}
	if warning != "" && !slices.Contains(c.result.Warnings, warning) {
		c.result.Warnings = append(c.result.Warnings, warning)
	}
}

func (c *census) byHost(ctx context.Context, expr string, o query.Options) (map[string]float64, query.Coverage, error) {
	answer, err := c.Engine.Instant(ctx, c.tenant.ID, expr, c.now, o)
	if err != nil {
		return nil, query.Coverage{}, err
	}
	c.note(answer.Coverage)
	vector, _ := answer.Value.(promql.Vector)
	values := make(map[string]float64, len(vector))
	for _, sample := range vector {
		values[sample.Metric.Get(hostLabel)] = sample.F
	}
	return values, answer.Coverage, nil
}

// take reads a whole day only of the hosts that are silent, since that is a thousand times the samples.
func (c *census) take(ctx context.Context) error {
	// A watermark is true of the reads that begin after it was taken.
	outlook := c.Outlooks(ctx, []*tenant.Tenant{c.tenant})[0]
	selectors, _ := query.ParseSelectors([]string{"node_load1", "system.cpu.load_average.1m"}) // They are valid.
	search := query.Search{Selectors: selectors, MinT: c.now.Add(-24 * time.Hour).UnixMilli(), MaxT: c.now.UnixMilli()}
	known, err := c.Engine.LabelValues(ctx, c.tenant.ID, hostLabel, search, query.Options{})
	if err != nil {
		return err
	}
	c.note(known.Coverage)
	seen, _, err := c.byHost(ctx, lastSeen(anyHost, fmt.Sprint(silentAfter.Seconds(), "s")), query.Options{})
	if err != nil {
		return err
	}
	retired, _, err := c.byHost(ctx, retirements, query.Options{})
	if err != nil {
		return err
	}
	silent := slices.DeleteFunc(known.Items, func(name string) bool { _, isHeard := seen[name]; return isHeard })
	// Each host's samples are complete up to this time, unless it is among the lagging ones.
	complete, lagging := outlook.Tenant, map[string]int64{}
	if len(silent) > 0 {
		match, o := matchOf(silent), query.Options{Raw: true}
		if match != anyHost && 0 < outlook.Tenant && outlook.Tenant < outlook.Limit {
			o.Outlook, complete = &outlook, outlook.Limit
		}
		earlier, coverage, err := c.byHost(ctx, lastSeen(match, memory), o)
		if err != nil {
			return err
		}
		maps.Copy(seen, earlier)
		for _, s := range coverage.Lagging {
			name := string(s.Labels.Get(hostLabel))
			lagging[name] = max(outlook.Tenant, min(cmp.Or(lagging[name], complete), s.Watermark))
		}
	}
	unconfirmed, err := c.withYoungGaps(ctx, silent, &outlook)
	c.dead = map[string]bool{}
	for name, last := range seen {
		if last > retired[name] && float64(c.now.Unix())-last >= forgottenAfter.Seconds() {
			continue
		}
		mark := cmp.Or(lagging[name], complete)
		c.dead[name] = c.stateOf(last, 0, mark, unconfirmed[name]) == Dead
		c.result.Hosts = append(c.result.Hosts, Host{name, c.stateOf(last, retired[name], mark, unconfirmed[name]), last})
	}
	return err
}

// stateOf calls a host dead only once its silence can no longer be late data, as a rule would.
func (c *census) stateOf(lastSeen, retiredUntil float64, watermark int64, isUnconfirmed bool) string {
	last := time.UnixMilli(int64(lastSeen * 1000))
	switch {
	case lastSeen <= retiredUntil:
		return Retired
	case c.now.Sub(last) <= silentAfter:
		return Alive
	case c.result.Complete && !isUnconfirmed && last.Add(silentAfter).UnixMilli() < watermark:
		return Dead
	}
	return Awaited
}

// withYoungGaps returns those of some silent hosts for which a rule would still wait.
func (c *census) withYoungGaps(ctx context.Context, silent []string, o *watermark.Outlook) (map[string]bool, error) {
	confirmation := rules.NewConfirmation(o, c.tenant.Settings.Confirm(), c.tenant.Settings.Lateness())
	if len(silent) == 0 || confirmation.Span == 0 || o.Limit == 0 {
		return nil, nil
	}
	due := watermark.Span{From: confirmation.Through + 1, To: c.now.UnixMilli()}
	_, coverage, err := c.byHost(ctx, lastSeen(matchOf(silent), "1s"), query.Options{Raw: true, Outlook: watermark.AskForOverdue(due, 0)})
	parts := map[string][]watermark.Gap{}
	for _, s := range coverage.Lagging {
		parts[string(s.Labels)] = append(parts[string(s.Labels)], s.Gaps...)
	}
	young := map[string]bool{}
	for series, gaps := range parts {
		// A host with one sample has no rhythm, and counts as silent since that.
		if slices.ContainsFunc(watermark.JoinParts(gaps), func(g watermark.Gap) bool { return g.Due <= due.To }) {
			young[string(model.Labels(series).Get(hostLabel))] = true
		}
	}
	return young, err
}

// count takes a census, or answers with the reason why it can't. A tenant that does not exist has no hosts.
func (cfg Config) count(w http.ResponseWriter, r *http.Request, id string) (*census, bool) {
	c := &census{Config: cfg, now: cfg.Clock.Now(), result: Hosts{Counts: map[string]int{}, Hosts: []Host{}, Complete: true}}
	var err error
	if _, exists := cfg.Tenant(id); !exists {
		err = cfg.Sync(r.Context())
	}
	if t, exists := cfg.Tenant(id); exists {
		c.tenant = t
		err = c.take(r.Context())
	}
	if errors.Is(err, query.ErrLimit) || errors.Is(err, query.ErrExecution) {
		rest.Fail(w, http.StatusUnprocessableEntity, "%v", err)
	} else if err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
	}
	return c, err == nil
}

func (cfg Config) serveHosts(w http.ResponseWriter, r *http.Request, id string) {
	state, part := r.FormValue("state"), strings.ToLower(r.FormValue("search"))
	limit, err := strconv.Atoi(cmp.Or(r.FormValue("limit"), "100"))
	if err != nil || limit < 1 || limit > maxListed || (state != "" && !slices.Contains(States(), state)) {
		rest.Fail(w, http.StatusBadRequest, "limit must be from 1 to %d, and state one of %s", maxListed, strings.Join(States(), ", "))
		return
	}
	c, ok := cfg.count(w, r, id)
	if !ok {
		return
	}
	byState := map[string][]Host{}
	for _, h := range c.result.Hosts {
		if strings.Contains(strings.ToLower(h.Name), part) {
			byState[h.State] = append(byState[h.State], h)
		}
	}
	c.result.Hosts = []Host{}
	for _, s := range States() {
		hosts := byState[s]
		if c.result.Counts[s] = len(hosts); (state == "" || s == state) && len(c.result.Hosts) < limit {
			slices.SortFunc(hosts, func(a, b Host) int { return strings.Compare(a.Name, b.Name) })
			c.result.Hosts = append(c.result.Hosts, hosts[:min(len(hosts), limit-len(c.result.Hosts))]...)
		}
	}
	rest.Success(w, c.result)
}

// A Retirement is the body of POST /api/v1/hosts/retire.
type Retirement struct {
	Hosts []string `json:"hosts"`
}

func (cfg Config) serveRetire(w http.ResponseWriter, r *http.Request, id string) {
	var asked Retirement
	if err := rest.ReadJSON(w, r, &asked); err != nil || len(asked.Hosts) == 0 {
		rest.Fail(w, http.StatusBadRequest, `the body must be like {"hosts": ["web-1"]}, in 64 KiB: %v`, cmp.Or(err, errors.New("it names no host")))
		return
	}
	rest.Describe(r, "hosts", asked.Hosts)
	c, ok := cfg.count(w, r, id)
	if !ok {
		return
	}
	known := map[string]Host{}
	for _, h := range c.result.Hosts {
		known[h.Name] = h
	}
	var marks []model.Series
	for _, name := range slices.Compact(slices.Sorted(slices.Values(asked.Hosts))) {
		until := c.now
		switch h, isKnown := known[name]; {
		case !isKnown && !c.result.Complete:
			rest.Fail(w, http.StatusServiceUnavailable, "some partitions do not answer, so nothing was retired; try again")
			return
		case !isKnown:
			rest.Fail(w, http.StatusNotFound, "no host %q has been heard in the last day, so nothing was retired", name)
			return
		case !c.dead[name]: // It may still be running, even if it is silent or was retired before.
			until = until.Add(shutdownTime)
		case h.State == Retired:
			continue
		}
		marks = append(marks, c.markOf(known[name], until))
	}
	leftOut, err := cfg.Write(r.Context(), c.tenant, marks, func(model.Labels) int { return retiredHeadroom })
	if err == nil && len(leftOut) > 0 {
		err = fmt.Errorf("the tenant has no room for the series that marks %s", leftOut[0].Get(hostLabel))
	}
	if err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "some hosts may not be retired, so try again: %v", err)
		return
	}
	rest.Success(w, asked)
}

// markOf retires a host. The evaluations that still wait for an awaited one are of the past, so its mark begins before those.
func (c *census) markOf(h Host, until time.Time) model.Series {
	mark := model.Series{Labels: model.FromStrings(model.MetricName, retiredMetric, hostLabel, h.Name)}
	value := float64(until.UnixMilli()) / 1000
	if overdue := int64(h.LastSeen*1000) + silentAfter.Milliseconds(); h.State == Awaited && overdue < c.now.UnixMilli() {
		mark.Points = append(mark.Points, model.Point{T: overdue, V: value})
	}
	mark.Points = append(mark.Points, model.Point{T: c.now.UnixMilli(), V: value})
	return mark
}
