package ingress

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAnIntakeNoticesThatTheBalancerHasLostIt(t *testing.T) {
	for name, c := range map[string]struct {
		checksEnd, writesEnd time.Duration
		want                 []time.Duration
	}{
		"checks and writes stop together": {start, start, []time.Duration{3500 * time.Millisecond}},
		"only the checks stop":            {start, never, nil},
		"only the writes stop":            {never, start, nil},
		"the writes had stopped before":   {start, start - time.Minute, nil},
	} {
		d := newDesertion()
		var noticed []time.Duration
		for now := interval; now < time.Hour; now += interval {
			var r report
			if now%sec == 0 && now < c.checksEnd {
				r.Checkers = []uint64{1}
			}
			if now < c.writesEnd {
				r.Served = []uint64{uint64(now)}
			}
			if d.begins(r) {
				noticed = append(noticed, now-start)
			}
		}
		assert.Equal(t, c.want, noticed, name)
	}
}

// The same, but one tenant goes on writing to this intake without the load balancer.
func TestADirectWriterDoesNotHideThatTheBalancerHasLostAnIntake(t *testing.T) {
	d := newDesertion()
	noticed := false
	for now := interval; now < start+time.Minute; now += interval {
		r := report{Served: []uint64{1}}
		if now < start {
			r.Served = append(r.Served, 2, 3, 4, 5)
			if now%sec == 0 {
				r.Checkers = []uint64{1}
			}
		}
		noticed = d.begins(r) || noticed
	}
	assert.True(t, noticed, "no sign")
}

// signsAfter counts the signs in a quarter of an hour. Some tenants stop together with the health checks, and others go on.
func signsAfter(stopping, goingOn []uint64) (signs int) {
	d := newDesertion()
	for now := interval; now < start+15*time.Minute; now += interval {
		r := report{Served: goingOn}
		if now < start {
			r.Served, r.Checkers = slices.Concat(stopping, goingOn), []uint64{1}
		}
		if d.begins(r) {
			signs++
		}
	}
	return signs
}

func TestAnIntakeIsDesertedOnceAndOnlyByMostOfItsTenants(t *testing.T) {
	assert.Equal(t, 1, signsAfter([]uint64{1, 2, 3}, nil), "all stop")
	assert.Equal(t, 1, signsAfter([]uint64{1, 2, 3}, []uint64{4}), "three of four stop")
	assert.Equal(t, 1, signsAfter([]uint64{1, 2, 3, 4}, []uint64{5, 6}), "four of six stop")
	assert.Zero(t, signsAfter([]uint64{1}, []uint64{2}), "one tenant stops with checks of its own")
	assert.Zero(t, signsAfter([]uint64{1, 2, 3}, []uint64{4, 5, 6, 7}), "three of seven stop")
}

// signsByAStranger counts the signs in ten minutes. The tenants' writes come here at random, so some are always overdue.
// A stranger ends a run of health checks every three seconds, while those of the load balancer go on.
func signsByAStranger(tenants uint64, gap time.Duration, steady ...uint64) (signs int) {
	d, random := newDesertion(), rand.New(rand.NewPCG(1, 1))
	for now := interval; now < 10*time.Minute; now += interval {
		r := report{Checkers: []uint64{0}}
		for run := range uint64(8) {
			r.Checkers = append(r.Checkers, 1+run+uint64(now/(3*sec)))
		}
		for tenant := range tenants {
			if random.Int64N(int64(gap)) < int64(interval) {
				r.Served = append(r.Served, tenant)
			}
		}
		r.Served = append(r.Served, steady...)
		if d.begins(r) {
			signs++
		}
	}
	return signs
}

func TestAStrangersHealthChecksDoNotMakeAnIntakeSeemDeserted(t *testing.T) {
	for _, c := range []struct {
		tenants uint64
		gap     time.Duration
	}{{3, 2 * sec}, {3, 15 * sec}, {5, 5 * sec}, {10, 5 * sec}, {10, 30 * sec}, {32, 15 * sec}, {32, 45 * sec}, {500, 45 * sec}} {
		assert.Zero(t, signsByAStranger(c.tenants, c.gap, c.tenants), "%d tenants that each write every %v", c.tenants, c.gap)
	}
}
