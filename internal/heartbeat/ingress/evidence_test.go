package ingress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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
func outages(probe *sender, groups ...[]sender) []int {
	return outagesSeenBy(newEvidence(Memory{}), probe, groups...)
}

func outagesSeenBy(e *evidence, probe *sender, groups ...[]sender) (edges []int) {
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
		if probe != nil && e.now%probe.every == 0 {
			e.own.note(e.now, r.Probed, !r.Probed)
		}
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
		"tenants that never return":          {outages(nil, several(6, gone)), []int{5}},
		"tenants that write once a minute":   {outages(nil, several(6, sender{every: time.Minute})), nil},
		"half of the tenants die":            {outages(nil, several(3, gone), several(3, steady)), nil},
		"all tenants die, one by one":        {outages(nil, oneByOne), nil},
		"the only two tenants die":           {outages(nil, several(2, gone)), nil},
		"checks and the only tenant stop":    {outages(nil, balancer, several(1, minuteAway)), []int{6, 61}},
		"the same, while other checks go on": {outages(nil, balancer, several(1, minuteAway), checker(steady)), []int{6, 61}},
		"checks and one of two tenants stop": {outages(nil, balancer, several(1, minuteAway), several(1, steady)), nil},
		"checks and three of six stop":       {outages(nil, balancer, several(3, minuteAway), several(3, steady)), []int{6, 61}},
		"checks go on, and the tenant dies":  {outages(nil, checker(steady), several(1, gone)), nil},
		"checks stop, and later the tenant":  {outages(nil, checker(gone), several(1, goneLater)), nil},
		"the tenant dies, and later checks":  {outages(nil, checker(goneLater), several(1, gone)), nil},
		"tenants back off after a refusal":   {outages(nil, several(6, backingOff)), nil},
		"tenants that wrote for a moment":    {outages(nil, several(6, sender{every: sec, silentFrom: 15 * sec, silentUntil: never})), nil},
		"probes fail, with one tenant":       {outages(&probeMinuteAway, several(1, minuteAway)), []int{3, 60}},
		"probes pass, and all tenants die":   {outages(&sender{every: sec}, several(6, gone)), []int{5}},
		"probes never passed":                {outages(&sender{every: sec, silentUntil: never}, several(6, minuteAway)), []int{5, 62}},
		"probes fail, but one tenant writes": {outages(&probeGone, several(1, steady)), []int{3, 599}},
		"probes fail, but all tenants write": {outages(&probeGone, several(6, sender{every: sec})), nil},
		"probes fail, and half are silent":   {outages(&probeMinuteAway, several(3, away(sec, time.Minute)), several(3, sender{every: sec})), []int{3, 60}},
		"probes fail, and nothing is heard":  {outages(&probeGone, several(6, gone)), []int{3}},
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, c.want, c.got) })
	}
}

func TestAnOutageDoesNotHideTheNext(t *testing.T) {
	e := newEvidence(Memory{})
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

// The load balancer is down for 13 minutes, and every probe fails. One tenant of four writes straight to a node.
func TestOneDirectWriterDoesNotEndAnOutage(t *testing.T) {
	const outage = 13 * time.Minute
	probe := sender{every: sec, silentFrom: start, silentUntil: start + outage}
	behind := sender{every: 5 * sec, silentFrom: start, silentUntil: start + outage}
	edges := outages(&probe, several(3, behind), several(1, sender{every: 5 * sec}))
	require.Len(t, edges, 2)
	require.GreaterOrEqual(t, edges[1], int(outage/sec))
}

// In each, no tenant stops with the probes or checks for good, so the sign, which holds every tenant, must end.
func TestASignEndsIfNoTenantStoppedWithIt(t *testing.T) {
	steady := sender{every: sec}
	stops := func(s sender, after time.Duration) sender {
		s.silentFrom, s.silentUntil = start+after, never
		return s
	}
	brokenURL := stops(steady, 0)
	checks := sender{every: 2 * sec, checks: true}
	moving := sender{every: sec, silentFrom: start, silentUntil: start + time.Minute}
	for name, edges := range map[string][]int{
		"the URL breaks, and both tenants write":        outages(&brokenURL, several(2, steady)),
		"the URL breaks, and later one of six retires":  outages(&brokenURL, several(5, steady), several(1, stops(steady, 5*time.Minute))),
		"the URL was always wrong":                      outages(&sender{every: sec, silentUntil: never}, several(2, steady)),
		"health checks are reconfigured":                outages(nil, several(1, stops(checks, 0)), several(2, steady)),
		"the balancer is replaced, with a minute's gap": outages(nil, several(1, stops(checks, 0)), several(2, moving)),
	} {
		t.Run(name, func(t *testing.T) {
			require.Zero(t, len(edges)%2, "the sign never ends")
		})
	}
}

// The observers have just started, after a power cut or with a new cluster.
func TestAnOutageIsNoticedJustAfterAStart(t *testing.T) {
	t.Run("with --external-url, the load balancer comes up five minutes after the nodes", func(t *testing.T) {
		probe := sender{every: sec, silentUntil: 5 * time.Minute}
		assert.NotEmpty(t, outages(&probe, several(1000, sender{every: 5 * sec, silentUntil: 5 * time.Minute})))
	})
	t.Run("without it, a thousand tenants stop together after 15 s", func(t *testing.T) {
		assert.NotEmpty(t, outages(nil, several(1000, sender{every: sec, silentFrom: 15 * sec, silentUntil: 75 * sec})))
	})
}

func TestProbesThatFailNowAndThen(t *testing.T) {
	for name, c := range map[string]struct {
		probes string // one a second
		flaps  bool
	}{
		"one fails":                               {"+++-++", false},
		"they all fail, and then all pass":        {"+------++", false},
		"a dead node gets a third, until dropped": {"+-++-++-++", false},
		"two in three fail":                       {"+--+--+", true},
		"a third goes on failing":                 {"+-++-++-++-+", true},
		"that has ended":                          {"+--+--+--+++++", false},
	} {
		var f flapping
		now := start
		for _, outcome := range c.probes {
			now += sec
			f.note(now, outcome == '+', outcome == '-')
		}
		assert.Equal(t, c.flaps, f.flaps(now), name)
	}
}

// The load balancer is back five minutes after the nodes, and one tenant of four writes straight to a node.
func TestOneDirectWriterDoesNotHideAnOutageAfterAStart(t *testing.T) {
	before := newEvidence(Memory{})
	outagesSeenBy(before, &sender{every: sec}, several(4, sender{every: 5 * sec}))
	behind := sender{every: 5 * sec, silentUntil: start}
	edges := outagesSeenBy(newEvidence(before.memory()), &sender{every: sec, silentUntil: start}, several(3, behind), several(1, sender{every: sec}))
	require.Equal(t, []int{-295, 0}, edges)
}

func TestAnAddressThatHasGoneOutOfUseIsForgotten(t *testing.T) {
	before := newEvidence(Memory{})
	outagesSeenBy(before, &sender{every: sec, silentFrom: start, silentUntil: never}, several(2, sender{every: sec}))
	require.Empty(t, outagesSeenBy(newEvidence(before.memory()), &sender{every: sec, silentUntil: never}, several(2, sender{every: sec})))
}

func TestHealthChecksAreMissedAfterAStart(t *testing.T) {
	before := newEvidence(Memory{})
	outagesSeenBy(before, nil, several(1, sender{every: 2 * sec, checks: true}))
	after := func(checksFrom, writesFrom time.Duration) []int {
		checks, writes := sender{every: sec, checks: true, silentUntil: checksFrom}, sender{every: sec, silentUntil: writesFrom}
		return outagesSeenBy(newEvidence(before.memory()), nil, []sender{checks, writes})
	}
	assert.Equal(t, []int{-295, 0}, after(start, start), "the load balancer is late")
	assert.Empty(t, after(0, never), "it is there, and the hosts are dead")
	assert.Empty(t, after(never, 0), "it checks under another name")
}

// Of 1,000 tenants, the 100 with the highest hashes write straight to a node. They take the places of the absent ones.
func TestStandInsDoNotEndAnOutage(t *testing.T) {
	behind := sender{every: 5 * sec, silentFrom: start, silentUntil: start + 20*time.Minute}
	edges := outages(nil, several(900, behind), several(100, sender{every: 5 * sec}))
	require.Len(t, edges, 2)
	require.GreaterOrEqual(t, edges[1], 20*60)
}

// Every four minutes, all the tenants that are being followed stop for good.
func TestEachSampleThatLeavesIsANewSign(t *testing.T) {
	const every, rounds = 4 * time.Minute, maxAbsent/sampleSize + 2
	e := newEvidence(Memory{})
	for round := range uint64(rounds) {
		for end := e.now + every; e.now < end; e.advance() {
			var r report
			for tenant := range uint64(sampleSize) {
				r.Served = append(r.Served, round*sampleSize+tenant)
			}
			e.add(r)
			if e.now < end-every+30*sec { // Later intervals change nothing, and take long.
				e.outage()
			}
		}
		if round > 0 {
			require.NotEmpty(t, e.outage(), "round %d", round)
			require.Less(t, e.signAge(), every, "round %d", round)
		}
		require.LessOrEqual(t, len(e.tenants), sampleSize+maxAbsent)
	}
}

// Six tenants have left at one moment, which is a sign for good. Later the way to the few that remain
// is cut for 20 minutes. A partition waits for those only while it is told of a sign that is as young as their silence.
func TestAnOldSignDoesNotCutALaterOutageShort(t *testing.T) {
	const left, cut, mended = start, time.Hour, time.Hour + 20*time.Minute
	for name, c := range map[string]struct {
		later                    uint64
		probed, checked, awaited bool
	}{
		"three tenants stop":            {later: 3, awaited: true},
		"one stops, and probes fail":    {later: 1, probed: true, awaited: true},
		"one stops, and so do checks":   {later: 1, checked: true, awaited: true},
		"one stops, which is no outage": {later: 1},
	} {
		t.Run(name, func(t *testing.T) {
			e, youngest := newEvidence(Memory{}), never
			for ; e.now < mended; e.advance() {
				r := report{Probed: c.probed && e.now < cut}
				for tenant := range 6 + c.later {
					if e.now < left || (tenant >= 6 && e.now < cut) {
						r.Served = append(r.Served, tenant)
					}
				}
				if c.checked && e.now < cut && e.now%(20*sec) == 19*sec {
					r.Checkers = []uint64{1}
				}
				e.add(r)
				if e.outage() != "" && e.now > cut {
					youngest = min(youngest, e.signAge())
				}
			}
			require.NotEmpty(t, e.outage())
			require.Equal(t, c.awaited, youngest < sec, "the sign was %v old at its youngest", youngest)
			require.Equal(t, c.awaited, e.signAge() <= mended-cut, "the sign is %v old", e.signAge())
		})
	}
}
