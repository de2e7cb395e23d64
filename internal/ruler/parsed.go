package ruler

import (
	"maps"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rules"
)

// A node in trouble often loses a partition's leadership and gets it back. Parsing the groups again would add to the
// trouble, so it keeps them for a while. The catalog has reserved the memory on every replica.

const keepParsedFor = 10 * time.Minute

type parsedGroup struct {
	*rules.Group
	source *catalog.RuleGroup
}

// keptGroups are the parsed groups of a term that has ended.
type keptGroups struct {
	groups *sync.Map
	until  time.Duration
}

func (s *Scheduler) keepParsed(h *ownerPartition) {
	s.kept[h.ID()] = keptGroups{h.parsed, s.cfg.Clock.Mono() + keepParsedFor}
}

// takeParsed returns the kept groups that the catalog still has.
func (s *Scheduler) takeParsed(p model.Partition) *sync.Map {
	parsed := &sync.Map{}
	if kept, ok := s.kept[p]; ok {
		delete(s.kept, p)
		for _, source := range s.cfg.Catalog.RuleGroupsAt(p) {
			if g, ok := kept.groups.Load(source.Created); ok && g.(parsedGroup).source == source {
				parsed.Store(source.Created, g)
			}
		}
	}
	return parsed
}

func (s *Scheduler) forgetParsed(held map[model.Partition]Replica) {
	now := s.cfg.Clock.Mono()
	maps.DeleteFunc(s.kept, func(p model.Partition, k keptGroups) bool { return held[p] == nil || now > k.until })
}

// firstDue returns what a new job waits for. Its first step parses the group, and a new leader has thousands. So one
// that has nothing to do but its next window leaves that until then, which spreads the parsing over an interval.
func (h *ownerPartition) firstDue(lane uint64, listed revisions) int64 {
	if len(listed) != 1 || listed[0].Superseded() || lane != listed[0].Created {
		return immediately
	}
	lanes := h.Rules().Lanes(lane)
	if len(lanes) != 1 || lanes[0].Revision != listed[0].Revision || lanes[0].Next > h.Clock()+farAhead.Milliseconds() {
		return immediately
	}
	return lanes[0].Next
}

// parse returns a revision of a lane's group.
func (h *ownerPartition) parse(p Processors, lane uint64, source *catalog.RuleGroup) (*rules.Group, error) {
	if g, ok := h.parsed.Load(lane); ok && g.(parsedGroup).source == source {
		return g.(parsedGroup).Group, nil
	}
	return parse(p, source)
}
