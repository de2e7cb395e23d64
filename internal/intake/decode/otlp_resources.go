package decode

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/intake/variant"
)

// infoInterval is the longest time between two points of target_info, while its resource has points. It is half of
// PromQL's lookback.
const infoInterval = 150_000

var targetInfo, instanceLabel = []byte("target_info"), []byte("instance")

// promote leaves the resource with the attributes that are to label its series. If it has any beside those of its job and
// instance, d.info gets them all.
//
// Without an instance, two processes could differ in nothing that is left, and their counters would interleave in one
// series. So such a resource gets an instance that stands for the attributes that it loses.
func (d *otlpDecoder) promote() {
	d.info.reset()
	d.infoTimes, d.dropped.unpromoted = d.infoTimes[:0], 0
	rules := &d.b.rules.Translation
	if !rules.PromotesSome {
		return
	}
	var lost uint64
	all := append(d.info.pairs, d.resource.pairs...)
	d.resource.pairs = slices.DeleteFunc(d.resource.pairs, func(p pair) bool {
		name := string(p.name)
		if name == "job" || name == "instance" || slices.Contains(rules.Promoted, name) {
			return false
		}
		if !namesTarget(p) {
			lost = xxh3.HashSeed(p.value, xxh3.HashSeed(p.name, lost))
		}
		return true
	})
	d.dropped.unpromoted = lost
	isFurther := func(p pair) bool { return !namesTarget(p) && !isTargetLabel(p.name) }
	isNamed := d.resource.has(jobLabel) || d.resource.has(instanceLabel)
	if lost == 0 && (d.keepsOldLabels() || !isNamed || !slices.ContainsFunc(all, isFurther)) {
		return
	}
	d.info.pairs = slices.DeleteFunc(all, namesTarget)
	if lost != 0 && !d.resource.has(instanceLabel) {
		instance := pair{instanceLabel, fmt.Appendf(nil, "%016x", lost)}
		d.resource.pairs, d.info.pairs = append(d.resource.pairs, instance), append(d.info.pairs, instance)
		sortPairs(d.resource.pairs)
	}
	d.names.labels(&d.info)
}

// namesTarget reports whether job or instance is made of an attribute.
func namesTarget(p pair) bool {
	name := string(p.name)
	return name == "service.name" || name == "service.namespace" || name == "service.instance.id"
}

func (d *otlpDecoder) noteInfoTime() {
	if len(d.info.pairs) == 0 || d.t < d.b.rules.MinT || d.t > d.b.rules.MaxT {
		return
	}
	if n := len(d.infoTimes); n == 0 || d.infoTimes[n-1] != d.t {
		d.infoTimes = append(d.infoTimes, d.t)
	}
}

// addTargetInfo adds the series by which a query finds the attributes that were not promoted.
func (d *otlpDecoder) addTargetInfo() {
	if len(d.infoTimes) == 0 {
		return
	}
	d.b.stream = variant.Stream{} // It has all attributes.
	d.b.Label(metricName, targetInfo)
	for _, p := range d.info.pairs {
		d.b.Label(p.name, p.value)
	}
	slices.Sort(d.infoTimes)
	d.infoTimes = slices.Compact(d.infoTimes)
	due := d.infoTimes[0]
	for i, t := range d.infoTimes {
		// The point before must not leave the lookback while the resource's points are still in it.
		precedesAGap := i+1 == len(d.infoTimes) || d.infoTimes[i+1] > due+infoInterval
		if t >= due || precedesAGap {
			d.b.Point(t, 1)
			due = t + infoInterval
		}
	}
	d.b.End()
}
