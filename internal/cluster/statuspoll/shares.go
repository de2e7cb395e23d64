package statuspoll

import (
	"maps"
	"sync/atomic"
)

// leastShare bounds the number of Shares. A smaller tenant's ordinary writes are too few to pass for a flood.
const leastShare = 0.01

// Shares has the fraction of the cluster's series that each large tenant has.
type Shares map[string]float64

// Shares works them out from a poll of all tenants' usage. It leaves out the partitions that had no leader.
func (groups Groups) Shares() Shares {
	shares, all := Shares{}, 0.0
	for _, g := range groups {
		for id, u := range g.Usage {
			shares[id] += float64(u.Series)
			all += float64(u.Series)
		}
	}
	for id := range shares {
		shares[id] /= max(all, 1)
	}
	maps.DeleteFunc(shares, func(_ string, share float64) bool { return share < leastShare })
	return shares
}

// ToldShares keeps the Shares that a node was last told in a poll. It is safe for concurrent use, and its zero value is ready.
type ToldShares struct{ last atomic.Pointer[Shares] }

// Note keeps a request's Shares, unless it says nothing of them.
func (t *ToldShares) Note(q Request) {
	if q.Shares != nil {
		t.last.Store(&q.Shares)
	}
}

// Or returns a function that gives a tenant's share of the cluster's series, or of one node's if that is larger.
func (t *ToldShares) Or(onNode func(tenant string) float64) func(tenant string) float64 {
	return func(tenant string) float64 {
		if shares := t.last.Load(); shares != nil {
			return max((*shares)[tenant], onNode(tenant))
		}
		return onNode(tenant)
	}
}
