package intake

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/intake/succession"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// An Agent that adds its host's tags may flush before it has announced new ones. The catalog then knows of no change, but the Agent's
// own series has been renamed with all the others, and so tells what the announcement will.
//
// The request with that series looks for such a renaming, if all its series of the host share a tag that is no stamp. It notes one in
// the catalog, so that the flush's other requests look too. As in restamped.go each reads after it is stored, so the later finds the earlier.
// On a node that can neither make nor hear of such a note, every request of an Agent looks.

// sharedTags returns the tags that all the builder's series of a host have, for the hosts for which one of them is no stamp.
func (r *request) sharedTags(b *decode.Builder) map[string][]succession.Tag {
	shared := map[string][]succession.Tag{}
	for i := range b.Series {
		l := b.Series[i].Labels
		host := l.Get(model.HostLabel)
		if tags, isKnown := shared[string(host)]; !isKnown {
			shared[string(host)] = succession.AddedTags(l)
		} else if len(tags) > 0 {
			shared[string(host)] = slices.DeleteFunc(tags, func(tag succession.Tag) bool { return !decode.HasValues(l.Get(tag.Key), []byte(tag.Value)) })
		}
	}
	maps.DeleteFunc(shared, func(host string, tags []succession.Tag) bool {
		stamps := r.tenant.Learned[tenant.LearnedKey(host)].Tags
		if host == r.adding {
			stamps = r.added
		}
		return host == "" || !slices.ContainsFunc(tags, func(tag succession.Tag) bool { return !b.HasTag(stamps, tag.Key, tag.Value) })
	})
	return shared
}

// isJustRenamed reports whether some host of the flush has been seen to have new tags that it had not announced.
func (r *request) isJustRenamed() bool {
	for host := range r.flush.hosts {
		if r.tenant.Learned.RenamedAt(host) > r.flush.oldest-tenant.RenamingLasts.Milliseconds() {
			return true
		}
	}
	return false
}

// endUnannounced must follow the storing of the flush.
func (in *Intake) endUnannounced(ctx context.Context, r *request) error {
	f := &r.flush
	if len(f.shared) == 0 || r.Backfill {
		return nil
	}
	reach := tenant.RenamingLasts.Milliseconds()
	agents, err := in.readByHost(ctx, r, f.oldest-reach, f.newest+reach, slices.Collect(maps.Keys(f.shared)), []string{decode.AgentsSign})
	periods, unnoted := map[string][]succession.Period{}, tenant.LearnedLabels{}
	for host, own := range agents {
		if found := succession.PeriodsOfAgent(own, f.shared[host]); found != nil {
			periods[host] = found
			if at := found[len(found)-2].Until; at > r.tenant.Learned.RenamedAt(host) {
				unnoted[tenant.LearnedKey(host)] = tenant.Learned{RenamedAt: at}
			}
		}
	}
	if err != nil || len(periods) == 0 {
		return err
	}
	unheard := in.noteRenamed(ctx, r, unnoted)
	return cmp.Or(in.endByPeriods(ctx, r, periods, nil, nil), unheard)
}

// noteRenamed returns once the other nodes have heard. If they cannot, a request of the first renamed flush must come again,
// since the rest of that may go to a node that does not look. The retry then ends what that has renamed.
func (in *Intake) noteRenamed(ctx context.Context, r *request, hosts tenant.LearnedLabels) error {
	isOfThisFlush := func(l tenant.Learned) bool { return l.RenamedAt >= r.flush.oldest }
	if len(hosts) == 0 || (r.unconfirmed && !slices.ContainsFunc(slices.Collect(maps.Values(hosts)), isOfThisFlush)) {
		return nil
	}
	if r.unconfirmed {
		return limits.Refuse(limits.Unavailable, time.Second, "a host's tags have changed, and this node cannot reach the catalog to tell the others")
	}
	err := in.learner.learn(ctx, r.tenant, func(ctx context.Context) error { return in.tags.Learn(ctx, r.tenant, hosts, in.now().UnixMilli()) })
	if err != nil {
		return unstoredTags(err)
	}
	clock.Sleep(ctx, stampsSpread)
	return nil
}
