package catalog

import "slices"

// keptLoneWrites bounds Snapshot.LoneWrites. Nothing reads those notes any more, but old logs add them.
const keptLoneWrites = 256

func (s *state) noteLoneWrites(note int64) {
	kept := s.LoneWrites[max(0, len(s.LoneWrites)+1-keptLoneWrites):]
	s.LoneWrites = append(slices.Clip(kept), note)
}
