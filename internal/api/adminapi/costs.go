package adminapi

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/partition/usage"
	"github.com/harborlight/tidemark/internal/tenant"
)

// CostsPath is that of the tenants' usage in a range of hours.
const CostsPath = "/admin/usage/range"

// A Cost is what one tenant has used in a range. Nothing in it counts replicas.
type Cost struct {
	Tenant string `json:"tenant"`
	// Share is the largest of its shares of the cluster's series hours, points, points read and processor seconds.
	// ShareOf names that one.
	Share   float64 `json:"share"`
	ShareOf string  `json:"share_of"`
	// ActiveSeries is the most that it had, and SeriesHours the sum of each hour's most.
	ActiveSeries uint64 `json:"active_series"`
	SeriesHours  uint64 `json:"series_hours"`
	usage.Counts
	// PointsRead and ProcessorSeconds are those of queries and rules together, and the other two the rules' part.
	PointsRead           uint64  `json:"points_read"`
	ProcessorSeconds     float64 `json:"processor_seconds"`
	RulePointsRead       uint64  `json:"rule_points_read"`
	RuleProcessorSeconds float64 `json:"rule_processor_seconds"`
	// Complete is false if the numbers may be too low.
	Complete bool `json:"complete"`
}

// Costs is the answer of GET /admin/usage/range.
type Costs struct {
	// From and To are the range that was counted, which is of whole hours or days.
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
	// Counted is the number of tenants before the list was cut.
	Counted int    `json:"counted"`
	Tenants []Cost `json:"tenants"`
	// Complete is false if any tenant's numbers may be too low, also one that is not listed.
	Complete bool     `json:"complete"`
	Warnings []string `json:"warnings,omitempty"`
}

type costColumn struct {
	name string
	of   func(*Cost) float64
}

// costColumns are the numbers of a Cost, by their names in JSON.
func costColumns() []costColumn {
	return []costColumn{
		{"share", func(c *Cost) float64 { return c.Share }},
		{"active_series", func(c *Cost) float64 { return float64(c.ActiveSeries) }},
		{"series_hours", func(c *Cost) float64 { return float64(c.SeriesHours) }},
		{"points", func(c *Cost) float64 { return float64(c.Points) }},
		{"writes", func(c *Cost) float64 { return float64(c.Writes) }},
		{"queries", func(c *Cost) float64 { return float64(c.Queries) }},
		{"points_read", func(c *Cost) float64 { return float64(c.PointsRead) }},
		{"processor_seconds", func(c *Cost) float64 { return c.ProcessorSeconds }},
		{"rule_points_read", func(c *Cost) float64 { return float64(c.RulePointsRead) }},
		{"rule_processor_seconds", func(c *Cost) float64 { return c.RuleProcessorSeconds }},
	}
}

// CostOrders returns the values of the parameter sort.
func CostOrders() (names []string) {
	for _, column := range costColumns() {
		names = append(names, column.name)
	}
	return append(names, "tenant")
}

// WriteCSV writes a line for each tenant, below one of names.
func (all Costs) WriteCSV(to io.Writer) error {
	columns := costColumns()
	lines := [][]string{slices.Concat([]string{"tenant", "from", "to"}, CostOrders()[:len(columns)], []string{"complete"})}
	for _, c := range all.Tenants {
		line := []string{c.Tenant, all.From.Format(time.RFC3339), all.To.Format(time.RFC3339)}
		for _, column := range columns {
			line = append(line, strconv.FormatFloat(column.of(&c), 'f', -1, 64))
		}
		lines = append(lines, append(line, strconv.FormatBool(c.Complete)))
	}
	return csv.NewWriter(to).WriteAll(lines)
}

func parseMoment(q url.Values, name string, absent time.Time) (int64, error) {
	const endOfTime = 1e11
	text := q.Get(name)
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && 0 <= seconds && seconds < endOfTime {
		return int64(seconds * 1000), nil
	}
	t, err := time.Parse(time.RFC3339Nano, cmp.Or(text, absent.Format(time.RFC3339Nano)))
	if err != nil {
		return 0, fmt.Errorf("%s must be in Unix seconds or RFC 3339, not %.100q", name, text)
	}
	return t.UnixMilli(), nil
}

// hoursOf widens a range in Unix milliseconds to the hours or days in which usage is kept.
func (all *Costs) hoursOf(fromMs, toMs int64, now time.Time) (from, to usage.Hour) {
	from, to = usage.HourOf(fromMs), usage.HourOf(toMs-1)+1
	byHour, byDay := usage.HourOf(now.Add(-usage.KeptByHour).UnixMilli()).Day(), usage.HourOf(now.Add(-usage.KeptByDay).UnixMilli()).Day()
	asked := [2]usage.Hour{from, to}
	if from < byHour {
		from = from.Day()
	}
	if to < byHour {
		to = (to + 23).Day()
	}
	if asked != [2]usage.Hour{from, to} {
		all.Warnings = append(all.Warnings, fmt.Sprintf("before %s usage is kept by the day in UTC, so the range is widened", byHour.Time().Format(time.DateOnly)))
	}
	if from < byDay {
		from, to, all.Complete = byDay, max(to, byDay), false
		all.Warnings = append(all.Warnings, fmt.Sprintf("usage before %s is no longer kept", byDay.Time().Format(time.DateOnly)))
	}
	all.From, all.To = from.Time(), to.Time()
	return from, to
}

// add takes in every tenant, and gives each its share.
func (all *Costs) add(tenants []*tenant.Tenant, used map[string]usage.Used, unreported usage.Unreported) {
	warnings := map[string]bool{}
	for _, t := range tenants {
		u, answered := used[t.ID]
		if !answered {
			warnings["some partitions do not answer, so their tenants' numbers are too low; ask again"] = true
		} else if unreported.Has(t) {
			warnings["some nodes have not reported their latest work, so the numbers may be too low; ask again"] = true
		} else if u.Short {
			warnings["some tenants' hours have been kept only since the cluster's upgrade, so their numbers are too low"] = true
		}
		all.Tenants = append(all.Tenants, Cost{
			Tenant: t.ID, ActiveSeries: u.PeakSeries, SeriesHours: u.SeriesHours, Counts: u.Counts, Complete: answered && !u.Short && !unreported.Has(t),
			PointsRead: u.PointsRead + u.RulePointsRead, ProcessorSeconds: float64(u.Microseconds+u.RuleMicroseconds) / 1e6,
			RulePointsRead: u.RulePointsRead, RuleProcessorSeconds: float64(u.RuleMicroseconds) / 1e6,
		})
	}
	all.Complete = all.Complete && len(warnings) == 0
	all.Warnings = append(all.Warnings, slices.Sorted(maps.Keys(warnings))...)
	slices.SortFunc(all.Tenants, func(a, b Cost) int { return strings.Compare(a.Tenant, b.Tenant) })
	for _, column := range costColumns() {
		if !slices.Contains([]string{"series_hours", "points", "points_read", "processor_seconds"}, column.name) {
			continue
		}
		total := 0.0
		for i := range all.Tenants {
			total += column.of(&all.Tenants[i])
		}
		for i := range all.Tenants {
			c := &all.Tenants[i]
			if share := math.Round(1e9*column.of(c)/total) / 1e9; share > c.Share { // With no total it is NaN.
				c.Share, c.ShareOf = share, column.name
			}
		}
	}
}

func (s server) costs(w http.ResponseWriter, r *http.Request, _ string) {
	q, now := r.URL.Query(), s.date.Now()
	toMs, badTo := parseMoment(q, "to", now)
	fromMs, badFrom := parseMoment(q, "from", time.UnixMilli(toMs).Add(-24*time.Hour))
	top, badTop := strconv.ParseUint(cmp.Or(q.Get("top"), "0"), 10, 31)
	order := slices.Index(CostOrders(), cmp.Or(q.Get("sort"), "share"))
	switch {
	case badTo != nil || badFrom != nil:
		rest.Fail(w, http.StatusBadRequest, "%v", cmp.Or(badTo, badFrom))
	case fromMs >= toMs:
		rest.Fail(w, http.StatusBadRequest, "from must be before to")
	case badTop != nil || order < 0:
		rest.Fail(w, http.StatusBadRequest, "top must be a whole number, and sort one of %s", strings.Join(CostOrders(), ", "))
	case !s.current(w, r):
	default:
		all := s.costsBetween(r, fromMs, toMs, now)
		all.Tenants = slices.DeleteFunc(all.Tenants, func(c Cost) bool {
			return !strings.HasPrefix(c.Tenant, q.Get("prefix")) || (q.Has("tenant") && c.Tenant != q.Get("tenant"))
		})
		if columns := costColumns(); order < len(columns) {
			slices.SortStableFunc(all.Tenants, func(a, b Cost) int { return cmp.Compare(columns[order].of(&b), columns[order].of(&a)) })
		}
		if all.Counted = len(all.Tenants); top > 0 {
			all.Tenants = all.Tenants[:min(int(top), all.Counted)]
		}
		if q.Get("format") != "csv" {
			rest.JSON(w, http.StatusOK, all)
			return
		}
		w.Header().Set("Content-Type", "text/csv; charset=utf-8")
		_ = all.WriteCSV(w) // Fails only if the client has gone.
	}
}

func (s server) costsBetween(r *http.Request, fromMs, toMs int64, now time.Time) Costs {
	all, tenants := Costs{Tenants: []Cost{}, Complete: true}, s.catalog.Tenants()
	from, to := all.hoursOf(fromMs, toMs, now)
	if to > usage.HourOf(now.UnixMilli()) { // The present hour's last sample may be minutes old.
		NoteSeries(s.meter, tenants, s.pollStatus(r.Context(), statuspoll.Request{AllTenants: true}).Groups())
	}
	used, unreported := s.meter.Between(r.Context(), tenants, from, to)
	if to <= usage.HourOf(now.UnixMilli()) {
		unreported = usage.Unreported{} // Work counts for the hour in which it is reported.
	}
	all.add(tenants, used, unreported)
	return all
}

// NoteSeries gives a meter the active series that a poll of all tenants has found. One that lacks a partition still
// gives a number that the hour's most is not below.
func NoteSeries(meter *usage.Meter, tenants []*tenant.Tenant, groups statuspoll.Groups) {
	for _, t := range tenants {
		held, _ := groups.Usage(t)
		meter.NoteSeries(t, held.Series)
	}
}
