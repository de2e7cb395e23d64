package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/shard/shardpb"
	tenants "github.com/harborlight/tidemark/internal/tenant"
)

// MaxDeletionSize bounds the selectors of one Deletion, in the steps of package regex. Every replica keeps them compiled until the points are purged.
const MaxDeletionSize = 50_000

// ErrDeletionTooLarge says that a Deletion's selectors are over MaxDeletionSize.
var ErrDeletionTooLarge = errors.New("the selectors are too large for one deletion; split them up, or use simpler regular expressions")

// A Deletion names the points to delete: those of a tenant, in a span of time, of the series that match any selector.
type Deletion struct {
	// ID tells a request that is repeated from a new one, which would also delete what was written in between.
	ID         uint64
	Tenant     string
	Selectors  [][]*labels.Matcher
	MinT, MaxT int64 // inclusive
	// ReplicaLabel is the tenant's ha_replica_label as the deletion was made. It is nil before cluster version 10.
	ReplicaLabel *string
	// Serials, in order, are those of the matching series that replicas may have in memory. See Shard.Prepare.
	Serials []uint64
	// AfterRestores says that the caller is done with the restores of an open recovery. It is not encoded.
	AfterRestores bool
	// Rule is the retention rule that asks for the deletion, or nil. It is not encoded either.
	Rule *tenants.BoundRule
}

// storedSelectors returns selectors of the stored labels of the series that the deletion means.
func (d *Deletion) storedSelectors() (bound [][]*labels.Matcher) {
	if d.ReplicaLabel == nil {
		return slices.Clone(d.Selectors)
	}
	for _, selector := range d.Selectors {
		bound = append(bound, bindSelector(selector, *d.ReplicaLabel)...)
	}
	return bound
}

// Matcher returns a function that reports whether the deletion means the series with some stored labels.
func (d *Deletion) Matcher() func(context.Context, model.Labels) (bool, error) {
	stone := newTombstone(*d, 0, 0)
	return stone.matches
}

// PicksHalves reports whether the deletion could take one half of a pair and spare another, under some replica label.
func (d *Deletion) PicksHalves(replicaLabel string) bool {
	ofReplica, _ := splitByLabel(slices.Concat(d.Selectors...), replicaLabel)
	return len(ofReplica) > 0
}

// ExemplarSelectors returns selectors of the series whose exemplars go with the points. The halves of a pair share their
// exemplars, so a selector that picks halves takes none of those.
func (d *Deletion) ExemplarSelectors() [][]*labels.Matcher {
	return slices.DeleteFunc(d.storedSelectors(), func(bound []*labels.Matcher) bool {
		return slices.ContainsFunc(bound, func(m *labels.Matcher) bool { return m.Name == model.HalfLabel })
	})
}

// size estimates the cost of keeping the deletion's selectors.
func (d *Deletion) size() int {
	const perDeletion, perMatcher, bytesPerStep = 20, 2, 16
	size := perDeletion
	for _, m := range slices.Concat(d.Selectors...) {
		size += perMatcher + (len(m.Name)+len(m.Value))/bytesPerStep
		if m.Type >= labels.MatchRegexp && size <= MaxDeletionSize {
			size += regex.MatcherSize(m.Value, MaxDeletionSize)
		}
	}
	return size
}

// Check returns ErrDeletionTooLarge or nil.
func (d *Deletion) Check() error {
	if d.size() > MaxDeletionSize {
		return ErrDeletionTooLarge
	}
	return nil
}

// Encode returns the deletion as a shardpb.Deletion.
func (d *Deletion) Encode() []byte {
	data, _ := proto.Marshal(d.toProto()) // It has no strings, which alone can fail.
	return data
}

func (d *Deletion) toProto() *shardpb.Deletion {
	message := &shardpb.Deletion{Id: d.ID, Tenant: []byte(d.Tenant), MinTime: d.MinT, MaxTime: d.MaxT}
	if d.ReplicaLabel != nil {
		message.ReplicaLabel = []byte(*d.ReplicaLabel)
	}
	for _, matchers := range d.Selectors {
		selector := &shardpb.Selector{}
		for _, m := range matchers {
			selector.Matchers = append(selector.Matchers, &shardpb.Matcher{Type: uint32(m.Type), Name: []byte(m.Name), Value: []byte(m.Value)})
		}
		message.Selectors = append(message.Selectors, selector)
	}
	var last uint64
	for _, serial := range d.Serials {
		message.SerialSteps = append(message.SerialSteps, serial-last)
		last = serial
	}
	return message
}

// DecodeDeletion is the inverse of Encode.
func DecodeDeletion(data []byte) (*Deletion, error) {
	var message shardpb.Deletion
	if err := codec.UnmarshalStrict(data, &message); err != nil {
		return nil, fmt.Errorf("reading a deletion: %w", err)
	}
	return deletionFromProto(&message)
}

func deletionFromProto(message *shardpb.Deletion) (*Deletion, error) {
	d := &Deletion{ID: message.GetId(), Tenant: string(message.GetTenant()), MinT: message.GetMinTime(), MaxT: message.GetMaxTime()}
	if label := message.GetReplicaLabel(); label != nil {
		d.ReplicaLabel = new(string(label))
	}
	for _, selector := range message.GetSelectors() {
		var matchers []*labels.Matcher
		for _, m := range selector.Matchers {
			if m.Type > uint32(labels.MatchNotRegexp) {
				return nil, fmt.Errorf("%w: a deletion has a matcher of type %d", codec.ErrMalformed, m.Type)
			}
			matcher, err := labels.NewMatcher(labels.MatchType(m.Type), string(m.Name), string(m.Value))
			if err != nil {
				return nil, fmt.Errorf("%w: a deletion's matcher: %v", codec.ErrMalformed, err)
			}
			matchers = append(matchers, matcher)
		}
		d.Selectors = append(d.Selectors, matchers)
	}
	var serial uint64
	for _, step := range message.GetSerialSteps() {
		serial += step
		d.Serials = append(d.Serials, serial)
	}
	return d, nil
}
