package catalog

import (
	"context"
	"maps"

	"github.com/harborlight/tidemark/internal/tenant"
)

// Notes are what a cluster has found out about a tenant's data. They must go wherever that is restored.
type Notes struct {
	Rejections  tenant.Rejections    `json:"rejections,omitempty"`
	FormerRules tenant.FormerRules   `json:"former_rules,omitempty"`
	Learned     tenant.LearnedLabels `json:"learned,omitempty"`
	TagKeys     tenant.TagKeys       `json:"tag_keys,omitzero"`
	// Samplings have all ended, since a restored group gets a new ID.
	Samplings    tenant.Samplings    `json:"samplings,omitempty"`
	ShortRecords tenant.ShortRecords `json:"short_records,omitempty"`
	// Expiring says that points have been dropped for their age.
	Expiring bool `json:"expiring,omitempty"`
	// Running says that the hosts may have been writing here without their tags, so that those are a change.
	// TakenAt is the time of the backup, up to which the tags hold all the same.
	Running bool  `json:"running,omitempty"`
	TakenAt int64 `json:"taken_at,omitempty"`
}

// IsEmpty reports whether there is nothing to adopt.
func (n Notes) IsEmpty() bool {
	return len(n.Rejections)+len(n.Samplings)+len(n.ShortRecords)+len(n.FormerRules)+len(n.Learned) == 0 && n.TagKeys.IsZero() && !n.Expiring
}

// HasNotes reports whether a tenant has any that change what a copy of its samples answers.
func (c *Catalog) HasNotes(id string) bool {
	t, ok := c.Tenant(id)
	return ok && len(t.TagKeys.Repeated)+len(t.Rejections)+len(t.FormerRules)+len(t.Settings.RetentionRules)+len(t.Samplings) > 0
}

// AdoptNotes adds the former rules and the hosts that a tenant lacks, unless it has been deleted since.
type AdoptNotes struct {
	Tenant     string `json:"tenant"`
	Generation uint64 `json:"generation,omitempty"`
	At         int64  `json:"at"`
	Notes
}

func (s *state) adoptNotes(c AdoptNotes) error {
	record, ok := s.Tenants[c.Tenant]
	if !ok || record.Generation != c.Generation {
		return nil
	}
	for _, former := range c.FormerRules {
		record.FormerRules = record.FormerRules.With(former)
	}
	for _, sampling := range c.Samplings {
		record.Samplings = record.Samplings.With(sampling)
	}
	record.ShortRecords = record.ShortRecords.With(c.ShortRecords)
	record.Expiring = record.Expiring || c.Expiring
	all := tenant.LearnedLabels{}
	for key, learned := range c.Learned {
		if c.Running {
			learned = tenant.Learned{}.Announce(learned.Tags, c.At)
		}
		all[key] = learned
	}
	maps.Copy(all, record.Learned)
	return s.setLearned(c.Tenant, record, all, c.At)
}

// RestoreNotes gives a tenant the notes from a backup, and may be repeated.
func (c *Catalog) RestoreNotes(ctx context.Context, t *tenant.Tenant, notes Notes, at int64) error {
	for _, r := range notes.Rejections {
		if t.Rejections.Cover(r) {
			continue
		}
		if err := c.Apply(ctx, Change{NoteRejection: &NoteRejection{t.ID, t.Generation, r}}); err != nil {
			return err
		}
	}
	if !notes.TagKeys.IsZero() {
		if err := c.NoteTagKeys(ctx, t, notes.TagKeys); err != nil {
			return err
		}
	}
	if len(notes.ShortRecords) > 0 && c.Versions().Current.WritesV11() {
		return invalid("the backup has records that are marked as incomplete; finalize the upgrade first")
	}
	if notes.Running && notes.TakenAt != 0 {
		notes.Learned, notes.Running = maps.Clone(notes.Learned), false
		for key, learned := range notes.Learned {
			notes.Learned[key] = learned.ResumedAt(notes.TakenAt, at)
		}
	}
	if notes.Rejections, notes.TagKeys, notes.TakenAt = nil, (tenant.TagKeys{}), 0; !notes.IsEmpty() {
		if err := c.Apply(ctx, Change{AdoptNotes: &AdoptNotes{t.ID, t.Generation, at, notes}}); err != nil {
			return err
		}
	}
	return c.BindRejections(ctx, t)
}
