package model

import "github.com/zeebo/xxh3"

// A SenderTag is what a series remembers of who sends it, so that a sender which is stuck holds only its own alerts.
// It has a hash of the sender's address and one flag. The zero value says nothing, and fits any sender.
type SenderTag uint16

// SenderTagBits is how many bits a SenderTag uses.
const SenderTagBits = 12

const (
	selfReported SenderTag = 1
	addressShift           = 1
	addressCount           = 1<<(SenderTagBits-addressShift) - 1
)

// BackfillTag marks the points of a backfill. Those come through no intake, like the output of rules, which has no address.
const BackfillTag SenderTag = 1 << addressShift

// HistoryTag takes the place of BackfillTag from cluster version 11. The old series that such points create are not active.
const HistoryTag SenderTag = 2 << addressShift

// IsBackfill tells a backfill from the output of rules. It means nothing for points that came through an intake.
func (t SenderTag) IsBackfill() bool { return t.Address() != 0 }

// TagAddress returns the tag of the sender at an address, which is empty if it is not known.
func TagAddress(address string) SenderTag {
	if address == "" {
		return 0
	}
	return SenderTag(1+xxh3.HashString(address)%addressCount) << addressShift
}

// For returns the tag of a request with the given series, whose IDs and labels must be set.
//
// The series are self-reported if they all belong to one target, and were not scraped. A scraper
// spreads its targets over the interval, so that each may always come alone though it carries several.
func (t SenderTag) For(request []Series) SenderTag {
	if len(request) == 0 {
		return t
	}
	first := &request[0]
	for i := range request {
		if request[i].ID.TargetHash() != first.ID.TargetHash() {
			return t
		}
	}
	has := func(label string) bool { return len(first.Labels.Get(label)) > 0 }
	if instance := has("instance"); (instance && has("job")) || !(instance || has("host") || has("pod")) {
		return t
	}
	return t | selfReported
}

// Address returns the tag without its flag. It is zero if the address is not known.
func (t SenderTag) Address() SenderTag { return t &^ selfReported }

// SelfReported reports whether the sender seems to be the target itself, and so to carry no other.
func (t SenderTag) SelfReported() bool { return t&selfReported != 0 }

// Common returns what two tags agree on.
func (t SenderTag) Common(other SenderTag) SenderTag {
	if t.Address() != other.Address() {
		return t & other & selfReported
	}
	return t & other
}
