package watermark

import "slices"

// An outageSearch finds the outages that hold each tenant, and the losses before them.
//
// The plain way is to walk all losses for each tenant. But that runs in Apply, and intakes that flap add losses without
// end: the walks delay the heartbeats, which records more losses. So the losses since the newest outage are skipped
// wherever they cannot change the result.
type outageSearch struct {
	state *State
	// losses end with the newest outage that may hold some tenant. There are none if no outage does.
	losses []*loss
}

// A holder is a loss that holds a tenant.
type holder struct {
	loss          *loss
	awaitsRoamers bool
}

func (s *State) newOutageSearch(longestHorizon int64) outageSearch {
	// Once its senders have had time to retry, only a total loss extends an outage: see extender.extendsUntil.
	asOf := s.Clock()
	for i, l := range slices.Backward(s.losses) {
		if l.kind == unreachable && asOf < l.last+reachBack+longestHorizon {
			return outageSearch{state: s, losses: s.losses[:i+1]}
		}
		if l.total && s.Clock() < l.at+longestChain {
			asOf = min(asOf, l.clock)
		}
	}
	return outageSearch{state: s}
}

// holders returns the losses that hold a tenant, newest first. It may leave out those that are newer than every outage.
func (search outageSearch) holders(t Terms) []holder {
	if len(search.losses) == 0 {
		return nil
	}
	s, newest := search.state, search.losses[len(search.losses)-1]
	holdsByItself := newest.lasting && newest.at > s.releases[t.Tenant] && newest.holds(t, s.Clock())
	worthTwoWalks := 2*len(search.losses) < len(s.losses)
	if holdsByItself && !newest.isShortOutage(s.Clock()) && worthTwoWalks {
		// Such an outage stops time for the earlier losses sooner than any later loss does. So the later ones
		// matter only through their run, and not at all if the strictest run gives the same result as none.
		least := search.walk(search.losses, t, noSuccessors().run)
		if slices.Equal(least, search.walk(search.losses, t, run{began: newest.clock})) {
			return least
		}
	}
	return search.walk(s.losses, t, noSuccessors().run)
}

func (search outageSearch) walk(losses []*loss, t Terms, others run) (holders []holder) {
	search.state.lossesVisited += len(losses)
	for l, later := range search.state.holdingAmong(losses, t, others) {
		holders = append(holders, holder{l, later.awaitsRoamers})
	}
	return holders
}
