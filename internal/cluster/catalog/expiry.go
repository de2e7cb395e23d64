package catalog

import (
	"context"
	"time"
)

// Once a retention is raised, answers must warn of the points that it had dropped. But most tenants raise theirs before
// anything has expired. So a shard tells the catalog before it first drops any, and only then does a raise leave a former rule.

// NoteExpiry sets a tenant's Expiring, unless that tenant has been deleted or has another retention by now.
type NoteExpiry struct {
	Tenant        string  `json:"tenant"`
	Generation    uint64  `json:"generation,omitempty"`
	RetentionDays float64 `json:"retention_days"`
}

func (s *state) noteExpiry(c NoteExpiry) {
	if t := s.tenants[c.Tenant]; t != nil && t.Generation == c.Generation && t.Settings.RetentionDays == c.RetentionDays {
		noted, record := *t, s.Tenants[t.ID]
		noted.Expiring, record.Expiring = true, true
		s.Tenants[t.ID], s.tenants[t.ID] = record, &noted
	}
}

// MayExpire reports whether a tenant's points may be dropped by a retention, which they may once the catalog knows of it.
func (c *Catalog) MayExpire(ctx context.Context, id string, retention time.Duration) bool {
	t, ok := c.Tenant(id)
	if !ok {
		return true
	}
	// The other cluster may have raised the retention since. KeptFor allows for a copy that is not behind.
	if t.Region.Standby && c.Copied(id).IsBehind(c.cfg.Clock.Now()) {
		return false
	}
	if !t.Expiring && t.KeptFor() == retention {
		ctx, cancel := context.WithTimeout(ctx, retentionTimeout)
		defer cancel()
		if c.Apply(ctx, Change{NoteExpiry: &NoteExpiry{id, t.Generation, t.Settings.RetentionDays}}) != nil {
			return false
		}
		t, ok = c.Tenant(id)
	}
	return ok && t.Expiring && t.KeptFor() == retention
}
