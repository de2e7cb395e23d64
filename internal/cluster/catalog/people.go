package catalog

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/tenant"
)

// People sign in at a provider, so the catalog has no record of a sign-in that it could remove. It keeps the time before
// which a name's sign-ins are void. A name is a subject or an email address, in lower case.
//
// Invariant: one comparison, namesOf, decides both whose sign-ins end and whose tokens are suspended.
//
// The changes in this file are made from cluster version 12.

// personPrefix begins the MadeBy of a token that a person has made after signing in.
const personPrefix = "person "

// remembered is how long after the end of a sign-in its person stays known. It spares a change for each sign-in.
const remembered = 7 * 24 * time.Hour

// PersonAsMaker returns the MadeBy for a sign-in.
func PersonAsMaker(subject, email string) string { return personPrefix + subject + " " + email }

func namesOf(subject, email string) []string {
	return slices.DeleteFunc([]string{strings.ToLower(subject), strings.ToLower(email)}, func(name string) bool { return name == "" })
}

// makersNames is empty unless a person has made the token.
func (t Token) makersNames() []string {
	both, isPerson := strings.CutPrefix(t.MadeBy, personPrefix)
	if split := strings.LastIndexByte(both, ' '); isPerson && split >= 0 { // A subject may have spaces.
		return namesOf(both[:split], both[split+1:])
	}
	return nil
}

// RevokedPeople has the time of each name's latest revocation. It is immutable.
type RevokedPeople map[string]int64

// Ends reports whether a sign-in has been revoked.
func (r RevokedPeople) Ends(who tenant.SignIn) bool {
	return slices.ContainsFunc(namesOf(who.Subject, who.Email), func(name string) bool { return r[name] != 0 && who.IssuedAt <= r[name] })
}

// revokePeople takes a new revocation, or those of a backup or a survivor. One that it has already changes nothing, since
// the tokens that it suspended may have been adopted.
func (s *Snapshot) revokePeople(people RevokedPeople) {
	news := maps.Clone(people)
	maps.DeleteFunc(news, func(name string, at int64) bool { return at <= s.RevokedPeople[name] })
	all := RevokedPeople{}
	maps.Copy(all, s.RevokedPeople)
	maps.Copy(all, news)
	s.RevokedPeople = all
	s.suspendDescendants(func(t Token) bool {
		return slices.ContainsFunc(t.makersNames(), func(name string) bool { return news[name] != 0 && t.CreatedAt <= news[name] })
	})
}

// IsSignInRevoked reports whether a sign-in has been revoked.
func (c *Catalog) IsSignInRevoked(who tenant.SignIn) bool {
	return read(c, func(s *state) bool { return s.RevokedPeople.Ends(who) })
}

// A Person has lately signed in. The catalog knows of people so that a revocation can tell whether it has met anybody.
type Person struct {
	Subject string `json:"subject"`
	Email   string `json:"email,omitempty"`
	// Until is when the person may be forgotten.
	Until int64 `json:"until"`
}

// NotePerson remembers a person, and forgets those whose time has passed by At.
type NotePerson struct {
	Person
	At int64 `json:"at"`
}

func (s *state) notePerson(c NotePerson) {
	people := map[string]Person{}
	maps.Copy(people, s.People)
	maps.DeleteFunc(people, func(_ string, p Person) bool { return p.Until < c.At })
	people[PersonAsMaker(c.Subject, c.Email)] = c.Person
	s.People = people
}

// NoteOfSignIn returns the change that has a person remembered for as long as a sign-in lasts, or nil if none is needed.
func (c *Catalog) NoteOfSignIn(who tenant.SignIn, expires, now time.Time) *NotePerson {
	return read(c, func(s *state) *NotePerson {
		if s.Versions.Current.WritesV11() || s.People[PersonAsMaker(who.Subject, who.Email)].Until >= expires.UnixMilli() {
			return nil
		}
		return &NotePerson{Person{who.Subject, who.Email, expires.Add(remembered).UnixMilli()}, now.UnixMilli()}
	})
}

// NamesOfPerson returns the name, and the subjects of those who have signed in or made a token under it. So a person is
// revoked by an address that only some of their sign-ins have. It reports whether there is anybody.
func (c *Catalog) NamesOfPerson(name string) (names []string, isKnown bool) {
	name = strings.ToLower(name)
	subjects := read(c, func(s *state) (subjects []string) {
		consider := func(names []string) {
			if slices.Contains(names, name) {
				subjects = append(subjects, names[0])
			}
		}
		for _, p := range s.People {
			consider(namesOf(p.Subject, p.Email))
		}
		for _, t := range s.Tokens {
			consider(t.makersNames())
		}
		return subjects
	})
	return append(subjects, name), len(subjects) > 0
}
