// Package release names this build of Tidemark, and says which other builds it can share a cluster with.
//
// Each format on disk and between nodes has a version of its own, which tells a reader what it is looking at. The
// cluster version tells a writer which of those it may use. A cluster has one, in its catalog, and it rises only on
// the operator's word. So a new release behaves as the one before it did until then, and can be exchanged for it.
//
// Invariants:
//   - A build reads all that is written at any cluster version in its Supported range, whatever the cluster's is now.
//   - A build writes two versions: the last release's until the cluster is finalized, and then its own.
//   - So it never shares a cluster below the last release's version with an older build. Such a cluster is upgraded by
//     a full stop, and finalizes by itself.
//
// CONTRIBUTING.md has the steps for changing a format.
package release

import (
	"fmt"
	"runtime/debug"
	"time"
)

// number is that of the first heading in CHANGELOG.md.
const number = "0.6.0-dev"

// Name returns the release's number, followed by the commit that it was built from if that is known.
func Name() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%s+%.7s", number, setting.Value)
			}
		}
	}
	return number
}

// NotBefore returns a date that had passed before any release was made. It is not the commit's own, since the clock that
// dated that may have been wrong too.
func NotBefore() time.Time { return time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC) }

// A Version is a cluster version: a set of formats that all nodes of a cluster can read.
type Version int

// These versions are no longer written. The files named v8_*.go to v10_*.go read and apply what they have stored.
const (
	V8  Version = 8
	V9  Version = 9
	V10 Version = 10
)

// The cluster versions whose formats this build writes.
const (
	// V11 is the version of the last release, from which an upgrade rolls.
	V11 Version = 11
	// V12 has every format that is new in this release.
	V12 Version = 12
)

// WritesV11 reports whether a node must still write the last release's formats, and behave as that release does
// wherever replicas must agree. It is the one switch in front of the code in the files named v11_*.go.
func (v Version) WritesV11() bool { return v < V12 }

// A Range is the cluster versions at which a build can run, both ends included.
type Range struct {
	Oldest Version `json:"oldest"`
	Newest Version `json:"newest"`
}

// Supported returns this build's Range. It begins at the first version, since all that was ever stored stays readable.
func Supported() Range { return Range{Oldest: 1, Newest: V12} }
