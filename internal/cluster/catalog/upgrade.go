package catalog

import (
	"fmt"
	"slices"

	"github.com/harborlight/tidemark/internal/release"
)

// Versions holds the cluster version (see package release), and the one that it is rising to.
//
// The simple design has one number, which is raised once every member runs a release that supports it. But a node may
// go back to the older release just then, or before it has heard of the change, and would meet data that it cannot read.
// So the version rises in two steps:
//
//  1. A Finalize sets Target. Nothing is written differently yet.
//  2. Each member saves that on its disk, after which no older release starts there, and then sets its Confirmed.
//     When all have, Current becomes Target.
//
// Neither number ever falls.
type Versions struct {
	Current release.Version `json:"current"`
	Target  release.Version `json:"target"`
}

// initialVersions returns the newest version that all of a new cluster's members support.
func initialVersions(members []Member) Versions {
	var version release.Version
	for i, m := range members {
		if i == 0 || m.Supports.Newest < version {
			version = m.Supports.Newest
		}
	}
	return Versions{Current: version, Target: version}
}

// Admit returns an error unless a release with the given range can run in a cluster at these versions.
func (v Versions) Admit(r release.Range) error {
	switch {
	case v.Target > r.Newest:
		return fmt.Errorf("the cluster's upgrade to version %d has been finalized, and this release supports none after %d", v.Target, r.Newest)
	case v.Current < r.Oldest:
		return fmt.Errorf("the cluster is at version %d, and this release supports none before %d: "+
			"each upgrade must be finalized before the next", v.Current, r.Oldest)
	}
	return nil
}

// NeedsFullStop reports whether the cluster is below the oldest version that this release writes. This release then
// cannot share it with an older one.
func (v Versions) NeedsFullStop() bool { return v.Current < release.V11 }

// AdmitBeside is Admit for a node that is about to join the cluster through a member with the other range.
func (v Versions) AdmitBeside(r, other release.Range) error {
	if err := v.Admit(r); err != nil {
		return err
	}
	if v.NeedsFullStop() && other.Newest < r.Newest {
		return fmt.Errorf("the cluster is at version %d, from which an upgrade must stop all nodes", v.Current)
	}
	return nil
}

// AllSupport reports whether every member last ran a release that supports a version.
func (c *Catalog) AllSupport(version release.Version) bool {
	return !slices.ContainsFunc(c.Members(), func(m Member) bool { return m.Supports.Newest < version })
}

// Versions returns the cluster's versions. A writer asks only whether Current.WritesV11.
func (c *Catalog) Versions() Versions { return read(c, func(s *state) Versions { return s.Versions }) }

func (s *state) finalize(target release.Version) error {
	for _, m := range s.members {
		if m.Supports.Newest < target {
			return invalid("%s runs a release that supports no cluster version after %d; upgrade that node, or remove it",
				m.URL, m.Supports.Newest)
		}
	}
	s.Versions.Target = max(s.Versions.Target, target)
	return nil
}

// advanceVersion completes an upgrade if no member has yet to confirm it.
func (s *state) advanceVersion() {
	for _, m := range s.members {
		if m.Confirmed < s.Versions.Target {
			return
		}
	}
	if s.Versions.Current < s.Versions.Target {
		s.keepSeriesNames()
	}
	s.Versions.Current = s.Versions.Target
}
