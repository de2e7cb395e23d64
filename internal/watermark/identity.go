package watermark

import (
	"cmp"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

// An Identity is what a request showed of its sender. A host that has died and a host whose sender is stuck both fall
// silent, so a trouble uses it to await only the series that could be that sender's. The zero value could be anyone.
type Identity struct {
	// Address is zero unless a load balancer has named the sender's.
	Address model.SenderTag
	Targets Targets
	// Target is the hash of the request's target, if it had only one.
	Target uint16
}

// Targets says how many targets a request had, as far as it was read.
type Targets uint8

// The numbers of targets.
const (
	UnknownTargets Targets = iota
	OneTarget
	SeveralTargets
)

// names reports whether the request had points of a series' target.
func (id Identity) names(e Evidence) bool { return id.Targets == OneTarget && id.Target == e.Target }

// mayHaveSent reports whether a series could have been in this sender's request. Addresses decide that
// if both are known. Otherwise only a target that has always come alone can be ruled out.
func (id Identity) mayHaveSent(e Evidence) bool {
	switch {
	case id.names(e):
		return true
	case id.Address != 0 && e.Sender.Address() != 0:
		return id.Address == e.Sender.Address()
	}
	return id.Targets != OneTarget || !e.Sender.SelfReported()
}

// pointsTo reports whether the request is known to be of a series' target, or to be from its address and of no other single target.
func (id Identity) pointsTo(e Evidence) bool {
	return id.names(e) || (id.Targets != OneTarget && id.Address != 0 && id.Address == e.Sender.Address())
}

// Common returns the identity that stands for both senders.
func (id Identity) Common(other Identity) Identity {
	common := Identity{Address: id.Address.Common(other.Address)}
	switch {
	case id.Targets == other.Targets && id.Target == other.Target:
		common.Targets = id.Targets
		common.Target = id.Target
	case id.Targets == SeveralTargets || other.Targets == SeveralTargets:
		common.Targets = SeveralTargets
	}
	return common
}

func (id Identity) compare(other Identity) int { return cmp.Compare(id.pack(), other.pack()) }

// pack returns the identity as one number, which is zero for the zero value.
func (id Identity) pack() uint32 {
	return uint32(id.Target)<<16 | uint32(id.Address)<<2 | uint32(id.Targets)
}

func unpackIdentity(packed uint32) Identity {
	return Identity{Target: uint16(packed >> 16), Address: model.SenderTag(uint16(packed) >> 2), Targets: Targets(packed & 3)}
}

func (id Identity) append(b []byte) []byte { return codec.AppendCount(b, int(id.pack())) }

func readIdentity(r *codec.Reader) Identity { return unpackIdentity(uint32(r.Uvarint())) }
