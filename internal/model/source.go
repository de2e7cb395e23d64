package model

import (
	"net/netip"
	"strings"

	"github.com/zeebo/xxh3"
)

// sourceBits are those of a number that name a source. The highest is a flag.
const sourceBits = 1<<31 - 1

// AnySource is no source's number, and stands for all of them.
const AnySource = sourceBits

// SeveralSources is no source's number either, and stands for those that add to one delta.
const SeveralSources = sourceBits + 1

// SourceMayDrop is the flag of a request by OTLP. An SDK drops the points that it cannot send within seconds.
const SourceMayDrop = 1 << 31

// siteBits are those in which the number of a site differs from that of its common source.
const siteBits = 1<<16 - 1

const siteSeparator = " from "

// SiteName names a site that has been found among the senders of a common source. Its origin is an address or labels.
func SiteName(common, origin string) string { return common + siteSeparator + origin }

// CommonSource returns the name of the source in which a site was found. That of any other source is its own.
func CommonSource(name string) string {
	common, origin, found := strings.Cut(name, siteSeparator)
	if found && !strings.Contains(origin, "=") {
		if _, err := netip.ParseAddr(origin); err != nil {
			return name
		}
	}
	return common
}

// SourceID returns what a series remembers of the source with a name. Its bits are neither all clear nor all set.
func SourceID(name string) uint32 {
	id := uint32(xxh3.HashString(name))
	if common := CommonSource(name); common != name {
		id = SourceID(common)&^siteBits | id&siteBits
	}
	return min(max(id&sourceBits, 1), sourceBits-1)
}

// WithSites returns what selects the series of a common source and of all its sites, given the number of any of them.
func WithSites(source uint32) uint32 { return source | SeveralSources | siteBits }

// SelectsSource reports whether a number, which may come from WithSites, selects a series' source.
func SelectsSource(selector, source uint32) bool {
	return selector == WithSites(source) || SameSource(selector, source)
}

// SameSource reports whether two numbers stand for one source, whatever their flags.
func SameSource(a, b uint32) bool { return (a^b)&sourceBits == 0 }

// UsagePrefix begins the names of the series in which Tidemark tells a tenant its usage. They have no source, and like an
// SDK's they lack the points that were due in an outage.
const UsagePrefix = "tidemark_tenant_"
