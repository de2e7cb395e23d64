package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/api/watermarkapi"
	"github.com/harborlight/tidemark/internal/cli/replay"
	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/model/link"
	"github.com/harborlight/tidemark/internal/rules"
)

const pastHelp = "in RFC 3339 or Unix seconds, or an age such as 7d"

// parsePast is parseTime, but also takes a duration for so long ago.
func parsePast(flag, text string) (time.Time, error) {
	if age, err := model.ParseDuration(strings.TrimPrefix(text, "-")); text == "now" || (err == nil && text != "0") {
		return time.Now().Add(-time.Duration(age)), nil
	}
	return parseTime(flag, text)
}

func parseRange(fromText, toText string) (from, to time.Time, err error) {
	if from, err = parsePast("from", fromText); err != nil {
		return from, to, err
	}
	if to, err = parsePast("to", toText); err == nil && (fromText == "" || to.Before(from)) {
		err = misuse("give a --from that is before --to, %s", pastHelp)
	}
	return from, to, err
}

func replayCommand(c *invocation) *cobra.Command {
	var fromText, toText string
	var record, imported bool
	var external externalLabelsFlag
	cmd := action("replay FILE...", "Show which alerts would have fired in a past range, or fill in recorded series", 1, many,
		func(paths []string) error {
			from, to, err := parseRange(fromText, toText)
			if err != nil {
				return err
			}
			return c.replay(paths, external, from, to, record, imported)
		})
	cmd.Example = "  tidemark rules replay alerts.yml --from 7d\n  tidemark rules replay slo.yml --from 30d --record"
	cmd.Flags().StringVar(&fromText, "from", "", "the start, "+pastHelp)
	cmd.Flags().StringVar(&toText, "to", "", "the end (default the watermark)")
	cmd.Flags().BoolVar(&record, "record", false, "write what the recording rules would have recorded, where that is missing")
	cmd.Flags().BoolVar(&imported, "imported", false, "take the time that a former retention had deleted for whole, since it has been imported")
	return external.addTo(cmd)
}

func (c *invocation) replay(paths []string, external externalLabelsFlag, from, to time.Time, record, imported bool) error {
	files, err := readRuleFiles(paths, external)
	if err == nil {
		err = c.checkStatedForReplay(files)
	}
	if err != nil {
		return err
	}
	groups, namesakes, err := c.groupsToReplay(files.ruleSet)
	if err != nil {
		return err
	}
	t, err := c.currentTenant()
	if err != nil {
		return err
	}
	status, err := get[watermarkapi.Status](c, "/api/v1/watermark")
	if err != nil {
		return err
	}
	if watermark := unixTime(status.Watermark).Add(-time.Millisecond); watermark.Before(to) {
		if watermark.Before(from) {
			return errors.New("the tenant's data is not yet complete at --from; tidemark status says why")
		}
		to = watermark
		fmt.Fprintf(c.log, "The replay ends at the watermark, %s.\n", to.UTC().Format(time.RFC3339))
	}
	r := &replay.Replay{Cluster: c.cluster, From: from.UnixMilli(), To: to.UnixMilli(), External: rules.External{
		Site: link.Site{URL: c.cluster.URL, Tenant: t.ID}, Labels: map[string]string{},
	}}
	r.Watermark, r.Lateness = unixTime(status.Watermark).UnixMilli(), t.Lateness()
	r.ExternalLabels, r.Namesakes, r.Imported = t.ExternalLabels, namesakes, imported
	maps.Copy(r.External.Labels, t.ExternalLabels)
	r.External.Labels["tenant"] = t.ID
	if record {
		err = c.replayRecordings(r, groups)
	} else {
		err = c.replayAlerts(r, groups)
	}
	for _, warning := range r.Warnings {
		fmt.Fprintf(c.log, "warning: %q\n", warning)
	}
	if err == nil && r.HasSecondWriters() {
		return attention("some windows went by one of a series' several senders, as live rules do")
	}
	return err
}

// groupsToReplay parses some groups, and finds how far those that are running have come.
// It also returns replay.Replay's Namesakes.
func (c *invocation) groupsToReplay(set ruleSet) (groups []replay.Group, namesakes map[string]bool, _ error) {
	running, err := get[struct{ Data struct{ Groups []groupState } }](c, "/api/v1/rules?exclude_alerts=true")
	if err != nil {
		return nil, nil, err
	}
	others, namesakes := running.Data.Groups, map[string]bool{}
	count := func(name string) {
		_, seen := namesakes[name]
		namesakes[name] = seen
	}
	for _, namespace := range slices.Sorted(maps.Keys(set)) {
		for _, name := range slices.Sorted(maps.Keys(set[namespace])) {
			parsed, err := rules.Parse([]byte(set[namespace][name]))
			if err != nil {
				return nil, nil, err
			}
			g := replay.Group{Group: parsed, Namespace: namespace}
			if i := set.findRunning(others, namespace, parsed); i >= 0 {
				g.Live = unixTime(others[i].Tidemark.EvaluatedThrough).UnixMilli()
				others = slices.Delete(others, i, i+1)
			}
			for _, rule := range g.Rules {
				count(rule.Name)
			}
			groups = append(groups, g)
		}
	}
	for _, g := range others {
		for _, rule := range g.Rules {
			count(rule.Name)
		}
	}
	return groups, namesakes, nil
}

// findRunning returns the index of the running group that one of the set's stands for, or -1. A file's namespace depends
// on the working directory, so that may be a group of another namespace, which has its name and one of its rules.
func (set ruleSet) findRunning(running []groupState, namespace string, g *rules.Group) int {
	if i := slices.IndexFunc(running, func(other groupState) bool { return other.File == namespace && other.Name == g.Name }); i >= 0 {
		return i
	}
	return slices.IndexFunc(running, func(other groupState) bool {
		if other.Name != g.Name || set[other.File][other.Name] != "" {
			return false
		}
		for _, theirs := range other.Rules {
			if slices.ContainsFunc(g.Rules, func(r *rules.Rule) bool { return r.Name == theirs.Name }) {
				return true
			}
		}
		return false
	})
}

func (c *invocation) replayRecordings(r *replay.Replay, groups []replay.Group) error {
	ordered, err := replay.InOrder(groups)
	if err != nil {
		return err
	}
	receipts, err := r.Record(c.ctx, groups, ordered, func(i int) {
		fmt.Fprintf(c.log, "Rule %d of %d: %q\n", i+1, len(ordered), ordered[i].Rule.Name)
	})
	if err != nil {
		return fmt.Errorf("%w; what is recorded stays, and the replay can be run again", err)
	}
	added := map[string]int64{}
	var leftOut []string
	for _, metric := range slices.Sorted(maps.Keys(receipts)) {
		added[metric] = receipts[metric].Stored
		if unfilled := receipts[metric].Unfilled; unfilled != nil {
			leftOut = append(leftOut, fmt.Sprintf("%s: %v", metric, unfilled))
		}
		if short := receipts[metric].Shortfall(); errors.Is(short, client.ErrDropped) {
			leftOut = append(leftOut, fmt.Sprintf("%s: %v; replay with a token that also has the rules scope", metric, short))
		} else if short != nil {
			leftOut = append(leftOut, fmt.Sprintf("%s: %v", metric, short))
		}
	}
	err = c.show(added, func(t table) {
		t.row("METRIC", "POINTS ADDED")
		for _, metric := range slices.Sorted(maps.Keys(added)) {
			t.row(metric, added[metric])
		}
	})
	return cmp.Or(err, c.reportLeftOut(leftOut))
}

func (c *invocation) replayAlerts(r *replay.Replay, groups []replay.Group) error {
	spells := []replay.Spell{}
	for _, g := range groups {
		for _, rule := range g.Rules {
			if rule.Recording {
				continue
			}
			found, err := r.Alerts(c.ctx, g, rule)
			if err != nil {
				return err
			}
			spells = append(spells, found...)
		}
	}
	doubt, err := r.Doubt(c.ctx, groups)
	if err != nil {
		return err
	}
	slices.SortStableFunc(spells, func(a, b replay.Spell) int { return a.FiredAt.Compare(b.FiredAt) })
	if err := c.show(spells, func(t table) { printSpells(t, spells) }); err != nil || doubt == "" {
		return err
	}
	return attention("%s", doubt)
}

func printSpells(t table, spells []replay.Spell) {
	if len(spells) == 0 {
		t.row("No alert would have fired.")
		return
	}
	t.row("FIRED", "RESOLVED", "ALERT")
	for _, s := range spells {
		fired, resolved := s.FiredAt.Format(time.RFC3339), "not by the end"
		if s.AlreadyFiring {
			fired = "before the start"
		}
		if !s.ResolvedAt.IsZero() {
			resolved = s.ResolvedAt.Format(time.RFC3339)
		}
		t.row(fired, resolved, alertText(s.Labels))
	}
}

// alertText gives an alert as Name{label="value"}.
func alertText(ls map[string]string) string {
	return ls[labels.AlertName] + labels.NewBuilder(labels.FromMap(ls)).Del(labels.AlertName).Labels().String()
}
