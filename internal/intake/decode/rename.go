package decode

import (
	"bytes"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// Rename returns the labels that some rules would have given a series which was stored under the default ones, and the
// name of a label that shows it. That is empty if they would be the same.
//
// The labels do not say which format a series came in. A half of a pair came by remote write, which adds no label. For
// the others it is up to the caller to rule out that the sender gave the label itself.
func Rename(stored model.Labels, rules Rules) (_ model.Labels, telltale string) {
	var isAdded func(name []byte) bool
	switch {
	case stored.Get(model.HalfLabel) != nil:
		return stored, ""
	case stored.Get(rules.ReplicaLabel) != nil:
		return nameHalf(slices.Clone(stored), rules.ReplicaLabel), rules.ReplicaLabel
	case !rules.ScopeLabels && stored.Get(string(scopeName)) != nil:
		telltale, isAdded = string(scopeName), func(name []byte) bool { return bytes.HasPrefix(name, scopePrefix) }
	case !rules.BucketLabel && stored.Get(string(bucketLabel)) != nil:
		telltale, isAdded = string(bucketLabel), func(name []byte) bool { return bytes.Equal(name, bucketLabel) }
	default:
		return stored, ""
	}
	var renamed model.Labels
	for name, value := range stored.All() {
		if !isAdded(name) {
			renamed = model.AppendLabel(renamed, name, value)
		}
	}
	return renamed, telltale
}
