package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

const silencesPath = "/alertmanager/api/v2/silences"

// A Silence is one of a pager's, as Alertmanager's API takes it. It gets a new ID when it is restored.
type Silence struct {
	Matchers  []map[string]any `json:"matchers"`
	StartsAt  time.Time        `json:"startsAt"`
	EndsAt    time.Time        `json:"endsAt"`
	CreatedBy string           `json:"createdBy"`
	Comment   string           `json:"comment"`
	// UpdatedAt is zero in the backups of release 0.3.0.
	UpdatedAt time.Time `json:"updatedAt,omitzero"`
}

func silenceOf(stored *pagerstate.Silence) Silence {
	s := Silence{StartsAt: time.UnixMilli(stored.StartsAt).UTC(), EndsAt: time.UnixMilli(stored.EndsAt).UTC(), CreatedBy: stored.CreatedBy, Comment: stored.Comment}
	s.UpdatedAt = time.UnixMilli(stored.UpdatedAt).UTC()
	for _, m := range stored.Matchers {
		s.Matchers = append(s.Matchers, map[string]any{"name": m.Name, "value": m.Value, "isRegex": m.Regex, "isEqual": !m.Negated})
	}
	return s
}

// endsSoon reports whether the silence would be over before a restore could make it.
func (s Silence) endsSoon() bool { return time.Until(s.EndsAt) < 10*time.Second }

// takeSilences adds the silences of the tenants whose pagers are in the manifest's catalog.
func (m *Manifest) takeSilences(ctx context.Context, from client.Cluster) error {
	m.Silences = map[string][]Silence{}
	var mu sync.Mutex
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(32)
	for id := range m.Catalog.Pagers {
		all.Go(func() error {
			var silences []Silence
			if err := get(ctx, from.As(id), silencesPath, &silences); err != nil {
				return fmt.Errorf("the silences of tenant %s: %w", id, err)
			}
			silences = slices.DeleteFunc(silences, Silence.endsSoon)
			mu.Lock()
			defer mu.Unlock()
			if len(silences) > 0 {
				m.Silences[id] = silences
			}
			return nil
		})
	}
	return all.Wait()
}

// addSilences notes more silences for restorePager. Several partitions may call it at once.
func (r *restore) addSilences(id string, silences []Silence) {
	r.note(func() {
		// A tenant that is put off gets its documents again.
		fresh := slices.DeleteFunc(slices.Clone(silences), func(s Silence) bool { return slices.ContainsFunc(r.Silences[id], s.equals) })
		r.Silences[id] = append(r.Silences[id], fresh...)
	})
}

// restorePager gives a tenant its routes and receivers, and those of its silences that it lacks.
func (r *restore) restorePager(ctx context.Context, id string) error {
	source, present := r.catalog.Pager(id), r.here.Pagers[id]
	if source == nil {
		return nil
	}
	var here edition
	if present != nil {
		here = edition{r.here.SumsOf(id)[catalog.PagerItem], present.UpdatedAt}
	}
	backup := edition{r.Catalog.SumsOf(id)[catalog.PagerItem], source.UpdatedAt}
	if here.sum != backup.sum && r.takes(id, catalog.PagerItem, here, backup) {
		d, err := amconfig.Decode(source.Config)
		if err != nil {
			return err
		}
		document, err := d.YAML()
		if err != nil {
			return err
		}
		if err := send(ctx, r.to.As(id), http.MethodPost, "/alertmanager/config?restored=true", document); err != nil {
			return err
		}
	} else if present == nil {
		return nil
	}
	return r.restoreSilences(ctx, id)
}

func (s Silence) equals(other Silence) bool {
	return s.EndsAt.Equal(other.EndsAt) && reflect.DeepEqual(s.Matchers, other.Matchers)
}

// isEditOf reports whether one of the cluster's silences is what somebody has since made of one of a backup's, by
// shortening, lengthening or expiring it. To make that again would mute an alert that they want to page.
func (s Silence) isEditOf(earlier Silence, backup []Silence) bool {
	savedAt := earlier.UpdatedAt
	if savedAt.IsZero() {
		savedAt = earlier.StartsAt
	}
	return reflect.DeepEqual(s.Matchers, earlier.Matchers) && s.UpdatedAt.After(savedAt) && !slices.ContainsFunc(backup, s.equals)
}

func (r *restore) restoreSilences(ctx context.Context, id string) error {
	to := r.to.As(id)
	var present []Silence
	if err := get(ctx, to, silencesPath, &present); err != nil {
		return err
	}
	for _, s := range r.Silences[id] {
		if s.endsSoon() || slices.ContainsFunc(present, s.equals) {
			continue
		}
		// A pager forgets a silence some days after its end.
		isForgotten := r.lineages[id].follows && r.fillsInALoss() && !r.mayHaveLostDocuments()
		isEdited := isForgotten || slices.ContainsFunc(present, func(here Silence) bool { return here.isEditOf(s, r.Silences[id]) })
		if isEdited && !r.how.Replace {
			r.tell(&r.done.Kept, "the later edit of the silence %v of tenant %s", s.Matchers, id)
			continue
		}
		s.UpdatedAt = time.Time{} // The pager sets that.
		body, err := json.Marshal(s)
		if err != nil {
			return err
		}
		err = send(ctx, to, http.MethodPost, silencesPath, body)
		if err := r.goOn(err, "the silence %v of tenant %s", s.Matchers, id); err != nil {
			return err
		}
	}
	return nil
}
