package rulestate

import (
	"bytes"

	"github.com/harborlight/tidemark/internal/partition/rulestate/rulestatepb"
)

// Stamp gives all of a tenant's pages one copy of its external labels, and no limit counts a copy for each page.
// So a snapshot must not multiply them, on disk or once it is restored.

// omitRepeatedStamps leaves the labels only in the first of each run of pages that have the same.
func omitRepeatedStamps(pages []*rulestatepb.Page) {
	var last []byte
	for _, p := range pages {
		if len(last) > 0 && bytes.Equal(p.External, last) {
			p.External, p.SameExternal = nil, true
		} else {
			last = p.External
		}
	}
}

// shareStamps gives each such run one copy, whether its labels were omitted or repeated.
func shareStamps(pages []*rulestatepb.Page) {
	var last []byte
	for _, p := range pages {
		if p.SameExternal || bytes.Equal(p.External, last) {
			p.External = last
		}
		last = p.External
	}
}
