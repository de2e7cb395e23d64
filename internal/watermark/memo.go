package watermark

import (
	"slices"
	"sync"
)

// A large tenant can have a thousand doubts in each partition, and every read of it asks for the outlook. So one that
// was dear is kept until the state next changes, which is about once a second. See journal/harborlight-with-real-traffic.md.

// dearFrom is the number of a tenant's troubles and doubts from which its outlook is kept.
const dearFrom = 8

// keptOutlooks are written under the state's read lock, and cleared under its write lock.
type keptOutlooks struct {
	mu      sync.Mutex
	byTerms map[Terms]Outlook
}

// lockToChange is for every change that can bear on an outlook. The caller unlocks mu.
func (s *State) lockToChange() {
	s.mu.Lock()
	s.kept.byTerms = nil
}

// keptOutlook is computeOutlook, whose lists it may share between callers. It needs the read lock.
func (s *State) keptOutlook(t Terms) Outlook {
	if len(s.troubles[t.Tenant])+len(s.doubtsOf(t.Tenant)) < dearFrom {
		return s.computeOutlook(t)
	}
	s.kept.mu.Lock()
	defer s.kept.mu.Unlock()
	o, isKept := s.kept.byTerms[t]
	if !isKept {
		o = s.computeOutlook(t)
		o.Troubles, o.Refused, o.Waits, o.GivenUp = slices.Clip(o.Troubles), slices.Clip(o.Refused), slices.Clip(o.Waits), slices.Clip(o.GivenUp)
		if s.kept.byTerms == nil {
			s.kept.byTerms = map[Terms]Outlook{}
		}
		s.kept.byTerms[t] = o
	}
	return o
}
