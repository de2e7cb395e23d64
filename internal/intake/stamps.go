package intake

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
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
//   - A series has the same labels whether or not its Agent adds the host's tags, once the Agent has been seen to.
//   - A series that has been renamed ends where its successor begins, in whatever order they are stored. See restamped.go.

// A Reader is what the intake needs of a *query.Engine.
type Reader interface {
	StoredTimes(ctx context.Context, tenant string, matchers []*labels.Matcher, minT, maxT int64) ([]model.Series, error)
	HostTags(ctx context.Context, tenant string, hosts []string, minT, maxT int64) (map[string][]model.Labels, error)
}

const storedTimeout = 3 * time.Second

// stamping is what a request needs for its hosts' stamps.
type stamping struct {
	// unconfirmed says that this node may have missed a change of them.
	unconfirmed bool
	// sent has the labels, without any stamps, of the series of a host whose Agent may be adding its tags.
	sent []model.Labels
	// adding is that host if the Agent does, and added are its stamps. isLearned says that the catalog has just taken those.
	adding    string
	added     []string
	isLearned bool
	flush     flush
}

// findAddedTags sets r.sent.
func (r *request) findAddedTags(plain []byte, j *job) {
	host, b := j.builder.MayAddTags, &j.builder
	if host == "" || r.Backfill {
		return
	}
	stamps := r.tenant.Learned[tenant.LearnedKey(host)]
	if len(stamps.Tags)+len(stamps.Former) > 0 {
		rules := j.kept.rules
		rules.Learned, rules.Filter, rules.Reserve = nil, nil, nil
		b = new(decode.Builder)
		defer b.Close()
		if b.Decode(r.Decoder, plain, rules) != nil {
			return
		}
	}
	// An Agent in a container gives some tags to its own series alone.
	allHave := func(key string) bool {
		return !slices.ContainsFunc(b.Series, func(s model.Series) bool { return isOf(host, &s) && len(s.Labels.Get(key)) == 0 })
	}
	if r.sent = nil; len(stamps.Tags) > 0 || slices.ContainsFunc(r.tenant.TagKeys.OfHosts, allHave) {
		for i := range b.Series {
			if isOf(host, &b.Series[i]) {
				r.sent = append(r.sent, slices.Clone(b.Series[i].Labels))
			}
		}
	}
}

func isOf(host string, s *model.Series) bool { return string(s.Labels.Get(model.HostLabel)) == host }

// settleDatadog comes between the decoding of a request and its storing.
func (in *Intake) settleDatadog(ctx context.Context, j *job, r *request) error {
	if err := in.filterByHostTags(ctx, j, r); err != nil {
		return err
	}
	if err := in.noteChecks(ctx, &j.builder, r); err != nil {
		return err
	}
	if err := in.followAgent(ctx, j, r); err != nil {
		return err
	}
	if r.unconfirmed {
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
	for host, tags := range announced {
		if !bytes.Equal(tags, decode.TagLabels(stamps[host], &j.kept.rules)) {
			return limits.Refuse(limits.Unavailable, time.Second, "the tags of host %.200q have changed, and this node cannot reach the catalog", host)
		}
	}
	return err
}

// followAgent stamps a host whose Agent adds the tags to every series, as it does until its expected_tags_duration ends.
// Those series then keep their labels.
func (in *Intake) followAgent(ctx context.Context, j *job, r *request) error {
	if len(r.sent) == 0 {
		return nil
	}
	host, rules := j.builder.MayAddTags, &j.kept.rules
	tags := r.tenant.Learned[tenant.LearnedKey(host)].Tags
	if len(tags) == 0 {
		announced, err := in.lastAnnounced(ctx, r, []string{host})
		if err != nil {
			return nil // The points have the same labels either way, and a later flush stamps the host.
		}
		tags = decode.AnnouncedTags(announced[host], rules)
	}
	asLabels := decode.TagLabels(tags, rules)
	if len(tags) == 0 || slices.ContainsFunc(r.sent, func(sent model.Labels) bool { return !hasAll(sent, asLabels) }) {
		return nil
	}
	r.adding, r.added = host, append(slices.Clip(tags), tenant.AddedByAgent)
	if r.unconfirmed { // A later flush stamps the host.
		return nil
	}
	err := in.restamp(ctx, r, host, r.added, j.builder.Newest)
	if r.isLearned = err == nil; errors.Is(err, tenant.ErrLearnedFull) {
		r.warning = fmt.Sprintf("sums will count the series of host %.200q twice when its Agent's expected_tags_duration ends: %v", host, err)
		return nil
	}
	return unstoredTags(err)
}

// hasAll reports whether a series has each value of each of some tags.
func hasAll(series, tags model.Labels) bool {
	for key, values := range tags.All() {
		if !decode.HasValues(series.Get(string(key)), values) {
			return false
		}
	}
	return true
}

// restamp changes or renews a host's stamps. A change applies after its stored points, and after some that are yet to be.
func (in *Intake) restamp(ctx context.Context, r *request, host string, stamps []string, unstored int64) error {
	t, key := r.tenant, tenant.LearnedKey(host)
	if _, isKnown := t.Learned[key]; !isKnown && in.learner.isFull(t) {
		return tenant.ErrLearnedFull
	}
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
		at := max(newest, unstored, in.now().UnixMilli())
		l := tenant.Learned{Tags: stamps, UsedAt: at}
		if in.mustSetApart(l) {
			l.ApartFrom = tenant.TagsApplyFrom(at)
		}
		return in.tags.Learn(ctx, t, tenant.LearnedLabels{key: l}, at)
	})
}

func (in *Intake) mustSetApart(l tenant.Learned) bool {
	return len(l.Tags) > 0 && l.ApartFrom == 0
}

// lastAnnounced returns the tags that hold now, for those of some hosts that have announced.
func (in *Intake) lastAnnounced(ctx context.Context, r *request, hosts []string) (map[string]model.Labels, error) {
	// An announcement is dated a little ahead, and by another node's clock.
	at := in.now().Add(limits.MaxAhead).UnixMilli()
	all, err := in.hostTags(ctx, r, hosts, at, at)
	last := map[string]model.Labels{}
	for host, tags := range all {
		last[host] = tags[len(tags)-1]
	}
	return last, err
}

func (in *Intake) hostTags(ctx context.Context, r *request, hosts []string, minT, maxT int64) (map[string][]model.Labels, error) {
	return readAside(ctx, r, func(ctx context.Context) (map[string][]model.Labels, error) {
		return in.stored.HostTags(ctx, r.Tenant, hosts, minT, maxT)
	})
}

func (in *Intake) readStored(ctx context.Context, r *request, minT, maxT int64, matchers ...*labels.Matcher) ([]model.Series, error) {
	return readAside(ctx, r, func(ctx context.Context) ([]model.Series, error) {
		return in.stored.StoredTimes(ctx, r.Tenant, matchers, minT, maxT)
	})
}

// readAside takes a request out of its convoy, since a read blocks.
func readAside[T any](ctx context.Context, r *request, read func(context.Context) (T, error)) (found T, err error) {
	r.Task.StepAside()
	r.Task = nil
	ctx, cancel := context.WithTimeout(ctx, storedTimeout)
	defer cancel()
	if found, err = read(ctx); err != nil {
		return *new(T), limits.Refuse(limits.Unavailable, time.Second, "the series of a host whose tags may have changed cannot be read just now: %v", err)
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
