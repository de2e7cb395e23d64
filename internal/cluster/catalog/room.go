package catalog

import (
	"slices"

	"github.com/harborlight/tidemark/internal/rpc"
)

// Every node saves the whole catalog. It has all of it in memory as it starts, and gets it in one call when it joins
// or is far behind. So all tenants together have a bounded room in it, and each may hold as much as it leaves free.
const (
	// maxRoom keeps the catalog within one answer.
	maxRoom = rpc.MaxAnswer / 2
	// The room is one of so many parts of the smallest member's memory.
	memoryParts = 16
	// A tenant that has no more than the allowance, as for its settings and a small pager or a few rules, may also
	// use a reserve beyond the room. That is one of so many parts of the room.
	allowance, reserveParts = 4 << 10, 8
	// recordBytes is the JSON of a tenant, a group or a pager, without the parts that vary in length.
	recordBytes = 384
)

// room is what a node that proposes a change writes into it as attempt.Room.
func (s *state) room() int {
	room := int64(maxRoom)
	for _, m := range s.members {
		if m.Memory > 0 {
			room = min(room, m.Memory/memoryParts)
		}
	}
	return int(room)
}

// These sizes are at least those of the JSON, which escapes a byte of a name into six at most.
// They decide what applying an entry does, so they must not change.

func nameBytes(name string) int { return 6 * len(name) }

func (g *RuleGroup) jsonBytes() int {
	return recordBytes + len(g.Tenant) + nameBytes(g.Namespace) + nameBytes(g.Name) + (g.YAML.storedSize()+g.Flow.storedSize())*4/3
}

func (p *Pager) jsonBytes() int {
	if p == nil {
		return 0
	}
	return recordBytes + 2*len(p.Tenant) + len(p.Config)*4/3
}

func (s *state) tenantBytes(id string) int {
	bytes := recordBytes + s.Pagers[id].jsonBytes() + supersededBytes(s.Superseded[id])
	bytes += rejectionBytes(s.Tenants[id].Rejections) + s.Tenants[id].Learned.Bytes()
	bytes += s.Tenants[id].Samplings.Bytes() + s.Tenants[id].TagKeys.Bytes() + s.Tenants[id].Region.Handover.Bytes()
	bytes += s.Tenants[id].Region.Retired.Bytes() + s.Tenants[id].Region.Edits.Bytes()
	bytes += s.Tenants[id].ShortRecords.Bytes()
	for _, former := range s.Tenants[id].FormerRules {
		bytes += len(former.Match)
	}
	for name, value := range s.Tenants[id].Overrides {
		bytes += len(name) + len(value)
	}
	for _, g := range s.RuleGroups[id] {
		bytes += g.jsonBytes()
	}
	return bytes
}

// measure notes how much of the room a tenant holds now.
func (s *state) measure(id string) {
	held := 0
	if _, exists := s.Tenants[id]; exists {
		held = s.tenantBytes(id)
	}
	s.roomUsed += held - s.roomHeld[id]
	s.roomHeld[id] = held
	if held == 0 {
		delete(s.roomHeld, id)
	}
}

// effect returns the tenant whose size a change may alter. If the tenant can make that change itself, it also
// returns by how much that would grow, at most.
func (s *state) effect(c Change) (tenant string, growth int) {
	switch {
	case c.PutGroup != nil:
		groups := s.RuleGroups[c.PutGroup.Tenant]
		growth = c.PutGroup.jsonBytes()
		if i, exists := slices.BinarySearchFunc(groups, c.PutGroup, compareGroups); exists {
			growth -= groups[i].jsonBytes()
		}
		return c.PutGroup.Tenant, growth
	case c.PutPager != nil:
		return c.PutPager.Tenant, c.PutPager.jsonBytes() - s.Pagers[c.PutPager.Tenant].jsonBytes()
	case c.RejectSeries != nil && !c.RejectSeries.Undo:
		return c.RejectSeries.Tenant, nameBytes(c.RejectSeries.Metric)
	case c.RejectSeries != nil:
		return c.RejectSeries.Tenant, 0
	case c.AllowFor != nil:
		return c.AllowFor.Tenant, 0
	case c.AdoptNotes != nil:
		return c.AdoptNotes.Tenant, 0
	case c.NoteShortRecords != nil:
		return c.NoteShortRecords.Tenant, 0
	case c.NoteSamplings != nil:
		return c.NoteSamplings.Tenant, 0
	case c.NoteTagKeys != nil:
		return c.NoteTagKeys.Tenant, 0 // They are bounded, and points wait for them.
	case c.LearnLabels != nil:
		return c.LearnLabels.Tenant, 0
	case c.NoteRejection != nil:
		return c.NoteRejection.Tenant, 0
	case c.Configure != nil && c.Configure.ByTenant:
		return c.Configure.Tenant, s.ownGrowth(c.Configure)
	case c.Configure != nil:
		return c.Configure.Tenant, 0
	case c.DeleteGroups != nil:
		return c.DeleteGroups.Tenant, 0
	case c.InsertLostEdit != nil:
		return c.InsertLostEdit.Tenant, 0
	case c.FinishRevisions != nil:
		return c.FinishRevisions.Tenant, 0
	case c.DeletePager != "":
		return c.DeletePager, 0
	}
	return c.DeleteTenant, 0
}

// checkRoom refuses to let a tenant grow beyond its share of the room. Its superseded revisions do not count, since they will be finished or given up.
func (s *state) checkRoom(id string, growth, room int) error {
	net := growth - supersededBytes(s.Superseded[id])
	if growth > 0 && s.overShare(id, net, room) {
		return invalid("the text of tenant %s's rules and pager would take %d bytes of the cluster's catalog, which is over its share of the %d "+
			"that all tenants have there. Delete or shorten groups, or ask an administrator", id, s.roomHeld[id]+net, room)
	}
	return nil
}

// overShare reports whether a tenant would be beyond its share of the room if it grew by so much. A room of 0 is unbounded.
func (s *state) overShare(id string, growth, room int) bool {
	held := s.roomHeld[id] + growth
	free := room - s.roomUsed - growth
	return room != 0 && held > free && (held > allowance || -free > room/reserveParts)
}
