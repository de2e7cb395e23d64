package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"

	"github.com/harborlight/tidemark/internal/tenant"
)

// ErrBeingDeleted says that a tenant cannot be created yet.
var ErrBeingDeleted = errors.New("a tenant of that name is being deleted; try again when that has ended")

// A DeletedTenant is all that is kept of one: its layout, which a later tenant of the name inherits.
//
// A node may go on using an old copy of the catalog for any length of time, as one that was paused does. If a name's
// layout could change, such a node would acknowledge the later tenant's points into partitions where no query looks.
type DeletedTenant struct {
	Spans     []tenant.Span `json:"spans"`
	ShardSize int           `json:"shard_size"`
	// Version is that of the change which deleted it.
	Version uint64 `json:"version"`
	// Pending says that some of its partitions may not have deleted it yet. Until they have, the name cannot be used.
	Pending bool `json:"pending,omitempty"`
	// AlertmanagerURLs are kept while it is pending, so that its alerts can be resolved.
	AlertmanagerURLs []string `json:"alertmanager_urls,omitempty"`
	// WasCopy, from cluster version 12, says that it was a standby. Its alerts are another cluster's, and are not resolved.
	WasCopy bool `json:"was_copy,omitempty"`
	// Tokens, from cluster version 12, are the IDs of those that the deletion has revoked. It may have been made to have the tenant
	// copied from another cluster instead, as after a restore, and then they count again if they do there.
	Tokens []string `json:"tokens,omitempty"`
}

// FinishDeletion says that all of a tenant's partitions have committed its deletion.
type FinishDeletion struct {
	Tenant  string `json:"tenant"`
	Version uint64 `json:"version"`
}

func (s *state) deleteTenant(id string) {
	record, exists := s.Tenants[id]
	isV12 := !s.Versions.Current.WritesV11()
	wasCopy, tokens := isV12 && record.Region.Standby, []string(nil)
	// Every copy must list the revoked tokens in the same order.
	for _, token := range slices.Sorted(maps.Keys(s.Tokens)) {
		switch {
		case s.Tokens[token].Tenant != id:
		case wasCopy:
			delete(s.Tokens, token) // Nobody has revoked it.
		case isV12:
			tokens = append(tokens, token)
			fallthrough
		default:
			s.revoke(token)
		}
	}
	if !exists {
		return
	}
	s.deleteGroups(DeleteGroups{Tenant: id})
	s.setSuperseded(id, nil)
	urls := s.tenants[id].Settings.AlertmanagerURLs
	s.deletePager(id)
	delete(s.Tenants, id)
	delete(s.tenants, id)
	delete(s.Baselines, id)
	if s.Deleted == nil {
		s.Deleted = map[string]DeletedTenant{}
	}
	s.lastDeletion = s.Version
	s.Deleted[id] = DeletedTenant{
		Spans: record.Spans, ShardSize: record.ShardSize, Version: s.Version, Pending: true, AlertmanagerURLs: urls, WasCopy: wasCopy, Tokens: tokens,
	}
	if isV12 {
		s.awaitYieldOfDeleted(id, record)
	}
}

func (s *state) finishDeletion(c FinishDeletion) {
	if d, ok := s.Deleted[c.Tenant]; ok && d.Version == c.Version {
		d.Pending = false
		d.AlertmanagerURLs = nil
		s.Deleted[c.Tenant] = d
	}
}

// WithDeletions returns the catalog after some deletions that it had forgotten. Each that is finished may have been followed
// by a later tenant, whose points must be found, so its name gets a tenant. That has the default settings, except for the
// longest retention, since nobody knows what it had.
func (s Snapshot) WithDeletions(forgotten map[string]DeletedTenant) (Snapshot, error) {
	next, err := newState(s)
	if err != nil {
		return s, err
	}
	for _, id := range slices.Sorted(maps.Keys(forgotten)) {
		d := forgotten[id]
		next.Version = max(next.Version, d.Version)
		if next.generation(id) < d.Version {
			next.deleteTenant(id)
			d.AlertmanagerURLs, d.WasCopy = next.Deleted[id].AlertmanagerURLs, next.Deleted[id].WasCopy
		}
		if next.Deleted == nil {
			next.Deleted = map[string]DeletedTenant{}
		}
		next.Deleted[id] = d
		if !d.Pending {
			delete(next.Deleted, id)
			next.Tenants[id] = TenantRecord{Overrides: KeepAllPoints(), Spans: d.Spans, ShardSize: d.ShardSize, Generation: d.Version}
		}
	}
	return next.Snapshot, nil
}

// KeepAllPoints returns the overrides of a tenant whose settings a recovery has lost.
func KeepAllPoints() tenant.Overrides {
	return tenant.Overrides{"retention_days": []byte(strconv.Itoa(tenant.MaxRetentionDays))}
}

// PendingDeletions returns the deleted tenants that some partition may still have, by name.
func (c *Catalog) PendingDeletions() map[string]DeletedTenant {
	return read(c, func(s *state) map[string]DeletedTenant {
		pending := map[string]DeletedTenant{}
		for id, d := range s.Deleted {
			if d.Pending {
				pending[id] = d
			}
		}
		return pending
	})
}

// DeletedAt returns the Version of each deleted tenant whose name is not in use again.
func (c *Catalog) DeletedAt() map[string]uint64 {
	return read(c, func(s *state) map[string]uint64 {
		versions := map[string]uint64{}
		for id, d := range s.Deleted {
			versions[id] = d.Version
		}
		return versions
	})
}

// Generations returns the Generation of each tenant for which that is not 0.
func (c *Catalog) Generations() map[string]uint64 {
	return read(c, func(s *state) map[string]uint64 {
		generations := map[string]uint64{}
		for id, record := range s.Tenants {
			if record.Generation != 0 {
				generations[id] = record.Generation
			}
		}
		return generations
	})
}

// AlertmanagerURLs returns a tenant's own Alertmanagers, also while it is being deleted.
func (c *Catalog) AlertmanagerURLs(id string) []string {
	return read(c, func(s *state) []string {
		if t, ok := s.tenants[id]; ok {
			return t.Settings.AlertmanagerURLs
		}
		return s.Deleted[id].AlertmanagerURLs
	})
}

// AwaitDeletion returns nil once this copy has no pending deletion of a name.
func (c *Catalog) AwaitDeletion(ctx context.Context, id string) error {
	for {
		changed := c.Changed()
		if !read(c, func(s *state) bool { return s.Deleted[id].Pending }) {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// PendingDeletion returns the version at which a tenant was deleted, or 0 unless that deletion has yet to be finished.
func (c *Catalog) PendingDeletion(id string) uint64 {
	return read(c, func(s *state) uint64 {
		if d := s.Deleted[id]; d.Pending {
			return d.Version
		}
		return 0
	})
}

// LastDeletion changes whenever a tenant is deleted.
func (c *Catalog) LastDeletion() uint64 {
	return read(c, func(s *state) uint64 { return s.lastDeletion })
}
