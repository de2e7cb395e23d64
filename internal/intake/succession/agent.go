package succession

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/model"
)

// AddedTags returns those of a series' tags that its Agent may have added. An Agent's own series always have its version.
func AddedTags(l model.Labels) []Tag {
	hasHostsVersion := strings.Contains(string(l.Get("version")), ",")
	return slices.DeleteFunc(TagsOf(l), func(tag Tag) bool {
		return tag.Key == model.HostLabel || strings.HasPrefix(tag.Key, "__") || (tag.Key == "version" && !hasHostsVersion)
	})
}

// PeriodsOfAgent tells a host's tags by the stored series that its Agent sends about itself, since that is renamed with the others.
// The periods have only the tags that change. There are none unless the Agent has gained one of some tags, or if two
// Agents use the host's name.
func PeriodsOfAgent(own []model.Series, gained []Tag) (periods []Period) {
	type flush struct {
		at   int64
		tags []Tag
	}
	var flushes []flush
	for _, s := range own {
		tags := AddedTags(s.Labels)
		for _, p := range s.Points {
			if !value.IsStaleNaN(p.V) {
				flushes = append(flushes, flush{p.T, tags})
			}
		}
	}
	slices.SortStableFunc(flushes, func(a, b flush) int { return cmp.Compare(a.at, b.at) })
	hasGained := false
	for i, f := range flushes {
		if i > 0 {
			before := flushes[i-1]
			if slices.Equal(f.tags, before.tags) {
				continue
			}
			takeTurns := i >= 3 && slices.Equal(f.tags, flushes[i-2].tags) && slices.Equal(before.tags, flushes[i-3].tags)
			if f.at == before.at || takeTurns {
				return nil
			}
			isGained := func(tag Tag) bool { return slices.Contains(f.tags, tag) && !slices.Contains(before.tags, tag) }
			periods[len(periods)-1].Until, hasGained = f.at, hasGained || slices.ContainsFunc(gained, isGained)
		}
		periods = append(periods, Period{Tags: f.tags, Until: math.MaxInt64})
	}
	if !hasGained {
		return nil
	}
	return withoutConstant(periods)
}

func withoutConstant(periods []Period) []Period {
	isConstant := func(tag Tag) bool {
		return !slices.ContainsFunc(periods, func(p Period) bool { return !slices.Contains(p.Tags, tag) })
	}
	changing := slices.Clone(periods)
	for i := range changing {
		changing[i].Tags = slices.DeleteFunc(slices.Clone(changing[i].Tags), isConstant)
	}
	return changing
}
