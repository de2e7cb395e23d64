package shard

import "slices"

// A scrubber verifies a shard's files in turn, a few pages at each snapshot, so
// that damage is found while the other replicas can still repair it.
type scrubber struct {
	position int
	name     string
	key      []byte
}

const scrubBytes = 2 << 20

func (s *scrubber) step(fs *files) error {
	list := slices.Concat(fs[:]...)
	budget := int64(scrubBytes)
	for range list {
		s.position %= len(list)
		f := list[s.position]
		if f.Name() != s.name {
			s.name, s.key = f.Name(), nil
		}
		next, read, err := f.Verify(s.key, budget)
		s.key = next
		if next == nil {
			s.position++
		}
		budget -= read
		if budget <= 0 || err != nil {
			return err
		}
	}
	return nil
}
