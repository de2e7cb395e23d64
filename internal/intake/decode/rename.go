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
	switch {
	case stored.Get(model.HalfLabel) != nil:
		return stored, ""
	case stored.Get(rules.ReplicaLabel) != nil:
		return nameHalf(slices.Clone(stored), rules.ReplicaLabel), rules.ReplicaLabel
	}
	if rules.Translation.OldLabels {
		stored, telltale = withoutHiddenAttributes(stored)
	}
	switch {
	case !rules.ScopeLabels && stored.Get(string(scopeName)) != nil:
		return withoutLabels(stored, func(name []byte) bool { return bytes.HasPrefix(name, scopePrefix) }), string(scopeName)
	case !rules.BucketLabel && stored.Get(string(bucketLabel)) != nil:
		return withoutLabels(stored, func(name []byte) bool { return bytes.Equal(name, bucketLabel) }), string(bucketLabel)
	}
	return stored, telltale
}

// withoutHiddenAttributes takes off the labels that keepApart adds under the default names, and returns one of them.
func withoutHiddenAttributes(stored model.Labels) (renamed model.Labels, telltale string) {
	if !bytes.Contains(stored, []byte(resourcePrefix)) {
		return stored, ""
	}
	renamed = withoutLabels(stored, func(name []byte) bool {
		hider, isAdded := bytes.CutPrefix(name, []byte(resourcePrefix))
		if isAdded = isAdded && stored.Get(string(hider)) != nil; isAdded {
			telltale = string(name)
		}
		return isAdded
	})
	return renamed, telltale
}

func withoutLabels(stored model.Labels, isAdded func(name []byte) bool) model.Labels {
	var renamed model.Labels
	for name, value := range stored.All() {
		if !isAdded(name) {
			renamed = model.AppendLabel(renamed, name, value)
		}
	}
	return renamed
}
