package model

import "github.com/zeebo/xxh3"

// sourceBits are those of a number that name a source. The highest is a flag.
const sourceBits = 1<<31 - 1

// AnySource is no source's number, and stands for all of them.
const AnySource = sourceBits

// SeveralSources is no source's number either, and stands for those that add to one delta.
const SeveralSources = sourceBits + 1

// SourceMayDrop is the flag of a request by OTLP. An SDK drops the points that it cannot send within seconds.
const SourceMayDrop = 1 << 31

// SourceID returns what a series remembers of the source with a name. Its bits are neither all clear nor all set.
func SourceID(name string) uint32 {
	return min(max(uint32(xxh3.HashString(name))&sourceBits, 1), sourceBits-1)
}

// SameSource reports whether two numbers stand for one source, whatever their flags.
func SameSource(a, b uint32) bool { return (a^b)&sourceBits == 0 }

// UsagePrefix begins the names of the series in which Tidemark tells a tenant its usage. They have no source, and like an
// SDK's they lack the points that were due in an outage.
const UsagePrefix = "tidemark_tenant_"
