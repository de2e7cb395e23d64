package ingress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const sec = time.Second

// A sender writes for one tenant at a fixed period, except from one time until another.
type sender struct {
	every, silentFrom, silentUntil time.Duration
	// refused says that its last write before the silence is refused.
	refused bool
	// checks says that it is a health check instead.
	checks bool
}

const (
	start = 5 * time.Minute
	never = 100 * time.Hour
)

func several(n int, s sender) (senders []sender) {
	for range n {
		senders = append(senders, s)
	}
	return senders
}

// outages plays two hours and returns the start and end of each outage that is seen, in seconds from start.
func outages(probe *sender, groups ...[]sender) (edges []int) {
	e := newEvidence()
	sends := func(s sender, phase time.Duration) bool {
		return (e.now+phase)%s.every == 0 && (e.now < s.silentFrom || e.now >= s.silentUntil)
	}
	for e.now < 2*time.Hour {
		r := report{Probed: probe != nil && sends(*probe, 0)}
		var tenant uint64
		for _, group := range groups {
			for _, s := range group {
				tenant++
				switch {
				case !sends(s, time.Duration(tenant)*sec):
				case s.checks:
					r.Checkers = append(r.Checkers, tenant)
				case s.refused && e.now+s.every >= s.silentFrom && e.now < s.silentFrom:
					r.Refused = append(r.Refused, tenant)
				default:
					r.Served = append(r.Served, tenant)
				}
			}
		}
		e.add(r)
		if wasDown := len(edges)%2 == 1; wasDown != (e.outage() != "") {
			edges = append(edges, int((e.now-start)/sec))
		}
		e.advance()
	}
	return edges
}

func TestSignsOfAnOutage(t *testing.T) {
	steady := sender{every: 5 * sec}
	away := func(every, d time.Duration) sender {
		return sender{every: every, silentFrom: start, silentUntil: start + d}
	}
	minuteAway, gone := away(5*sec, time.Minute), away(5*sec, never)
	probeMinuteAway, probeGone := away(sec, time.Minute), away(sec, never)
	var oneByOne []sender
	for i := range time.Duration(6) {
		oneByOne = append(oneByOne, sender{every: 5 * sec, silentFrom: start + i*20*sec, silentUntil: never})
	}
	backingOff := minuteAway
	backingOff.refused = true
	checker := func(s sender) []sender {
		s.checks = true
		return []sender{s}
	}
	balancer := checker(away(2*sec, time.Minute))
	goneLater := sender{every: 5 * sec, silentFrom: start + 20*sec, silentUntil: never}

	for name, c := range map[string]struct{ got, want []int }{
		"six tenants":                        {outages(nil, several(6, minuteAway)), []int{5, 62}},
		"a thousand tenants":                 {outages(nil, several(1000, minuteAway)), []int{3, 61}},
		"one tenant writes to a node":        {outages(nil, several(5, minuteAway), several(1, steady)), []int{5, 61}},
		"tenants that never return":          {outages(nil, several(6, gone)), []int{5, 598}},
		"tenants that write once a minute":   {outages(nil, several(6, sender{every: time.Minute})), nil},
		"half of the tenants die":            {outages(nil, several(3, gone), several(3, steady)), nil},
		"all tenants die, one by one":        {outages(nil, oneByOne), nil},
		"the only two tenants die":           {outages(nil, several(2, gone)), nil},
		"checks and the only tenant stop":    {outages(nil, balancer, several(1, minuteAway)), []int{6, 61}},
		"the same, while other checks go on": {outages(nil, balancer, several(1, minuteAway), checker(steady)), []int{6, 61}},
		"checks go on, and the tenant dies":  {outages(nil, checker(steady), several(1, gone)), nil},
		"checks stop, and later the tenant":  {outages(nil, checker(gone), several(1, goneLater)), nil},
		"the tenant dies, and later checks":  {outages(nil, checker(goneLater), several(1, gone)), nil},
		"tenants back off after a refusal":   {outages(nil, several(6, backingOff)), nil},
		"tenants that wrote for a moment":    {outages(nil, several(6, sender{every: sec, silentFrom: 15 * sec, silentUntil: never})), nil},
		"probes fail, with one tenant":       {outages(&probeMinuteAway, several(1, minuteAway)), []int{3, 60}},
		"probes pass, and all tenants die":   {outages(&sender{every: sec}, several(6, gone)), nil},
		"probes never passed":                {outages(&sender{every: sec, silentUntil: never}, several(6, minuteAway)), []int{5, 62}},
		"probes fail, but one tenant writes": {outages(&probeGone, several(1, steady)), []int{3, 599}},
		"probes fail, but all tenants write": {outages(&probeGone, several(6, sender{every: sec})), nil},
		"probes fail, and half are silent":   {outages(&probeMinuteAway, several(3, away(sec, time.Minute)), several(3, sender{every: sec})), []int{3, 60}},
		"probes fail, and nothing is heard":  {outages(&probeGone, several(6, gone)), []int{3, 3599}},
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, c.want, c.got) })
	}
}

func TestAnOutageDoesNotHideTheNext(t *testing.T) {
	e := newEvidence()
	pass := func(d time.Duration, tenants ...uint64) {
		for range d / interval {
			e.add(report{Served: tenants})
			e.advance()
		}
	}
	pass(time.Minute, 1, 2, 3)
	for range 3 {
		pass(5 * sec)
		require.NotEmpty(t, e.outage())
		pass(time.Minute)
		pass(5*sec, 1, 2, 3)
		require.Empty(t, e.outage())
	}
}
