package inbox

import (
	"context"
	"sync"
	"time"
)

const (
	// lead is how long before a beat the connections wake, to have their requests ready for it.
	lead = 6 * time.Millisecond
	// sharedFor is how long no connection dozes once one has turned out to carry more than writes.
	sharedFor = 10 * time.Minute
)

// Wrote reports that the request whose context this is was a write. With a beat, it also says that
// such writes wait for a multiple of that on the wall clock, and that the next need be read no sooner.
//
// Small requests read one by one cost more in waking threads and filling caches than in work.
func Wrote(ctx context.Context, beat time.Duration) {
	if c, ok := ctx.Value(key{}).(*conn); ok {
		c.wrote, c.beat = true, beat
	}
}

// A dormitory is where connections with a request to read wait to do so together.
type dormitory struct {
	mu          sync.Mutex
	bell        chan struct{} // nil if nobody waits
	vigils      int
	sharedUntil time.Time
}

// doze returns shortly before the next beat, or sooner.
func (d *dormitory) doze(beat time.Duration) {
	d.mu.Lock()
	now := time.Now()
	if d.vigils > 0 || now.Before(d.sharedUntil) {
		d.mu.Unlock()
		return
	}
	if d.bell == nil {
		d.bell = make(chan struct{})
		time.AfterFunc(beat-(time.Duration(now.Nanosecond())+lead)%beat, d.ring)
	}
	bell := d.bell
	d.mu.Unlock()
	<-bell
}

func (d *dormitory) ring() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.bell != nil {
		close(d.bell)
		d.bell = nil
	}
}

// vigil wakes all connections, and keeps them awake until end is called.
func (d *dormitory) vigil() (end func()) {
	count := func(n int) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.vigils += n
	}
	count(1)
	d.ring()
	return func() { count(-1) }
}

// share takes note that writes and other requests come on the same connections, as
// through some proxies. There is no telling which is next, and a dashboard must not wait.
func (d *dormitory) share() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sharedUntil = time.Now().Add(sharedFor)
}
