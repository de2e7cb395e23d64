package watermark

import (
	"slices"
	"strings"
)

const siteSeparator = " from "

// SiteName names the source of a site that intakes have found among the senders of a common source.
func SiteName(common, origin string) string { return common + siteSeparator + origin }

// common returns the name of the source in which a site was found. That of any other source is its own.
func (c *source) common() string {
	name, _, _ := strings.Cut(c.name, siteSeparator)
	return name
}

// wasRegrouped reports whether a doubt whose series have all turned up elsewhere was about no silence at all, so that no
// retries need be awaited. An intake may count a site's first request to the common source, which is thus heard once
// after each restart. And one replica of a gateway may hand its senders to the others.
func (s *State) wasRegrouped(d *doubt) bool {
	c := d.source
	if s.version < versionSites || !s.mayHaveMoved(d) || s.now > d.began+Recent+recountEvery {
		return false
	}
	return slices.ContainsFunc(c.team.sources, func(other *source) bool {
		return other.common() == c.common() && other.token == "" && other.first <= d.began && other.last > c.last
	})
}
