package pagerapi

import (
	"maps"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
)

// ComparePath takes a configuration as it would be posted, and changes nothing.
const ComparePath = root + "/config/compare"

// A Comparison has both configurations without their secrets. Stored is empty if the tenant has no pager.
type Comparison struct {
	// Differs is also true if only a secret does.
	Differs bool   `json:"differs"`
	Stored  string `json:"stored"`
	Posted  string `json:"posted"`
}

func (a api) compareConfig(r *request) error {
	posted, err := a.accept(r)
	if err != nil {
		return err
	}
	var shown [2]string
	var whole [2]amconfig.Document
	for i, source := range []*catalog.Pager{a.Catalog.Pager(r.tenant), &posted} {
		if source == nil {
			continue
		}
		if whole[i], err = amconfig.Decode(source.Config); err != nil {
			return err
		}
		masked, err := a.masked(r, source)
		if err != nil {
			return err
		}
		text, err := masked.YAML()
		if err != nil {
			return err
		}
		shown[i] = string(text)
	}
	differs := whole[0].Config != whole[1].Config || !maps.Equal(whole[0].Templates, whole[1].Templates)
	return r.answer(Comparison{differs, shown[0], shown[1]})
}
