package watermark

import (
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// This file relates sites to the common source in which intakes have found them.
//
// Invariant: a site is followed in addition to its common source. That is heard whenever one of its sites is, and its
// silence awaits their series too. So a sender that is wrongly taken for a site changes nothing for the others.

// HasLeft is the Heard.Target by which an intake reports no request, but that a site's hosts now come from elsewhere.
const HasLeft = OnlyShares + 1

// HasSites reports whether the log has reached the version from which sources may be sites.
func (s *State) HasSites() bool { return s.Version() >= versionSites }

func (c *source) common() string { return c.name[:c.commonLength] }

func (c *source) isSite() bool { return int(c.commonLength) < len(c.name) }

// standsForSites reports whether a source has sites, and may await the series that roam. One of several nodes to which
// a tenant writes may not, since those series may go from node to node.
func (c *source) standsForSites() bool {
	const wholeCommonAndSite = 3
	all := c.team.sources
	if len(all) < wholeCommonAndSite || c.isSite() {
		return false
	}
	i, _ := c.team.findSource(model.SiteName(c.name, ""), "")
	if i == len(all) || all[i].common() != c.name {
		return false
	}
	return !c.isNode() || !slices.ContainsFunc(all, func(other *source) bool { return other != c && other.isNode() })
}

func (c *source) isNode() bool { return c.home != 0 && c.home == AddressOf(c.name) }

// noteCommonHeard counts a site's request to its common source too.
func (s *State) noteCommonHeard(site *source, h Heard) {
	if site.isSite() && s.version >= versionSites {
		if common := s.sourceOf(site.team, site.common(), ""); common != nil {
			s.noteHeard(common, h)
		}
	}
}

// noteLeft believes a site's silence, until it is heard again. If it was awaited, its senders may still have a backlog.
func (s *State) noteLeft(site *source, at int64) {
	if site.isSite() && at > site.last {
		s.applyMoved([]uint64{site.serial})
		site.verdict = judgedForGood
	}
}

// wasRegrouped reports whether a doubt whose series have all turned up elsewhere was about no silence at all, so that no
// retries need be awaited. One replica of a gateway may hand its senders to the others.
func (s *State) wasRegrouped(d *doubt) bool {
	c := d.source
	if s.version < versionSites || !s.mayHaveMoved(d) || s.now > d.began+Recent+recountEvery {
		return false
	}
	return slices.ContainsFunc(c.team.sources, func(other *source) bool {
		return other.common() == c.common() && other.token == "" && other.first <= d.began && other.last > c.last
	})
}
