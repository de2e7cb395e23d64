package heartbeat

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

const asDelta = " " + model.TemporalityLabel + "=delta"

// oneNamedMachine stands for the number of any.
const oneNamedMachine = math.MaxUint32

func targetHeard(s *Sender, source, request string) uint32 {
	r, now := s.Begin(tenant.New("a", tenant.Defaults(), 0, 1), "sender"), s.Now().UnixMilli()
	r.From(Addressing{Name: source, Host: "lb"})
	r.Covers(parseRequest(request), now, now)
	r.Accepted()
	if machine := r.active.machine; machine > watermark.SeveralHosts && machine == watermark.Named(machine) {
		return oneNamedMachine
	}
	return r.active.machine
}

// The sources that share a count may never write to the same node, so the first request of any counts.
func TestANamedSourceIsAwaitedForItsSumsOrElseForItsOwnSeries(t *testing.T) {
	for name, c := range map[string]struct {
		requests []string
		want     uint32
	}{
		"a count":                  {[]string{"orders" + asDelta}, watermark.SeveralShares},
		"a count and a gauge":      {[]string{"orders" + asDelta + "; depth"}, watermark.SeveralShares},
		"the same in two requests": {[]string{"orders" + asDelta, "depth"}, watermark.SeveralShares},
		"a machine's gauge":        {[]string{"orders" + asDelta, "depth node=n"}, watermark.SeveralShares},
		"without a count":          {[]string{"depth; width"}, watermark.SeveralHosts},
		"a host's gauge":           {[]string{"orders" + asDelta + "; depth host=a"}, oneNamedMachine},
		"two hosts":                {[]string{"depth host=a; depth host=b"}, watermark.SeveralHosts},
		"two hosts in turn":        {[]string{"depth host=a", "depth host=b"}, watermark.SeveralHosts},
	} {
		s, target := newIntake(), uint32(0)
		for _, request := range c.requests {
			target = targetHeard(s, "eu", request)
		}
		assert.Equal(t, c.want, target, name)
	}
}

func TestASourceThatHasOnlyAGaugeLeftSharesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newIntake()
		targetHeard(s, "us", "orders"+asDelta)
		for range 7 {
			assert.EqualValues(t, watermark.SeveralShares, targetHeard(s, "us", "depth"))
			time.Sleep(10 * time.Second)
		}
		assert.EqualValues(t, oneNamedMachine, targetHeard(s, "us", "depth"))
	})
}
