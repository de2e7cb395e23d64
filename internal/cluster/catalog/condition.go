package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// ErrConflict refuses a change whose IfMatch names a version that is no longer stored.
var ErrConflict = errors.New("someone else has changed this since it was read; read it again, and repeat the edit")

var errPerhapsMade = errors.New("this has changed since it was read, perhaps by this very request; read it again")

// ETag names the group's revision. It is empty if there is no group.
func (g *RuleGroup) ETag() string {
	if g == nil {
		return ""
	}
	return etagOf(g.Revision, g.UpdatedAt)
}

// ETag names the configuration's revision. It is empty if there is none.
func (p *Pager) ETag() string {
	if p == nil {
		return ""
	}
	return etagOf(p.Revision, p.UpdatedAt)
}

// etagOf leaves out the text, whose hash would let a reader test guesses of its secrets. It has the time, because a
// catalog that is restored uses the same revisions again.
func etagOf(revision uint64, at int64) string {
	return fmt.Sprintf("%016x", xxh3.HashString(fmt.Sprint(revision, at)))
}

// meetsCondition reports whether a change's IfMatch lets it be made. One that would change nothing always may be, so that it can be repeated.
func (s *state) meetsCondition(c Change) bool {
	var etag string
	var done bool
	switch {
	case c.IfMatch == nil:
		return true
	case c.PutGroup != nil:
		old := s.group(c.PutGroup)
		etag, done = old.ETag(), old != nil && old.YAML.Equal(c.PutGroup.YAML)
	case c.DeleteGroups != nil:
		old := s.group(&RuleGroup{Tenant: c.DeleteGroups.Tenant, Namespace: c.DeleteGroups.Namespace, Name: c.DeleteGroups.Name})
		etag, done = old.ETag(), old == nil
	case c.PutPager != nil:
		old := s.Pagers[c.PutPager.Tenant]
		etag, done = old.ETag(), old != nil && bytes.Equal(old.Config, c.PutPager.Config)
	case c.DeletePager != "":
		old := s.Pagers[c.DeletePager]
		etag, done = old.ETag(), old == nil
	}
	if etag == "" {
		return done || *c.IfMatch == ""
	}
	return done || *c.IfMatch == "*" || strings.Contains(*c.IfMatch, etag)
}

// group returns the stored group that has the tenant, the namespace and the name of another, or nil.
func (s *state) group(like *RuleGroup) *RuleGroup {
	groups := s.RuleGroups[like.Tenant]
	if i, exists := slices.BinarySearchFunc(groups, like, compareGroups); exists {
		return groups[i]
	}
	return nil
}
