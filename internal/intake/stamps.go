package intake

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// The labels of a stamped host's series go by the catalog and by each point's time. Invariants:
//   - A point has the same labels at each attempt. So a change applies only after the host's newest stored point, and a node
//     that cannot reach the catalog first looks whether the host has announced other tags.
//   - A series that a change has renamed ends at its successor's point, whichever of the two is stored first.

// StoredTimes is query.Engine.StoredTimes.
type StoredTimes func(ctx context.Context, tenant string, matchers []*labels.Matcher, minT, maxT int64) ([]model.Series, error)

const (
	storedTimeout = 3 * time.Second
	// announcementLasts is hosttags.Reach.
	announcementLasts = 24 * time.Hour
)

// stamping is what a request needs for its hosts' stamps.
type stamping struct {
	// unconfirmed says that this node may have missed a change of them.
	unconfirmed bool
	// retagged are the stale markers of the series that a change has replaced by the request's own.
	retagged []model.Series
	// replaces has those again, by the labels of their successors.
	replaces map[string][]model.Series
	// overtaken has, in the same way, markers for the request's own series. Their times are yet to be found.
	overtaken map[string][]model.Series
	// flush is the decompressed body, if its Agent may be adding the host's tags.
	flush []byte
}

func (r *request) findStamping(plain []byte, j *job) {
	if j.builder.Retagged {
		r.findRetagged(plain, j.kept.rules)
	}
	host := j.builder.MayAddTags
	if host == "" || r.unconfirmed || r.Backfill {
		return
	}
	// An Agent in a container gives some tags to its own series alone.
	allHave := func(key string) bool {
		return !slices.ContainsFunc(j.builder.Series, func(s model.Series) bool { return isOf(host, &s) && len(s.Labels.Get(key)) == 0 })
	}
	if slices.ContainsFunc(r.tenant.TagKeys.OfHosts, allHave) {
		r.flush = bytes.Clone(plain)
	}
}

func isOf(host string, s *model.Series) bool { return string(s.Labels.Get(model.HostLabel)) == host }

// findRetagged sets r.retagged. Unlike a setting, a host's tags go by each point's own time.
func (r *request) findRetagged(plain []byte, rules decode.Rules) {
	partBytes := rules.PartBytes
	rules.Filter, rules.Reserve, rules.PartBytes, rules.PartSize = nil, nil, 0, 0
	var b decode.Builder
	defer b.Close()
	if b.Decode(decode.EndingsOf(r.Decoder, partBytes), plain, rules) != nil {
		return
	}
	r.retagged, r.replaces, r.overtaken = nil, map[string][]model.Series{}, map[string][]model.Series{}
	goesOn := map[string]bool{}
	for _, s := range b.Series {
		if s.Points[0].V == decode.Unrenamed {
			goesOn[string(s.Labels)] = true
		}
	}
	var successor string
	var overtakes bool
	for _, s := range b.Series {
		switch v := s.Points[0].V; {
		case !math.IsNaN(v):
			successor, overtakes = string(s.Labels), v == decode.Overtaker
		case goesOn[string(s.Labels)]:
		case overtakes:
			r.overtaken[successor] = append(r.overtaken[successor], s)
		default:
			r.retagged, r.replaces[successor] = append(r.retagged, s), append(r.replaces[successor], s)
		}
	}
}

// spareRetagged lets the former series go on whose successors a limit has kept out.
func (r *request) spareRetagged(job *write) {
	if len(r.retagged) == 0 {
		return
	}
	spared := map[string]bool{}
	for i, state := range job.states {
		if state == omitted {
			for _, former := range r.replaces[string(job.sorted[i].Labels)] {
				spared[string(former.Labels)] = true
			}
		}
	}
	r.retagged = slices.DeleteFunc(r.retagged, func(s model.Series) bool { return spared[string(s.Labels)] })
}

// endOvertaken must follow the storing of a request's points. Of two requests that pass each other, one then finds the other's.
func (in *Intake) endOvertaken(ctx context.Context, r *request) error {
	if len(r.overtaken) == 0 {
		return nil
	}
	hosts, from, until := map[string]bool{}, int64(math.MaxInt64), int64(math.MinInt64)
	for _, markers := range r.overtaken {
		for _, m := range markers {
			hosts[string(m.Labels.Get(model.HostLabel))] = true
			from, until = min(from, m.Points[0].T), max(until, m.Points[0].T+tenant.RenamingLasts.Milliseconds())
		}
	}
	found, err := in.readStored(ctx, r, from, until, matchAny(model.HostLabel, slices.Collect(maps.Keys(hosts))))
	if err != nil {
		return err
	}
	var endings []model.Series
	for _, successor := range found {
		for _, m := range r.overtaken[string(successor.Labels)] {
			if i := slices.IndexFunc(successor.Points, func(p model.Point) bool { return p.T > m.Points[0].T }); i >= 0 {
				endings = append(endings, endingOf(&model.Series{Labels: m.Labels, Points: successor.Points[i : i+1]}))
			}
		}
	}
	return in.endRenamed(ctx, r, endings)
}

// settleStamps comes between the decoding of a request and its storing.
func (in *Intake) settleStamps(ctx context.Context, j *job, r *request) error {
	if r.flush != nil {
		in.followAgent(ctx, j, r)
	}
	if r.unconfirmed && !in.version().WritesV10() {
		return in.checkStamps(ctx, j, r)
	}
	return nil
}

// checkStamps refuses the points of a host whose last announcement is not that of the stamps that this node has.
func (in *Intake) checkStamps(ctx context.Context, j *job, r *request) error {
	stamps := map[string][]string{}
	for i := range j.builder.Series {
		host := string(j.builder.Series[i].Labels.Get(model.HostLabel))
		if tags := r.tenant.Learned[tenant.LearnedKey(host)].Tags; len(tags) > 0 {
			stamps[host] = tags
		}
	}
	if len(stamps) == 0 {
		return nil
	}
	announced, err := in.lastAnnounced(ctx, r, slices.Collect(maps.Keys(stamps)))
	for host, info := range announced {
		if !bytes.Equal(info, decode.AnnouncementOf(host, stamps[host], &j.kept.rules).Info) {
			return limits.Refuse(limits.Unavailable, time.Second, "the tags of host %.200q have changed, and this node cannot reach the catalog", host)
		}
	}
	return err
}

// followAgent stamps a host whose Agent adds the tags to every series, as it does until its expected_tags_duration ends.
// Those series then keep their labels. A failure costs no point, and the Agent's next flush tries again.
func (in *Intake) followAgent(ctx context.Context, j *job, r *request) {
	host, rules, flush := j.builder.MayAddTags, j.kept.rules, r.flush
	r.flush = nil
	announced, _ := in.lastAnnounced(ctx, r, []string{host})
	tags := decode.AnnouncedTags(announced[host], &rules)
	lacksATag := func(s model.Series) bool { return isOf(host, &s) && !hasAll(s.Labels, announced[host]) }
	if len(tags) == 0 || slices.ContainsFunc(j.builder.Series, lacksATag) {
		return
	}
	if err := in.restamp(ctx, r, host, tags); errors.Is(err, tenant.ErrLearnedFull) {
		r.warning = fmt.Sprintf("sums will count the series of host %.200q twice when its Agent's expected_tags_duration ends: %v", host, err)
	}
	// The Agent has renamed the series already, so their former selves end with this flush.
	key := tenant.LearnedKey(host)
	stamped := r.tenant.Learned[key].Announce(tags, j.builder.Oldest-tenant.TagsApplyFrom(0))
	rules.Learned = tenant.LearnedLabels{key: stamped}
	r.findRetagged(flush, rules)
}

// hasAll reports whether a series has each value of each tag of an announcement.
func hasAll(series, info model.Labels) bool {
	for name, values := range info.All() {
		if key, isTag := strings.CutPrefix(string(name), model.HostTagPrefix); isTag {
			own := strings.Split(string(series.Get(key)), ",")
			for value := range strings.SplitSeq(string(values), ",") {
				if !slices.Contains(own, value) {
					return false
				}
			}
		}
	}
	return true
}

// restamp changes or renews a host's stamps.
func (in *Intake) restamp(ctx context.Context, r *request, host string, stamps []string) error {
	t, key := r.tenant, tenant.LearnedKey(host)
	// The host's clock may be fast.
	newest := in.now().UnixMilli()
	if known := t.Learned[key]; !slices.Equal(known.Tags, stamps) || in.mustSetApart(known) {
		ahead, err := in.readStored(ctx, r, newest, newest+2*limits.MaxAhead.Milliseconds(), matchAny(model.HostLabel, []string{host}))
		if err != nil {
			return err
		}
		for _, s := range ahead {
			newest = max(newest, s.Points[len(s.Points)-1].T)
		}
	}
	return in.learner.learn(ctx, t, func(ctx context.Context) error {
		at := max(newest, in.now().UnixMilli())
		l := tenant.Learned{Tags: stamps, UsedAt: at}
		if in.mustSetApart(l) {
			l.ApartFrom = tenant.TagsApplyFrom(at)
		}
		return in.tags.Learn(ctx, t, tenant.LearnedLabels{key: l}, at)
	})
}

func (in *Intake) mustSetApart(l tenant.Learned) bool {
	return len(l.Tags) > 0 && l.ApartFrom == 0 && !in.version().WritesV10()
}

// lastAnnounced returns the series of model.HostInfoMetric that holds now, for those of some hosts that have one.
func (in *Intake) lastAnnounced(ctx context.Context, r *request, hosts []string) (map[string]model.Labels, error) {
	now := in.now()
	found, err := in.readStored(ctx, r, now.Add(-announcementLasts).UnixMilli(), now.Add(limits.MaxAhead).UnixMilli(),
		matchAny(model.MetricName, []string{model.HostInfoMetric}), matchAny(model.HostInfoLabel, hosts))
	last, at := map[string]model.Labels{}, map[string]int64{}
	for _, s := range found {
		// The series are sorted, so a tie goes as it does in a query.
		if host, t := string(s.Labels.Get(model.HostInfoLabel)), s.Points[len(s.Points)-1].T; t >= at[host] {
			last[host], at[host] = s.Labels, t
		}
	}
	return last, err
}

func (in *Intake) readStored(ctx context.Context, r *request, minT, maxT int64, matchers ...*labels.Matcher) ([]model.Series, error) {
	r.Task.StepAside()
	r.Task = nil
	ctx, cancel := context.WithTimeout(ctx, storedTimeout)
	defer cancel()
	found, err := in.stored(ctx, r.Tenant, matchers, minT, maxT)
	if err != nil {
		return nil, limits.Refuse(limits.Unavailable, time.Second, "the series of a host whose tags may have changed cannot be read just now: %v", err)
	}
	return found, nil
}

func matchAny(name string, values []string) *labels.Matcher {
	if len(values) == 1 {
		return labels.MustNewMatcher(labels.MatchEqual, name, values[0])
	}
	for i := range values {
		values[i] = regexp.QuoteMeta(values[i])
	}
	return labels.MustNewMatcher(labels.MatchRegexp, name, strings.Join(values, "|"))
}
