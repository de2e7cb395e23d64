package catalog

import "slices"

// keptLoneWrites bounds Snapshot.LoneWrites. A disk whose note has been pushed out is kept for the operator, which loses nothing.
const keptLoneWrites = 256

func (s *state) noteLoneWrites(note int64) {
	kept := s.LoneWrites[max(0, len(s.LoneWrites)+1-keptLoneWrites):]
	s.LoneWrites = append(slices.Clip(kept), note)
}

// NotedLoneWrites reports whether Snapshot.LoneWrites has a note.
func (c *Catalog) NotedLoneWrites(note int64) bool {
	return read(c, func(s *state) bool { return slices.Contains(s.LoneWrites, note) })
}
