package catalog

import (
	"maps"
	"slices"
	"strings"
)

// A token that is revoked may have leaked, and the thief may have made others with it. Or its holder has only left, and what
// they made is in a thousand agents. Only a person can tell, so those tokens are suspended: they get 503, on which senders
// keep their points, until somebody adopts or revokes them.
//
// Invariant: a token works only if every maker above it does, or somebody has adopted it or one of those since.
//
// Tokens have makers from cluster version 11, and only then are the changes in this file made.

// personPrefix begins the MadeBy of a token that a person has made after signing in.
const personPrefix = "person "

// PersonAsMaker returns the MadeBy for a sign-in.
func PersonAsMaker(subject, email string) string { return personPrefix + subject + " " + email }

// IsMadeByPerson reports whether the token's maker had this subject or email address.
func (t Token) IsMadeByPerson(name string) bool {
	both, isPerson := strings.CutPrefix(t.MadeBy, personPrefix)
	return isPerson && (strings.HasPrefix(both, name+" ") || strings.HasSuffix(strings.ToLower(both), " "+strings.ToLower(name)))
}

// AdoptTokens gives some tokens another maker, which ends their suspension.
type AdoptTokens struct {
	IDs []string `json:"ids"`
	// MadeBy is as in Token.
	MadeBy string `json:"made_by,omitempty"`
}

func (s *state) adoptTokens(c AdoptTokens) error {
	// Two tokens that had adopted each other would be below no other maker.
	for above, steps := c.MadeBy, 0; above != "" && steps <= len(s.Tokens); above, steps = s.Tokens[above].MadeBy, steps+1 {
		if slices.Contains(c.IDs, above) {
			return invalid("a token cannot adopt itself or a maker above it, such as %s", above)
		}
	}
	for _, id := range c.IDs {
		if token, isLive := s.Tokens[id]; isLive {
			token.MadeBy, token.Suspended = c.MadeBy, false
			s.Tokens[id] = token
		}
	}
	s.suspendDescendants(func(Token) bool { return false }) // The adopter may have been suspended meanwhile.
	return nil
}

// RevokePerson ends the sign-ins that a person has made until some time, and suspends the tokens that they have made.
type RevokePerson struct {
	// Name is the subject or the email address.
	Name string `json:"name"`
	At   int64  `json:"at"`
}

func (s *state) revokePerson(c RevokePerson) {
	people := map[string]int64{}
	maps.Copy(people, s.RevokedPeople)
	name := strings.ToLower(c.Name)
	people[name], s.RevokedPeople = max(people[name], c.At), people
	s.suspendDescendants(func(t Token) bool { return t.IsMadeByPerson(c.Name) })
}

// revokeWithDescendants is revoke for a token whose tenant goes on.
func (s *Snapshot) revokeWithDescendants(id string) {
	if _, isLive := s.Tokens[id]; isLive {
		s.revoke(id)
		s.suspendDescendants(func(t Token) bool { return t.MadeBy == id })
	}
}

// suspendDescendants suspends the tokens that are orphans, and all that a suspended token has made.
func (s *Snapshot) suspendDescendants(isOrphan func(Token) bool) {
	for changed := true; changed; {
		changed = false
		for id, token := range s.Tokens {
			if !token.Suspended && token.MadeBy != "" && (isOrphan(token) || s.Tokens[token.MadeBy].Suspended) {
				token.Suspended, changed = true, true
				s.Tokens[id] = token
			}
		}
	}
}

// grant adds a token. Its maker may have been suspended while the request was on its way.
func (s *state) grant(token Token) {
	token.Suspended = token.Suspended || s.Tokens[token.MadeBy].Suspended || s.Tokens[token.ID].Suspended
	s.Tokens[token.ID] = token
}

// PersonRevokedAt returns when the sign-ins of a person with any of some names were last revoked, or 0.
func (c *Catalog) PersonRevokedAt(names ...string) int64 {
	return read(c, func(s *state) (at int64) {
		for _, name := range names {
			at = max(at, s.RevokedPeople[strings.ToLower(name)])
		}
		return at
	})
}
