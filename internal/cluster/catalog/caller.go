package catalog

import (
	"github.com/harborlight/tidemark/internal/tenant"
)

// Generation returns that of a name's tenant or, if there is none, of the next that will have the name.
func (c *Catalog) Generation(id string) uint64 {
	return read(c, func(s *state) uint64 { return s.generation(id) })
}

func (s *state) generation(id string) uint64 {
	if t := s.tenants[id]; t != nil { // A write is about to need it, and has no other use for the record.
		return max(t.Generation, s.Deleted[id].Version)
	}
	return max(s.Tenants[id].Generation, s.Deleted[id].Version)
}

// Admit implements tenant.Judge.
func (c *Catalog) Admit(caller *tenant.Caller) error {
	return read(c, func(s *state) error { return s.admit(caller) })
}

func (s *state) admit(caller *tenant.Caller) error {
	if caller == nil {
		return nil
	}
	switch token := s.Tokens[caller.Token]; {
	case caller.Token != "" && token.ID == "", caller.SignIn != nil && s.RevokedPeople.Ends(*caller.SignIn):
		return tenant.ErrRevoked
	case caller.Strict && (token.Suspended || token.Unconfirmed):
		return tenant.ErrSuspended
	case caller.Tenant != "" && s.generation(caller.Tenant) != caller.Generation:
		return tenant.ErrDeleted
	}
	return nil
}
