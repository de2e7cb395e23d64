package intake

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// TagCatalog is what the intake needs of a *catalog.Catalog for Datadog's tags.
type TagCatalog interface {
	Learn(ctx context.Context, t *tenant.Tenant, stamps tenant.LearnedLabels, at int64) error
	NoteTagKeys(ctx context.Context, t *tenant.Tenant, keys tenant.TagKeys) error
	SelectsByStored(t *tenant.Tenant, names []string) bool
}

// announce stores a host's tags as a point, which queries join to the host's series. See package query/hosttags.
// A host loses its stamps only after that, so that no point of it has neither.
func (in *Intake) announce(ctx context.Context, a *decode.Announcement, r *request) error {
	// Calls follow that block, so the request is no part of a convoy.
	r.Task.StepAside()
	r.Task = nil
	// An Agent that has hung up may have been restarted with other tags since.
	if r.CancelIfGone != nil {
		if r.CancelIfGone(ctx); ctx.Err() != nil {
			return unstoredTags(ctx.Err())
		}
	}
	t, stamps := r.tenant, in.stampsFor(r, a)
	known := t.Learned[tenant.LearnedKey(a.Host)]
	// A rule must see the tags of the points before the first stamp too, and a query must find those.
	isJoined := len(stamps) == 0 || slices.ContainsFunc(t.Settings.LabelsInRules(), func(name string) bool { return slices.Contains(a.Keys.OfHosts, name) })
	if err := in.noteAnnouncedKeys(ctx, r, a.Keys, isJoined); err != nil {
		return err
	}
	changes := t.Settings.DatadogHostTags && !slices.Equal(known.Tags, stamps)
	// Once any host's tags are joined, each announcement is stored, since it may have to end an earlier one.
	// So is one that changes stamps, for checkStamps, and one that drop rules may be waiting for.
	joins := t.TagKeys.HasHosts() || changes || (isJoined && len(a.Keys.OfHosts) > 0) || t.Settings.MetricRelabelConfigs != ""
	if joins {
		if err := in.storeAnnouncement(ctx, r, a); err != nil {
			return err
		}
	}
	restamps := changes || (len(stamps) > 0 && (known.NeedsRenewal(in.now().UnixMilli()) || in.mustSetApart(known)))
	if restamps {
		if err := in.restampAnnounced(ctx, r, a, stamps); err != nil {
			return err
		}
	}
	if now := in.now(); joins || restamps {
		// The answer waits, so that a point that is measured after it has the tags.
		clock.Sleep(ctx, time.UnixMilli(tenant.TagsApplyFrom(now.UnixMilli())).Sub(now)+learnPause)
	}
	return nil
}

// restampAnnounced gives a host the stamps of an announcement that has been stored. If they find no room, its tags are joined.
func (in *Intake) restampAnnounced(ctx context.Context, r *request, a *decode.Announcement, stamps []string) error {
	if in.heldUpFor(r) > 0 {
		rules := in.rulesFor(r, nil)
		last, err := in.lastAnnounced(ctx, r, []string{a.Host})
		if tags, hasAny := last[a.Host]; err != nil || (hasAny && !bytes.Equal(tags, decode.TagLabels(a.Tags, &rules))) {
			return err // A later one has overtaken it.
		}
	}
	err := in.restamp(ctx, r, a.Host, stamps, 0)
	if !errors.Is(err, tenant.ErrLearnedFull) || len(stamps) == 0 {
		return unstoredTags(err)
	}
	r.warning = fmt.Sprintf("the series of host %.200q are stored without its tags, which a token's selector will not see: %v", a.Host, err)
	if err := in.noteAnnouncedKeys(ctx, r, a.Keys, true); err != nil || len(r.tenant.Learned[tenant.LearnedKey(a.Host)].Tags) == 0 {
		return err
	}
	return unstoredTags(in.restamp(ctx, r, a.Host, nil, 0))
}

// stampsFor returns the tags that a host's series are to be stored with after an announcement. That is none, unless:
//   - The host has these stamps already. Its series keep their labels until its tags change, which renames them anyway.
//   - A drop rule, a retention rule or a token names one of the keys, and would pick other series without them.
//
// followAgent gives stamps to a host whose Agent adds them itself.
func (in *Intake) stampsFor(r *request, a *decode.Announcement) []string {
	t, rules := r.tenant, in.rulesFor(r, nil)
	known := t.Learned[tenant.LearnedKey(a.Host)].Tags
	switch {
	case !t.Settings.DatadogHostTags:
		return nil
	case bytes.Equal(decode.AnnouncementOf(a.Host, known, &rules).Info, a.Info):
		return known
	case in.tags.SelectsByStored(t, a.Keys.OfHosts):
		return a.Tags
	}
	return nil
}

// storeAnnouncement may go a little beyond max_series, or a full tenant's hosts would lose their tags.
func (in *Intake) storeAnnouncement(ctx context.Context, r *request, a *decode.Announcement) error {
	const shareOfMaxSeries = 100
	t, arrived := r.tenant, in.now().Add(-in.heldUpFor(r))
	info := model.Series{Labels: a.Info, Points: []model.Point{{T: tenant.TagsApplyFrom(arrived.UnixMilli()), V: 1}}}
	leftOut, err := in.writer.Write(ctx, t, []model.Series{info}, func(model.Labels) int { return 1 + t.Settings.MaxSeries/shareOfMaxSeries })
	if err == nil && len(leftOut) > 0 {
		err = errors.New("the tenant is over max_series")
	}
	return unstoredTags(err)
}

// noteAnnouncedKeys notes the keys of an announcement that queries need.
func (in *Intake) noteAnnouncedKeys(ctx context.Context, r *request, keys tenant.TagKeys, isJoined bool) error {
	if isJoined {
		if err := in.noteHostKeys(ctx, r.tenant, keys.OfHosts); err != nil {
			return unstoredTags(err)
		}
	}
	return in.noteRepeated(ctx, keys.Repeated, r)
}

// noteHostKeys has queries take any label for a host's tag, once the keys no longer fit.
func (in *Intake) noteHostKeys(ctx context.Context, t *tenant.Tenant, keys []string) error {
	err := in.noteKeys(ctx, t, tenant.TagKeys{OfHosts: keys})
	if errors.Is(err, tenant.ErrTooManyTagKeys) && !in.version().WritesV11() {
		return in.noteKeys(ctx, t, tenant.TagKeys{Overflows: true})
	}
	return err
}

// noteKeys returns once queries know of some keys.
func (in *Intake) noteKeys(ctx context.Context, t *tenant.Tenant, keys tenant.TagKeys) error {
	if t.TagKeys.Covers(keys) {
		return nil
	}
	if _, err := t.TagKeys.With(keys); err != nil {
		return err
	}
	return in.learner.learn(ctx, t, func(ctx context.Context) error { return in.tags.NoteTagKeys(ctx, t, keys) })
}

// noteRepeated must precede the storing of series that have several values for some keys, or a matcher would miss them.
func (in *Intake) noteRepeated(ctx context.Context, keys []string, r *request) error {
	r.Task.StepAside()
	r.Task = nil
	err := in.noteKeys(ctx, r.tenant, tenant.TagKeys{Repeated: keys})
	if errors.Is(err, tenant.ErrTooManyTagKeys) {
		r.warning = fmt.Sprintf("a matcher on %q must name all of a series' values, with commas: %v", keys[0], err)
		return nil
	}
	return unstoredTags(err)
}

// noteImported must precede the storing of announcements that were exported from another tenant, or no query would read them.
func (in *Intake) noteImported(ctx context.Context, batch []model.Series, r *request) error {
	var keys tenant.TagKeys
	for i := range batch {
		if string(batch[i].Labels.Get(model.MetricName)) != model.HostInfoMetric {
			continue
		}
		for name, value := range batch[i].Labels.All() {
			if key, isTag := strings.CutPrefix(string(name), model.HostTagPrefix); isTag && decode.MayBeHostTag(key, r.tenant.Settings.HAReplicaLabel) {
				if keys.OfHosts = append(keys.OfHosts, key); slices.Contains(value, ',') {
					keys.Repeated = append(keys.Repeated, key)
				}
			}
		}
	}
	if keys.Len() == 0 {
		return nil
	}
	r.Task.StepAside()
	r.Task = nil
	return in.noteAnnouncedKeys(ctx, r, keys, true)
}

// unstoredTags returns what to tell the sender of an error, which may be nil.
func unstoredTags(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, tenant.ErrLearnedFull), errors.Is(err, tenant.ErrTooManyTagKeys):
		return decode.Invalid(fmt.Errorf("the host's tags are not stored: %w; have the Agent send them with its series, by expected_tags_duration", err))
	}
	return limits.Refuse(limits.Unavailable, pauseAfterFailure, "the request's tags cannot be stored just now: %v", err)
}
