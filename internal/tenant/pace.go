package tenant

import "fmt"

// A Pace is the least lateness and retry horizon under which one kind of sender pages nobody. The zero value needs nothing.
type Pace struct {
	LatenessSeconds, RetryHorizonSeconds float64
	// NewestFirst says that after a failure it tries its newest request, and not the one that failed.
	NewestFirst bool
}

// DatadogPace is that of Datadog's Agent as it comes. journal/agents.md has the runs that the default settings fail.
//
// It dates StatsD's points at the start of a bucket of 10 s, and flushes every 15 s, so they arrive up to 25 s old.
//
// After a failure, which may take 20 s, it waits up to 64 s and then sends only its newest request. It does so again
// after 32 s and 8 s, and only then sends the rest. With its four ticks of 5 s, the oldest points take up to 144 s.
func DatadogPace() Pace {
	return Pace{LatenessSeconds: 45, RetryHorizonSeconds: 180, NewestFirst: true}
}

// Needs returns the changes after which the tenant's settings allow for a pace, or nil if there are none. A setting that
// is the tenant's own stays, since whoever chose it may have tuned the sender too.
func (t *Tenant) Needs(p Pace) (changes Overrides) {
	raise := func(name string, has, needs float64) {
		if has < needs && t.Overrides[name] == nil {
			changes = changes.Merge(Overrides{name: fmt.Append(nil, needs)})
		}
	}
	raise("lateness_seconds", t.Settings.LatenessSeconds, p.LatenessSeconds)
	raise("retry_horizon_seconds", t.Settings.RetryHorizonSeconds, p.RetryHorizonSeconds)
	return changes
}
