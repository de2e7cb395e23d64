package catalog

import (
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/tenant"
)

// A catalog that comes from a backup, or that a recovery has revived, may lack the latest revocations. Refusing all its
// tokens would cost the senders' points, and taking them all would let a revoked one read and delete. So such a token is
// unconfirmed: it may write, and its other scopes wait until an operator confirms it.
//
// Invariants:
//   - An ID that has been in Revoked is never in Tokens again, but for the case of DeletedTenant.Tokens.
//   - A token that the catalog has not issued itself is unconfirmed until ConfirmTokens names it.
//
// All changes in this file are made from cluster version 11. See journal/restored-tokens.md.

// AdoptSenders lets in the senders of the tenants that a restore has configured.
type AdoptSenders struct {
	// Await has the tenants whose rules are to wait for their senders, from At. MissingFrom is as in tenant.Awaiting.
	Await       []string `json:"await,omitempty"`
	MissingFrom int64    `json:"missing_from,omitempty"`
	At          int64    `json:"at,omitempty"`
	// Mark, from cluster version 12, has the tenants whose answers about the time since MissingFrom are marked or, with NoGap, are not.
	// It follows their Await, if they have one.
	Mark  []string `json:"mark,omitempty"`
	NoGap bool     `json:"no_gap,omitempty"`
	// Loading, from cluster version 12, has tenants that have yet to get the backup's points. Loaded has some that have got them.
	Loading []string `json:"loading,omitempty"`
	Loaded  []string `json:"loaded,omitempty"`
	// MarkOthers, from cluster version 12, does the same for the names that the backup lacks. See Snapshot.Unrestored.
	MarkOthers bool `json:"mark_others,omitempty"`
	// Sources, from cluster version 12, has what the backup's partitions show of some tenants. It follows their Mark.
	Sources map[string]tenant.SourceState `json:"sources,omitempty"`
	// Revoked has IDs of tokens, which need not be known here.
	Revoked []string `json:"revoked,omitempty"`
	Tokens  []Token  `json:"tokens,omitempty"`
	// People is sent from cluster version 12.
	People RevokedPeople `json:"people,omitempty"`
	// Open ends Snapshot.AwaitsSettings.
	Open bool `json:"open,omitempty"`
}

// NeedsV12 reports whether the change cannot be made before cluster version 12.
func (c AdoptSenders) NeedsV12() bool {
	return len(c.People)+len(c.Mark)+len(c.Loading)+len(c.Loaded)+len(c.Sources) > 0 || c.MarkOthers
}

// Unrestored says that a whole cluster was restored At some time, and may have made tenants after its backup Began. Until the default
// settings accept that loss, the answers for a name without a tenant are marked, and a new tenant has At as its tenant.Region.LostAt.
type Unrestored struct {
	Began int64 `json:"began"`
	At    int64 `json:"at"`
}

func (s *state) awaitAndMark(c AdoptSenders) {
	s.noteAwaiting(c.Await, func(a *tenant.Awaiting) {
		if a.Since == 0 {
			a.MissingFrom, a.Since = min(c.MissingFrom, c.At), c.At
		}
	})
	s.noteAwaiting(c.Mark, func(a *tenant.Awaiting) {
		// A newer backup fills the gap of an older one, and has its own. The same backup again changes nothing.
		if from := min(c.MissingFrom, c.At); a.Since == 0 || (from > a.MissingFrom && (!a.Promoted || from > a.Since)) {
			isAwaited := a.Since != 0 && a.Back == 0 && a.Released == 0
			if *a = (tenant.Awaiting{MissingFrom: from, Since: c.At}); !isAwaited {
				a.Released = c.At
			}
		}
		a.Marked = !c.NoGap
	})
	s.noteAwaiting(c.Loading, func(a *tenant.Awaiting) { a.Loading, s.retentionsVersion = c.At, s.Version })
	s.noteAwaiting(c.Loaded, func(a *tenant.Awaiting) {
		if a.MissingFrom <= c.MissingFrom || a.Promoted { // An older backup lacks points of the newer one.
			a.Loading = 0
		}
	})
	for _, id := range c.Mark {
		if at := s.Tenants[id].Region.LostAt; at != 0 && at == s.Unrestored.At {
			s.editRegion(id, func(r *tenant.Region) { r.LostAt = 0 }) // This backup has it, and its own gap.
		}
	}
	for id, source := range c.Sources {
		s.noteAwaiting([]string{id}, func(a *tenant.Awaiting) {
			if a.Since != 0 && !a.Promoted && a.MissingFrom <= c.MissingFrom {
				a.Source = a.Source.With(source)
			}
		})
	}
	if c.MarkOthers && c.MissingFrom >= s.Unrestored.Began {
		if c.NoGap {
			s.Unrestored = Unrestored{}
		} else if c.MissingFrom > s.Unrestored.Began {
			s.Unrestored = Unrestored{Began: c.MissingFrom, At: c.At}
		}
	}
}

func (s *state) adoptSenders(c AdoptSenders) {
	s.awaitAndMark(c)
	revoked := map[string]bool{}
	for _, id := range s.Revoked {
		revoked[id] = true
	}
	s.Revoked = slices.Clip(s.Revoked)
	for _, id := range c.Revoked {
		if delete(s.Tokens, id); !revoked[id] {
			revoked[id], s.Revoked = true, append(s.Revoked, id)
		}
	}
	for _, token := range c.Tokens {
		_, isLive := s.Tokens[token.ID]
		// A tenant that has been deleted since the restore configured it must not leave a token to the next of its name.
		if _, isOrphan := s.Deleted[token.Tenant]; !isLive && !isOrphan && !revoked[token.ID] {
			token.Unconfirmed = true
			s.Tokens[token.ID] = token
		}
	}
	s.suspendDescendants(func(t Token) bool { return revoked[t.MadeBy] })
	if len(c.People) > 0 {
		s.revokePeople(c.People)
	}
	s.AwaitsSettings = s.AwaitsSettings && !c.Open
}

// EndAwaiting says that the first senders of some restored tenants are back or, with Release, are awaited no longer.
type EndAwaiting struct {
	Tenants []string `json:"tenants"`
	At      int64    `json:"at"`
	Release bool     `json:"release,omitempty"`
	// AllBack, from cluster version 12, sets that of some other tenants.
	AllBack map[string]int64 `json:"all_back,omitempty"`
}

func (s *state) endAwaiting(c EndAwaiting) {
	for id, at := range c.AllBack {
		s.noteAwaiting([]string{id}, func(a *tenant.Awaiting) {
			if a.LacksSites() {
				a.AllBack = at
			}
		})
	}
	s.noteAwaiting(c.Tenants, func(a *tenant.Awaiting) {
		switch {
		case a.Since == 0:
		case c.Release && a.Released == 0:
			a.Released = c.At
		case !c.Release && a.Back == 0:
			a.Back = c.At
		}
	})
}

func (s *state) noteAwaiting(ids []string, edit func(*tenant.Awaiting)) {
	for _, id := range ids {
		if record, exists := s.Tenants[id]; exists {
			edit(&record.Awaiting)
			t := *s.tenants[id] // setTenant would decode the settings of thousands.
			t.Awaiting = record.Awaiting
			s.Tenants[id], s.tenants[id] = record, &t
		}
	}
}

// confirmTokens has whoever has looked at a restored token vouch for it, in place of the one that brought it. One that can only
// write gains nothing by that, so it gets no voucher that it had not.
func (s *state) confirmTokens(ids []string, by Voucher) {
	for _, id := range ids {
		if token, isLive := s.Tokens[id]; isLive {
			if token.Unconfirmed && (token.Voucher != (Voucher{}) || !slices.Equal(token.Scopes, []string{"write"})) {
				token.Voucher = by
			}
			token.Unconfirmed = false
			s.Tokens[id] = token
		}
	}
}

// doubtTokens is for a catalog that may have lost changes.
func (s *Snapshot) doubtTokens() {
	for id, token := range s.Tokens {
		token.Unconfirmed = true
		s.Tokens[id] = token
	}
}

// MayLackSendersTokens reports whether the cluster has issued or confirmed no token for senders. It is then new, or has been
// restored or recovered, and a token that it does not know may be one that it has yet to get.
func (c *Catalog) MayLackSendersTokens() bool {
	return read(c, func(s *state) bool {
		if known := c.tokenSurvey.Load(); known != nil && known.of == s && known.version == s.Version {
			return known.mayLack
		}
		survey := &tokenSurvey{of: s, version: s.Version, mayLack: true}
		for token := range maps.Values(s.Tokens) {
			if !token.Unconfirmed && slices.Contains(token.Scopes, "write") {
				survey.mayLack = false
				break
			}
		}
		c.tokenSurvey.Store(survey)
		return survey.mayLack
	})
}

// A tokenSurvey is what MayLackSendersTokens last found. Any stranger can bring that question, and 30,000 tokens take over a millisecond.
type tokenSurvey struct {
	of      *state
	version uint64
	mayLack bool
}

// AwaitsSettings reports whether the cluster was founded for a restore, which has yet to load the tenants' settings.
func (c *Catalog) AwaitsSettings() bool {
	return read(c, func(s *state) bool { return s.AwaitsSettings })
}
