package catalog

import (
	"bytes"
	"context"
)

// smallPagerBytes is the size up to which a pager's configuration is accepted however much the others take.
const smallPagerBytes = 2 << 10

// A Pager is the configuration of a tenant's own pager: its routes and receivers.
type Pager struct {
	Tenant string `json:"tenant"`
	// Config is compressed, and is read only by package pager/amconfig. It holds secrets.
	Config []byte `json:"config"`
	// ParsedBytes is the memory that Config takes on a node that has parsed it, with one group for each of its routes.
	ParsedBytes int `json:"parsed_bytes"`
	// Created and Revision are the catalog versions that first gave the tenant a configuration, and that last changed it.
	Created  uint64 `json:"created"`
	Revision uint64 `json:"revision"`
	// UpdatedAt is the time of that change, in Unix milliseconds.
	UpdatedAt int64 `json:"updated_at"`
}

// size is what the configuration counts for. Every node keeps it compressed. Only one has it parsed, and only while the tenant
// has alerts, so that counts for less, and for nothing if it is usual.
func (p *Pager) size() int {
	const usualParsedBytes, parsedPerByte = 256 << 10, 4
	return len(p.Config) + max(0, p.ParsedBytes-usualParsedBytes)/parsedPerByte
}

// Pager returns the configuration of a tenant's pager, or nil if it has none.
func (c *Catalog) Pager(tenant string) *Pager {
	return read(c, func(s *state) *Pager { return s.Pagers[tenant] })
}

// PutPager creates or replaces a configuration, given its Tenant, Config, ParsedBytes and UpdatedAt.
func (c *Catalog) PutPager(ctx context.Context, p Pager, ifMatch *string) error {
	if _, err := c.EnsureTenant(ctx, p.Tenant); err != nil {
		return err
	}
	return c.Apply(ctx, Change{PutPager: &p, IfMatch: ifMatch})
}

func (s *state) putPager(p Pager) error {
	if s.tenants[p.Tenant] == nil {
		return invalid("there is no tenant %s", p.Tenant)
	}
	p.Created = s.Version
	p.Revision = s.Version
	growth := p.size()
	if old := s.Pagers[p.Tenant]; old != nil {
		if bytes.Equal(old.Config, p.Config) {
			return nil
		}
		p.Created = old.Created
		growth -= old.size()
	}
	for _, m := range s.members {
		if growth > 0 && p.size() > smallPagerBytes && m.Memory > 0 && s.pagerBytes+growth > int(m.Memory/32) {
			return invalid("the cluster has no room for more large pager configurations; shorten this one, or ask an administrator for more --memory")
		}
	}
	if s.Pagers == nil {
		s.Pagers = map[string]*Pager{}
	}
	s.Pagers[p.Tenant] = &p
	s.pagerBytes += growth
	return nil
}

func (s *state) deletePager(tenant string) {
	if old := s.Pagers[tenant]; old != nil {
		s.pagerBytes -= old.size()
		delete(s.Pagers, tenant)
	}
}
