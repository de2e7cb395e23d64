package catalog

import (
	"maps"
	"strings"
)

// RevokePerson is cluster version 11's form of Change.RevokePeople. It compares a subject with tokens' makers by its case,
// and by its first words.
type RevokePerson struct {
	// Name is the subject or the email address.
	Name string `json:"name"`
	At   int64  `json:"at"`
}

func (s *state) revokePerson(c RevokePerson) {
	people := RevokedPeople{}
	maps.Copy(people, s.RevokedPeople)
	name := strings.ToLower(c.Name)
	people[name], s.RevokedPeople = max(people[name], c.At), people
	s.suspendDescendants(func(t Token) bool {
		both, isPerson := strings.CutPrefix(t.MadeBy, personPrefix)
		return isPerson && (strings.HasPrefix(both, c.Name+" ") || strings.HasSuffix(strings.ToLower(both), " "+name))
	})
}
