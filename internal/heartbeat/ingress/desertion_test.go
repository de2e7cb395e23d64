package ingress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/knownbug"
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
		d := desertion{seen: newEvidence(Memory{})}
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
	if knownbug.Open(t, "F22", "no sign") {
		return
	}
	d := desertion{seen: newEvidence(Memory{})}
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
