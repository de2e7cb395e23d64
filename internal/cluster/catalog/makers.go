package catalog

import (
	"slices"
)

// A token that is revoked may have leaked, and the thief may have made others with it. Or its holder has only left, and what
// they made is in a thousand agents. Only a person can tell, so those tokens are suspended: they get 503, on which senders
// keep their points, until somebody adopts or revokes them.
//
// Invariant: a token works only if every maker above it does, or somebody has adopted it or one of those since.
//
// Tokens have makers from cluster version 11, and only then are the changes in this file made.

// A Voucher has restored or confirmed a token, and counts as a second maker. A restored token's own maker is only what the request says.
type Voucher struct {
	// By is as Token.MadeBy. The Voucher is zero for --admin-token.
	By string `json:"by"`
	At int64  `json:"at"`
}

// VoucherOf takes a Token.MadeBy.
func VoucherOf(by string, at int64) Voucher {
	if by == "" {
		return Voucher{}
	}
	return Voucher{by, at}
}

// asVouched returns the token as if its voucher had made it.
func (t Token) asVouched() Token {
	t.MadeBy, t.CreatedAt = t.Voucher.By, t.Voucher.At
	return t
}

// AdoptTokens gives some tokens another maker, which ends their suspension.
type AdoptTokens struct {
	IDs []string `json:"ids"`
	// MadeBy is as in Token.
	MadeBy string `json:"made_by,omitempty"`
}

func (s *state) adoptTokens(c AdoptTokens) error {
	// Two tokens that had adopted each other would be below no other maker.
	for left, seen := []string{c.MadeBy}, map[string]bool{"": true}; len(left) > 0; left = left[1:] {
		if above := left[0]; !seen[above] && slices.Contains(c.IDs, above) {
			return invalid("a token cannot adopt itself or a maker above it, such as %s", above)
		} else if !seen[above] {
			seen[above], left = true, append(left, s.Tokens[above].MadeBy, s.Tokens[above].Voucher.By)
		}
	}
	for _, id := range c.IDs {
		if token, isLive := s.Tokens[id]; isLive {
			token.MadeBy, token.Voucher, token.Suspended = c.MadeBy, Voucher{}, false
			s.Tokens[id] = token
		}
	}
	s.suspendDescendants(func(Token) bool { return false }) // The adopter may have been suspended meanwhile.
	return nil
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
	lacksMaker := func(t Token) bool { return t.MadeBy != "" && (isOrphan(t) || s.Tokens[t.MadeBy].Suspended) }
	for changed := true; changed; {
		changed = false
		for id, token := range s.Tokens {
			if !token.Suspended && (lacksMaker(token) || lacksMaker(token.asVouched())) {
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
