package backup

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
)

// sendersAtOnce bounds the tenants, tokens or revocations in one change of the catalog.
const sendersAtOnce = 1000

// admitSenders gives the cluster the backup's revocations and tokens, and has it await the senders of its new tenants. It
// must follow the tenants' settings, which name the senders' series, and precede the points, which can take hours.
func (r *restore) admitSenders(ctx context.Context) error {
	var awaited, marked, unmarked []string
	isRestored := map[string]bool{"": r.withTemplate}
	for _, t := range r.tenants {
		isRestored[t.ID] = true
		if r.awaitsSenders(t.ID) {
			awaited = append(awaited, t.ID)
		}
		// A cluster knows its own losses, and restoreMark has marked all that comes from a bucket.
		if r.marksGap() && r.unsealedUntil == 0 {
			marked = append(marked, t.ID)
		} else if r.lacksHistory(t.ID) {
			unmarked = append(unmarked, t.ID)
		}
	}
	revoked, tokens := r.revocationsToAdopt(isRestored), r.tokensToAdopt(isRestored)
	var changes []catalog.AdoptSenders
	for some := range slices.Chunk(awaited, sendersAtOnce) {
		changes = append(changes, catalog.AdoptSenders{Await: some, MissingFrom: r.Began.UnixMilli()})
	}
	for some := range slices.Chunk(marked, sendersAtOnce) {
		loading := slices.DeleteFunc(slices.Clone(some), func(id string) bool { return !r.lacksHistory(id) })
		changes = append(changes, catalog.AdoptSenders{Mark: some, Loading: loading, NoGap: r.how.NoGap, MissingFrom: r.Began.UnixMilli()})
	}
	for some := range slices.Chunk(unmarked, sendersAtOnce) {
		changes = append(changes, catalog.AdoptSenders{Loading: some})
	}
	if r.marksGap() && !r.namesTenants() {
		changes = append(changes, catalog.AdoptSenders{MarkOthers: true, NoGap: r.how.NoGap, MissingFrom: r.Began.UnixMilli()})
	}
	for some := range slices.Chunk(revoked, sendersAtOnce) {
		changes = append(changes, catalog.AdoptSenders{Revoked: some})
	}
	if people := r.Catalog.RevokedPeople; len(people) > 0 && !maps.Equal(people, r.here.RevokedPeople) {
		changes = append(changes, catalog.AdoptSenders{People: people})
	}
	for some := range slices.Chunk(tokens, sendersAtOnce) {
		changes = append(changes, catalog.AdoptSenders{Tokens: some})
	}
	if r.here.AwaitsSettings {
		changes = append(changes, catalog.AdoptSenders{Open: true})
	}
	return r.adopt(ctx, changes)
}

func (r *restore) awaitsSenders(id string) bool {
	return !r.lineages[id].isSame && len(r.here.RuleGroups[id]) == 0 && len(r.Catalog.RuleGroups[id]) > 0
}

func (r *restore) marksGap() bool { return !r.isSameCluster() && !r.here.Versions.Current.WritesV11() }

// isNewHere reports whether a tenant is not the very one that was backed up, and the cluster can note that. It may have been deleted here.
func (r *restore) isNewHere(id string) bool {
	return !r.lineages[id].isSame && !r.here.Versions.Current.WritesV11()
}

func (r *restore) lacksHistory(id string) bool { return r.isNewHere(id) && !r.lineages[id].follows }

// noteSource takes what one partition shows of a tenant's senders.
func (r *restore) noteSource(id string, shown tenant.SourceState) {
	r.note(func() { r.sources[id] = r.sources[id].With(shown) })
}

// describeSources tells the cluster that, for the tenants of this round. It must precede their rules.
func (r *restore) describeSources(ctx context.Context) error {
	var changes []catalog.AdoptSenders
	for some := range slices.Chunk(r.dueOf(r.tenants), sendersAtOnce) {
		sources := map[string]tenant.SourceState{}
		for _, t := range some {
			source := r.sources[t.ID]
			if source.Sites < 2 {
				source.Sites = 0
			}
			if source != (tenant.SourceState{}) && r.isNewHere(t.ID) {
				sources[t.ID] = source
			}
		}
		if len(sources) > 0 {
			changes = append(changes, catalog.AdoptSenders{Sources: sources, MissingFrom: r.Began.UnixMilli()})
		}
	}
	return r.adopt(ctx, changes)
}

// noteLoaded ends the mark of this round's tenants. It must follow restoreMark, which keeps one for the points that were left out.
func (r *restore) noteLoaded(ctx context.Context) error {
	var loaded []string
	for _, t := range r.dueOf(r.tenants) {
		if r.here.Tenants[t.ID].Awaiting.Loading != 0 && r.isNewHere(t.ID) {
			loaded = append(loaded, t.ID)
		}
	}
	var changes []catalog.AdoptSenders
	for some := range slices.Chunk(loaded, sendersAtOnce) {
		changes = append(changes, catalog.AdoptSenders{Loaded: some, MissingFrom: r.Began.UnixMilli()})
	}
	return r.adopt(ctx, changes)
}

func (r *restore) adopt(ctx context.Context, changes []catalog.AdoptSenders) error {
	for _, change := range changes {
		body, err := json.Marshal(change)
		if err == nil {
			err = send(ctx, r.to, http.MethodPost, "/admin/backup/senders", body)
		}
		if err == nil {
			r.done.Tokens += len(change.Tokens)
			r.done.Marked = r.done.Marked || (change.Mark != nil && !change.NoGap)
		} else if err := r.goOn(err, "some tokens or revocations, or the wait for their senders"); err != nil {
			return err
		}
	}
	return nil
}

// revocationsToAdopt spares the live tokens of other tenants. Those may have moved here earlier, and have then been
// deleted in the source.
func (r *restore) revocationsToAdopt(isRestored map[string]bool) []string {
	revokedHere := setOf(r.here.Revoked)
	return slices.DeleteFunc(slices.Clone(r.Catalog.Revoked), func(id string) bool {
		token, isLive := r.here.Tokens[id]
		return revokedHere[id] || (isLive && !isRestored[token.Tenant])
	})
}

func (r *restore) tokensToAdopt(isRestored map[string]bool) (tokens []catalog.Token) {
	revokedHere := setOf(r.here.Revoked)
	for _, id := range slices.Sorted(maps.Keys(r.Catalog.Tokens)) {
		token := r.Catalog.Tokens[id]
		_, isLive := r.here.Tokens[id]
		// A tenant has no record until it is configured or written to.
		_, hadRecord := r.Catalog.Tenants[token.Tenant]
		_, hasRecord := r.here.Tenants[token.Tenant]
		isNameUsed := hasRecord || r.here.deletedAt[token.Tenant] != 0
		switch {
		case isLive, !isRestored[token.Tenant] && (hadRecord || r.namesTenants()):
		case revokedHere[id]:
			r.tell(&r.done.Kept, "the revocation of token %s %q, which no restore undoes", id, token.Name)
		case isRestored[token.Tenant], token.Tenant != "" && !isNameUsed:
			tokens = append(tokens, token)
		default:
			r.leaveOut("token %s %q, since it would reach a tenant that is not in the backup; create a new one", id, token.Name)
		}
	}
	return tokens
}

func setOf(ids []string) map[string]bool {
	set := make(map[string]bool, len(ids))
	for _, id := range ids {
		set[id] = true
	}
	return set
}
