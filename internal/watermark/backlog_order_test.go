package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

// deliver has a sender's points from one time to another come through at so many seconds of them a second.
func (r *rig) deliver(a Terms, from, to, speed int64, each func()) {
	for at := from; at < to; at += speed * second {
		r.beats[1].Holds = []Hold{{Terms: a, Kind: Backlog, From: at, To: at + speed*second, Seen: r.now, Until: r.now + 10*second}}
		r.pass(second)
		each()
	}
	r.beats[1].Holds = nil
}

// Each keeps the tenant's senders out for five minutes.
func outages() map[string]func(*rig, Terms, []*host) {
	return map[string]func(*rig, Terms, []*host){
		"a cut": func(r *rig, _ Terms, hosts []*host) {
			stop(hosts, true)
			r.pass(5 * minute)
			stop(hosts, false)
		},
		"failing probes": func(r *rig, _ Terms, _ []*host) {
			r.way = WayShut
			r.pass(5 * minute)
			r.way = WayOpen
		},
		"refusals": func(r *rig, a Terms, _ []*host) {
			for range 300 {
				r.beats[1].Holds = []Hold{{Terms: a, Kind: Refused, From: r.now, Unread: true, Seen: r.now, Until: r.now + a.Horizon}}
				r.pass(second)
			}
		},
	}
}

func TestTheOldestPointsOfABacklogMayComeLast(t *testing.T) {
	for name, outage := range outages() {
		t.Run(name, func(t *testing.T) {
			r, a := newRig(t), usual("a")
			r.state.version = versionUnorderedBacklogs
			hosts := r.add(a, "eu", 5)
			r.pass(3 * minute)
			began := r.now
			outage(r, a, hosts)
			back := r.now
			isHeld := func() { require.Less(t, r.state.MarkFor(a), began, "%d s after its end", (r.now-back)/second) }
			r.deliver(a, began+40*second, began+280*second, 2, isHeld)
			r.restoreTwin()
			r.deliver(a, began+280*second, back, 2, isHeld)
			r.deliver(a, began, began+40*second, 2, isHeld)
			r.restoreTwin()
			r.pass(11 * second)
			require.Zero(t, r.delay(a))
		})
	}
}

func TestASenderThatStaysLateAfterAnOutageDoesNotStopTheWatermark(t *testing.T) {
	for name, outage := range outages() {
		t.Run(name, func(t *testing.T) {
			r, a := newRig(t), usual("a")
			r.state.version = versionUnorderedBacklogs
			hosts := r.add(a, "eu", 5)
			r.pass(3 * minute)
			outage(r, a, hosts)
			r.deliver(a, r.now-2*minute, r.now+30*second, 1, func() {})
			require.Less(t, r.delay(a), int64(2*minute))
		})
	}
}

// A stop of the cluster and a date that is ahead differ in whether the sender's points come nearer to the date.
func TestAfterALeapOnlyABacklogThatShrinksKeepsTheWatermarkAtItsStart(t *testing.T) {
	for speed, isHeld := range map[int64]bool{1: false, 2: true} {
		r, a, via := newRig(t), usual("a"), model.SourceID("eu")
		r.state.version = versionUnorderedBacklogs
		r.add(a, "eu", 5)
		r.pass(3 * minute)
		began, newest := r.now, r.now+40*second
		r.arrivals = []Arrival{{Tenant: a.Tenant, Via: via, At: r.now}}
		r.now += 20 * minute
		for i := range r.beats {
			r.beats[i].Epoch++
		}
		r.pass(second)
		r.restoreTwin()
		r.deliver(a, newest, newest+speed*4*minute, speed, func() {
			newest += speed * second
			r.arrivals[0] = Arrival{Tenant: a.Tenant, Via: via, At: r.now, LeastAge: r.now - newest, MostAge: r.now - newest}
			r.state.NoteWrite(a.Tenant, via, newest)
			r.twin.NoteWrite(a.Tenant, via, newest)
		})
		require.Equal(t, isHeld, r.state.MarkFor(a) < began, "at a speed of %d", speed)
	}
}
