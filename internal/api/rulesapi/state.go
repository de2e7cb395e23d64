package rulesapi

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/ruler"
	"github.com/harborlight/tidemark/internal/rules"
)

type groupJSON struct {
	Name           string       `json:"name"`
	File           string       `json:"file"`
	Rules          []ruleJSON   `json:"rules"`
	Interval       float64      `json:"interval"`
	Limit          int          `json:"limit"`
	EvaluationTime float64      `json:"evaluationTime"`
	LastEvaluation time.Time    `json:"lastEvaluation"`
	Tidemark       progressJSON `json:"tidemark"`
}

// progressJSON has its times in Unix seconds, 0 meaning none.
type progressJSON struct {
	Partition        model.Partition `json:"partition"`
	EvaluatedThrough float64         `json:"evaluated_through"`
	NextWindow       float64         `json:"next_window"`
	BehindSeconds    float64         `json:"behind_seconds"`
	WaitingFor       *ruler.Wait     `json:"waiting_for"`
	// Split says that some rules are behind the others. Each of those then has its own WaitingFor.
	Split bool `json:"split,omitempty"`
}

type ruleJSON struct {
	Type           string        `json:"type"`
	Name           string        `json:"name"`
	Query          string        `json:"query"`
	Labels         labels.Labels `json:"labels"`
	Health         string        `json:"health"`
	LastError      string        `json:"lastError,omitempty"`
	Warning        string        `json:"warning,omitempty"`
	EvaluationTime float64       `json:"evaluationTime"`
	LastEvaluation time.Time     `json:"lastEvaluation"`
	Tidemark       *earlyJSON    `json:"tidemark,omitempty"`
	WaitingFor     *ruler.Wait   `json:"waiting_for,omitempty"`
	*alertingJSON
}

// earlyJSON describes a rule that is ahead of its group. Its times are in Unix seconds.
type earlyJSON struct {
	EarlyThrough   float64       `json:"early_through"`
	AwaitedSeries  int           `json:"awaited_series"`
	UnprovenSeries int           `json:"unproven_series,omitempty"`
	Awaited        []awaitedJSON `json:"awaited"`
}

type awaitedJSON struct {
	Labels    labels.Labels `json:"labels"`
	Watermark float64       `json:"watermark"`
}

func describeEarly(s rules.EarlyStatus) *earlyJSON {
	out := &earlyJSON{EarlyThrough: float64(s.Through) / 1000, AwaitedSeries: s.Awaited, Awaited: []awaitedJSON{}}
	out.UnprovenSeries = s.Unproven
	for _, d := range s.Examples {
		out.Awaited = append(out.Awaited, awaitedJSON{d.Labels.Prometheus(), float64(d.Watermark) / 1000})
	}
	return out
}

type alertingJSON struct {
	State         string        `json:"state"`
	Duration      float64       `json:"duration"`
	KeepFiringFor float64       `json:"keepFiringFor"`
	Annotations   labels.Labels `json:"annotations"`
	Alerts        []alertJSON   `json:"alerts"`
}

type alertJSON struct {
	Labels          labels.Labels `json:"labels"`
	Annotations     labels.Labels `json:"annotations"`
	State           string        `json:"state"`
	ActiveAt        time.Time     `json:"activeAt"`
	KeepFiringSince time.Time     `json:"keepFiringSince,omitzero"`
	Value           string        `json:"value"`
}

// headStart is how long a list waits for the catalog alone. That is nearly always enough, so that it reads the state once.
const headStart = 100 * time.Millisecond

// whileConfirming calls read, and reports whether its last call had a catalog that is sure to be current. If the catalog is slow,
// read runs during the wait for it, so that in an outage the waits do not add up. If the catalog then answers, read runs again.
// read is told from when to count its own wait.
func (a api) whileConfirming(ctx context.Context, read func(ctx context.Context, began time.Time)) (current bool) {
	began := time.Now()
	confirmed := make(chan bool, 1)
	meanwhile, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		ok := a.catalog.ConfirmForAnswer(ctx)
		confirmed <- ok
		if ok {
			cancel()
		}
	}()
	select {
	case current = <-confirmed:
	case <-time.After(headStart):
		read(meanwhile, began)
		if current = <-confirmed; !current {
			return false
		}
	}
	read(ctx, time.Now())
	return current
}

// state returns that of some groups, and their tenant's watermark. The wait for majorities comes last, so that the others count towards it.
func (a api) state(ctx context.Context, tenant string, sources []*catalog.RuleGroup, began time.Time) ([]ruler.GroupStatus, int64) {
	statuses := a.reporter.Status(ctx, sources)
	asking, cancel := a.reporter.Hurry(ctx, tenant, statuses...)
	defer cancel()
	watermark := a.watermark(asking, tenant)
	a.reporter.Confirm(ctx, statuses, began)
	return statuses, watermark
}

func (a api) alerts(w http.ResponseWriter, r *http.Request, tenant string) {
	var statuses []ruler.GroupStatus
	var watermark int64
	current := a.whileConfirming(r.Context(), func(ctx context.Context, began time.Time) {
		statuses, watermark = a.state(ctx, tenant, a.named(r, tenant), began)
	})
	var alerts []alertJSON
	for _, g := range statuses {
		for _, status := range g.Rules {
			alerts = append(alerts, alertsJSON(status.Alerts)...)
		}
	}
	slices.SortFunc(alerts, func(a, b alertJSON) int { return labels.Compare(a.Labels, b.Labels) })
	answer(w, r, watermark, statuses, a.warningsAbout(tenant, statuses, current, true), func() {
		list := jsonList{w: w}
		fmt.Fprint(w, `"alerts":[`)
		for _, alert := range alerts {
			list.add(alert)
		}
		fmt.Fprint(w, `]`)
	})
}

func (a api) rules(w http.ResponseWriter, r *http.Request, tenant string) {
	var f filter
	var err error
	// The filter's regular expressions can cost as much as a group's.
	a.admission.withParser(r, tenant, func() { f, err = parseFilter(r.URL.Query()) })
	if err != nil {
		rest.Fail(w, http.StatusBadRequest, "%v", err)
		return
	}
	var next *catalog.RuleGroup
	var statuses []ruler.GroupStatus
	var watermark int64
	current := a.whileConfirming(r.Context(), func(ctx context.Context, began time.Time) {
		var sources []*catalog.RuleGroup
		if sources, next, err = a.page(r, tenant, a.named(r, tenant), f); err == nil {
			statuses, watermark = a.state(ctx, tenant, sources, began)
		}
	})
	if err != nil {
		rest.Fail(w, http.StatusBadRequest, "%v", err)
		return
	}
	answer(w, r, watermark, statuses, a.warningsAbout(tenant, statuses, current, !f.excludeAlerts), func() {
		if next != nil {
			fmt.Fprintf(w, `"groupNextToken":%q,`, base64.RawURLEncoding.EncodeToString([]byte(position(next))))
		}
		list := jsonList{w: w}
		fmt.Fprint(w, `"groups":[`)
		for _, status := range statuses {
			var described groupJSON
			a.admission.withParser(r, tenant, func() {
				g, _, _ := f.parse(status.Source) // It has passed the filter once.
				described = a.describe(g, status, f.excludeAlerts)
			})
			list.add(described)
		}
		fmt.Fprint(w, `]`)
	})
}

// page returns the groups that pass the filter up to its limit, and the first one beyond that, if any.
func (a api) page(r *http.Request, tenant string, all []*catalog.RuleGroup, f filter) (page []*catalog.RuleGroup, next *catalog.RuleGroup, err error) {
	for _, source := range all {
		wanted := !f.skipsGroup(source)
		if wanted && !f.keepsAllRules() {
			a.admission.withParser(r, tenant, func() { _, wanted, err = f.parse(source) })
		}
		if err != nil {
			return nil, nil, err
		}
		if !wanted {
			continue
		}
		if len(page) == f.limit {
			return page, source, nil
		}
		page = append(page, source)
	}
	return page, nil, nil
}

// A jsonList writes the elements of a JSON array as they come.
type jsonList struct {
	w      io.Writer
	length int
}

func (l *jsonList) add(element any) {
	if l.length > 0 {
		fmt.Fprint(l.w, ",")
	}
	l.length++
	writeJSON(l.w, element)
}

// writeJSON writes a part of an answer that has begun, so it can only break the connection if that fails.
func writeJSON(w io.Writer, v any) {
	text, err := json.Marshal(v)
	if err == nil {
		_, err = w.Write(text)
	}
	if err != nil {
		panic(http.ErrAbortHandler)
	}
}

// warningsAbout says in what ways an answer is incomplete. current tells whether its list of groups is sure to be up to date.
func (a api) warningsAbout(tenant string, statuses []ruler.GroupStatus, current, listsAlerts bool) (warnings []string) {
	if t, ok := a.catalog.Tenant(tenant); ok && t.Region.Standby {
		warnings = append(warnings, "incomplete: this cluster is a standby, so the rules and their state are a copy, and may be out of date")
	}
	if missing := partitionsOf(statuses, unknown); len(missing) > 0 {
		warnings = append(warnings,
			fmt.Sprintf("incomplete: no replica of partitions %v answers, so the state of their rule groups is unknown", missing))
	}
	if missing := partitionsOf(statuses, ofMinority); len(missing) > 0 {
		warnings = append(warnings,
			fmt.Sprintf("incomplete: no majority of partitions %v answers, so the state of their rule groups may be out of date", missing))
	}
	if !current {
		warnings = append(warnings,
			"incomplete: the catalog cannot be reached, so the latest changes to the rules may be missing")
	}
	omitted := 0
	for _, g := range statuses {
		for _, r := range g.Rules {
			omitted += r.Omitted
		}
	}
	if listsAlerts && omitted > 0 {
		warnings = append(warnings, fmt.Sprintf(
			"incomplete: %d alerts of the rules with the most are not listed, as the answer would be too large; ask /api/v1/rules for one rule_group[]", omitted))
	}
	return warnings
}

// answer writes Prometheus's envelope around the fields that writeData writes.
func answer(w http.ResponseWriter, r *http.Request, watermark int64, statuses []ruler.GroupStatus, warnings []string, writeData func()) {
	switch partial, err := strconv.ParseBool(cmp.Or(r.URL.Query().Get("partial_response"), "true")); {
	case err != nil:
		rest.Fail(w, http.StatusBadRequest, "partial_response must be true or false")
		return
	case !partial && warnings != nil:
		rest.Fail(w, http.StatusServiceUnavailable, "%s", warnings[0])
		return
	}

	coverage := map[string]any{
		"complete": warnings == nil, "watermark": float64(watermark) / 1000, "missing_partitions": partitionsOf(statuses, unconfirmed),
	}
	w.Header().Set("Content-Type", "application/json")
	fmt.Fprint(w, `{"data":{`)
	writeData()
	fmt.Fprint(w, `},"status":"success","tidemark":`)
	writeJSON(w, coverage)
	if warnings != nil {
		fmt.Fprint(w, `,"warnings":`)
		writeJSON(w, warnings)
	}
	fmt.Fprintln(w, `}`)
}

func unknown(g ruler.GroupStatus) bool     { return !g.Known }
func ofMinority(g ruler.GroupStatus) bool  { return g.Known && !g.Confirmed }
func unconfirmed(g ruler.GroupStatus) bool { return !g.Confirmed }

// partitionsOf returns the owners of the groups that are wanted.
func partitionsOf(statuses []ruler.GroupStatus, wanted func(ruler.GroupStatus) bool) []model.Partition {
	owners := []model.Partition{}
	for _, g := range statuses {
		if wanted(g) {
			owners = append(owners, g.Source.Owner)
		}
	}
	slices.Sort(owners)
	return slices.Compact(owners)
}

func (a api) describe(g *rules.Group, status ruler.GroupStatus, excludeAlerts bool) groupJSON {
	out := groupJSON{
		Name: status.Source.Name, File: status.Source.Namespace, Interval: g.Interval.Seconds(), Limit: g.Limit,
		Rules: make([]ruleJSON, len(g.Rules)), EvaluationTime: status.Took.Seconds(), LastEvaluation: moment(status.Last),
		Tidemark: progressJSON{
			Partition: status.Source.Owner, EvaluatedThrough: float64(status.Last) / 1000, NextWindow: float64(status.Next) / 1000,
			BehindSeconds: status.Behind.Seconds(), WaitingFor: status.Wait, Split: len(status.Lanes) > 0,
		},
	}
	owner, exists := a.catalog.Tenant(status.Source.Tenant)
	for i, r := range g.Rules {
		state := status.Rules[r.Key]
		j := ruleJSON{
			Type: "recording", Name: r.Name, Query: r.Written, Labels: r.Labels, Health: "ok", LastError: state.Error,
			EvaluationTime: out.EvaluationTime / float64(len(g.Rules)),
		}
		lane := laneOf(r, status)
		j.LastEvaluation, j.WaitingFor = moment(lane.Last), lane.Wait
		if exists {
			j.Warning = r.Warning(owner, cmp.Or(lane.Last, a.reporter.Now()))
		}
		if early, ok := status.Early[r.Key]; ok && early.Through >= lane.Next {
			j.Tidemark = describeEarly(early)
		}
		if state.Error != "" {
			j.Health = "err"
		} else if lane.Last == 0 {
			j.Health = "unknown"
		}
		if !r.Recording {
			j.Type, j.alertingJSON = "alerting", &alertingJSON{
				State: ruleState(state, status.Known), Duration: r.For.Seconds(),
				KeepFiringFor: r.KeepFiringFor.Seconds(), Annotations: r.Annotations,
			}
			if !excludeAlerts {
				j.Alerts = alertsJSON(state.Alerts)
			}
		}
		out.Rules[i] = j
	}
	return out
}

// laneOf returns how far a rule has got. That has a Wait only if its group is split.
func laneOf(r *rules.Rule, status ruler.GroupStatus) ruler.LaneStatus {
	for _, lane := range status.Lanes {
		if r.In(lane.Members) {
			return lane
		}
	}
	return ruler.LaneStatus{Last: status.Last, Next: status.Next}
}

func ruleState(state ruler.RuleStatus, known bool) string {
	switch {
	case !known:
		return "unknown"
	case state.Firing:
		return "firing"
	case len(state.Alerts)+state.Omitted > 0:
		return "pending"
	default:
		return "inactive"
	}
}

func alertsJSON(alerts []rulestate.Alert) []alertJSON {
	out := make([]alertJSON, len(alerts))
	for i, a := range alerts {
		out[i] = alertJSON{
			Labels: a.Labels.Prometheus(), Annotations: a.Annotations.Prometheus(), State: rules.State(a),
			ActiveAt: moment(a.ActiveAt), KeepFiringSince: moment(a.KeptSince), Value: strconv.FormatFloat(a.Value, 'e', -1, 64),
		}
	}
	return out
}

func moment(t int64) time.Time {
	if t == 0 {
		return time.Time{}
	}
	return time.UnixMilli(t).UTC()
}

// A filter is the parameters of Prometheus's /api/v1/rules.
type filter struct {
	kind                 string
	files, groups, rules []string
	matchers             [][]regex.Matcher
	excludeAlerts        bool
	// limit is -1 for none, and from is the position of the first group wanted.
	limit int
	from  string
}

func parseFilter(q url.Values) (f filter, err error) {
	f = filter{
		kind: strings.ToLower(q.Get("type")), files: q["file[]"], groups: q["rule_group[]"], rules: q["rule_name[]"],
		limit: -1,
	}
	if f.kind != "" && f.kind != "alert" && f.kind != "record" {
		return f, fmt.Errorf("type must be alert or record, not %q", f.kind)
	}
	selectors, err := query.ParseSelectors(q["match[]"])
	if err != nil {
		return f, fmt.Errorf("match[]: %w", err)
	}
	for _, selector := range selectors {
		f.matchers = append(f.matchers, regex.AppendMatchers(nil, selector))
	}
	f.excludeAlerts, err = strconv.ParseBool(cmp.Or(q.Get("exclude_alerts"), "false"))
	if err != nil {
		return f, errors.New("exclude_alerts must be true or false")
	}
	if text := q.Get("group_limit"); text != "" {
		f.limit, err = strconv.Atoi(text)
		if err != nil || f.limit <= 0 {
			return f, errors.New("group_limit must be a whole number above 0")
		}
	}
	from, err := base64.RawURLEncoding.DecodeString(q.Get("group_next_token"))
	if err != nil {
		return f, errors.New("group_next_token must be the groupNextToken of an earlier answer")
	}
	f.from = string(from)
	return f, nil
}

// position sorts as the catalog sorts groups.
func position(g *catalog.RuleGroup) string { return g.Namespace + "\x00" + g.Name }

func excludes(wanted []string, name string) bool {
	return len(wanted) > 0 && !slices.Contains(wanted, name)
}

func (f filter) skipsGroup(g *catalog.RuleGroup) bool {
	return excludes(f.files, g.Namespace) || excludes(f.groups, g.Name) || position(g) < f.from
}

// parse returns a group with only the rules that pass the filter, and whether it is to be listed.
func (f filter) parse(source *catalog.RuleGroup) (_ *rules.Group, listed bool, _ error) {
	g, err := rules.Parse(source.YAML.Bytes())
	if err != nil {
		return &rules.Group{}, true, nil // Its status says what is wrong with it.
	}
	var allowance regex.Allowance
	g.Rules = slices.DeleteFunc(g.Rules, func(r *rules.Rule) bool {
		if f.skipsRule(r) {
			return true
		}
		selected, known := f.selects(&allowance, r)
		if !known {
			err = fmt.Errorf("match[]: it would take too long to match the labels of group %q; use a simpler regular expression", source.Name)
		}
		return !selected
	})
	return g, len(g.Rules) > 0, err
}

func (f filter) keepsAllRules() bool {
	return f.kind == "" && len(f.rules) == 0 && len(f.matchers) == 0
}

func (f filter) skipsRule(r *rules.Rule) bool {
	return excludes(f.rules, r.Name) || (f.kind != "" && (f.kind == "record") != r.Recording)
}

// selects reports whether a rule's labels pass match[], if that can be known within the allowance.
func (f filter) selects(allowance *regex.Allowance, r *rules.Rule) (selected, known bool) {
	for _, set := range f.matchers {
		selected = true
		for i := 0; i < len(set) && selected; i++ {
			selected, known = allowance.Accepts(&set[i], r.Labels.Get(set[i].Name))
			if !known {
				return false, false
			}
		}
		if selected {
			return true, true
		}
	}
	return len(f.matchers) == 0, true
}
