package decode

import (
	"bytes"
	"slices"
)

// A point and its resource may have attributes of one name, and a series has room for one. If the other were dropped, two
// processes, or two points of one process, could become one series. So it is kept under a name with a prefix.

const (
	// exportedPrefix is the one that Prometheus gives a scraped label which its target has too.
	exportedPrefix = "exported_"
	resourcePrefix = "resource_"
)

var jobLabel = []byte("job")

func isTargetLabel(name []byte) bool {
	return bytes.Equal(name, jobLabel) || bytes.Equal(name, instanceLabel)
}

// followsPrometheus reports whether the tenant has asked for any of Prometheus's ways.
func (d *otlpDecoder) followsPrometheus() bool {
	return d.names != nil || d.b.rules.Translation.PromotesSome
}

func (d *otlpDecoder) keepsOldLabels() bool { return d.b.rules.Translation.OldLabels }

// nameTarget gives the resource the job and instance that Prometheus would, and sorts it. Attributes of those names make
// way if the tenant follows Prometheus, and otherwise stay.
func (d *otlpDecoder) nameTarget() {
	a := &d.resource
	d.b.NamesSDK = d.b.NamesSDK || a.namesSDK()
	job := a.get("service.name")
	if namespace := a.get("service.namespace"); job != nil && namespace != nil {
		job = slices.Concat(namespace, []byte("/"), job)
	}
	d.derived = [2]pair{{jobLabel, job}, {instanceLabel, a.get("service.instance.id")}}
	for _, p := range d.derived {
		switch own := slices.IndexFunc(a.pairs, func(sent pair) bool { return bytes.Equal(sent.name, p.name) }); {
		case p.value == nil:
		case own < 0:
			a.pairs = append(a.pairs, p)
		case d.followsPrometheus() && !d.keepsOldLabels() && !bytes.Equal(a.pairs[own].value, p.value):
			a.pairs[own].name = unusedName(exportedPrefix, p.name, func(name []byte) bool { return a.get(string(name)) != nil })
			a.pairs = append(a.pairs, p)
		}
	}
	sortPairs(a.pairs)
}

func unusedName(prefix string, name []byte, isUsed func([]byte) bool) []byte {
	for {
		if name = append([]byte(prefix), name...); !isUsed(name) {
			return name
		}
	}
}

// keepApart settles the names that the current point shares with its resource. Both must be sorted.
// What is hidden all the same, as everything is with OldLabels, goes into the series' variant.
func (d *otlpDecoder) keepApart() {
	if d.hidden = 0; len(d.point.pairs) > d.b.mostLabels() {
		return
	}
	// moved has the values that get new names, by those.
	var moved map[string][]byte
	isUsed := func(name []byte) bool { return d.point.has(name) || d.resource.has(name) || moved[string(name)] != nil }
	move := func(prefix string, p pair) {
		if moved == nil {
			moved = map[string][]byte{}
		}
		moved[string(unusedName(prefix, p.name, isUsed))] = p.value
	}
	rest := d.resource.pairs
	for i, own := range d.point.pairs {
		at, isShared := slices.BinarySearchFunc(rest, own, func(a, b pair) int { return bytes.Compare(a.name, b.name) })
		switch rest = rest[at:]; {
		case !isShared || bytes.Equal(own.value, rest[0].value):
		case d.keepsOldLabels():
			d.hidden += sumOfPairs(rest[:1])
		case isTargetLabel(own.name) && d.followsPrometheus():
			move(exportedPrefix, own)
			d.point.pairs[i] = rest[0]
		case d.tellsResourcesApart(rest[0]):
			move(resourcePrefix, rest[0])
		default:
			d.hidden += sumOfPairs(rest[:1])
		}
	}
	if moved == nil {
		return
	}
	for name, value := range moved {
		d.point.pairs = append(d.point.pairs, pair{[]byte(name), value})
	}
	sortPairs(d.point.pairs)
}

// tellsResourcesApart reports whether a label of the resource, which the current point hides, may be all in which
// another resource differs.
func (d *otlpDecoder) tellsResourcesApart(hidden pair) bool {
	if isTargetLabel(hidden.name) {
		return !slices.ContainsFunc(d.derived[:], hidden.equals) // The attributes that it is made of are labels too.
	}
	hasInstanceID := d.derived[1].value != nil
	return !hasInstanceID || (namesTarget(hidden) && !d.followsPrometheus())
}
