package catalog

import "github.com/harborlight/tidemark/internal/tenant"

// What a team changes itself takes room in every node's copy of the catalog, so it is bounded.
const (
	maxOwnTokens = 100
	// maxTokensMade bounds all that a team ever makes, because the ID of a revoked token is kept.
	maxTokensMade = 50_000
)

// grantOwn adds a token that a team has made itself. Sending it twice is harmless.
func (s *state) grantOwn(token Token) error {
	record, ok := s.Tenants[token.Tenant]
	if !ok {
		return invalid("there is no tenant %s", token.Tenant)
	}
	if _, granted := s.Tokens[token.ID]; granted {
		return nil
	}
	held := 0
	for _, other := range s.Tokens {
		if other.Tenant == token.Tenant {
			held++
		}
	}
	switch {
	case held >= maxOwnTokens:
		return invalid("tenant %s has %d tokens, and may make none beyond %d; revoke some", token.Tenant, held, maxOwnTokens)
	case record.TokensMade >= maxTokensMade:
		return invalid("tenant %s has made %d tokens in all; only an administrator may make more", token.Tenant, maxTokensMade)
	}
	record.TokensMade++
	s.Tenants[token.Tenant] = record
	s.grant(token)
	return nil
}

// ownGrowth is about how much a team's change of its settings adds to the catalog.
func (s *state) ownGrowth(c *Configure) (bytes int) {
	for name, value := range c.Overrides.Merge(nil) {
		bytes += len(value) - len(s.Tenants[c.Tenant].Overrides[name])
	}
	return bytes
}

// configureOwn is configure within the operator's ceilings, as they are when the change is applied.
func (s *state) configureOwn(c Configure) (err error) {
	c.Overrides, err = tenant.OwnChanges(s.Template.Merge(s.Tenants[c.Tenant].Overrides), c.Overrides, c.KeepEqual)
	if err != nil {
		return invalid("%v", err)
	}
	return s.configure(c)
}
