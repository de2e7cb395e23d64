package heartbeat

import (
	"bytes"
	"slices"

	"github.com/prometheus/prometheus/model/value"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
)

// This file says whether a sender has machines of its own. A name that keeps coming from other addresses too is not its
// own: each host of a fleet may have a container "app-1", and a sender may take the addresses of a pool in turn.

const (
	// leastMachines is how many of one job make a site, unless two in one request report their systems.
	leastMachines = 3
	// A name is shared once it has changed address sharedChanges times, each within sharedMinutes of the last.
	// A failover and its return are only two.
	sharedChanges = 3
	sharedMinutes = 10
	// maxSurveyedJobs bounds the work for each series of a request.
	maxSurveyedJobs = 128
)

// A machineID has 24 bits, and stands for a job, a machine's name, and the site labels that go with it.
type machineID uint32

func machineIDOf(labels model.Labels, job uint64, name []byte) machineID {
	hash := xxh3.HashSeed(name, job)
	for label, value := range labels.All() {
		if isSiteLabel, _ := judgeLabel(label); isSiteLabel {
			hash = xxh3.HashSeed(value, hash)
		}
	}
	return machineID(hash >> 40)
}

// A survey is the reading of one request's machines.
type survey struct {
	hints            *lookalikes
	entrance, origin uint64
	hasAddress       bool
	minute           uint8

	last                  machineID
	hasLast, lastIsShared bool

	jobs []surveyedJob
	// namesRoom is for the first job's names.
	namesRoom []machineNames
	// takenFrom has the last address of each machine that has just moved here.
	takenFrom []uint16
	lastTaken machineID
	// twoSystems, unless it is nil, are machines of one job that each report their own.
	twoSystems []machineID
}

// A surveyedJob has up to leastMachines that are plainly different.
type surveyedJob struct {
	key   uint64
	names []machineNames
	ids   []machineID
	// probes says that its instances are only what the sender tries to reach.
	probes bool
	// system is the last of its machines to have reported its own.
	system reportedSystem
}

type reportedSystem struct {
	exporter string
	names    machineNames
	id       machineID
}

func (j surveyedJob) showsSite() bool { return !j.probes && len(j.ids) >= leastMachines }

func (v *survey) address() uint16 { return uint16(v.origin) }

// read goes by the sample. It reads all of an origin's series once a minute, since a scraper may have a few of its hosts'
// among many of its own, and whenever a machine has moved.
func (v *survey) read(r *readRequest) {
	stamp := uint32(v.minute) + 1
	isDue := v.hints.replace(v.origin, stamp) != stamp
	if !isDue {
		for _, labels := range r.sampleSpecimens() {
			v.add(labels)
		}
	}
	if isDue || len(v.takenFrom) > 0 {
		for _, labels := range r.specimens() {
			v.add(labels)
		}
	}
	if v.twoSystems != nil && slices.ContainsFunc(r.batch, endsASystem) {
		v.twoSystems = nil // They may be one machine's old name and its new one.
	}
}

// endsASystem reports whether a series is a system exporter's, and ends with a stale marker.
func endsASystem(s model.Series) bool {
	return len(s.Points) > 0 && value.IsStaleNaN(s.Points[len(s.Points)-1].V) && systemExporterOf(s.Labels) != ""
}

func (v *survey) add(labels model.Labels) {
	names := plainNamesOf(labels)
	if names.surest() == nil {
		return
	}
	key := xxh3.Hash(labels.Get("job"))
	id := machineIDOf(labels, key, names.surest())
	if !v.hasLast || id != v.last { // Most series are of the same machine as the one before.
		v.claim(id)
		v.last, v.hasLast, v.lastIsShared = id, true, v.isShared(id)
	}
	if v.lastIsShared {
		return
	}
	for way := range names { // Only names of one kind can be compared.
		if names[way] != nil {
			key += 1 << way
		}
	}
	i := slices.IndexFunc(v.jobs, func(j surveyedJob) bool { return j.key == key })
	if i < 0 {
		if len(v.jobs) == maxSurveyedJobs {
			return
		}
		i, v.jobs = len(v.jobs), append(v.jobs, surveyedJob{key: key})
		if i == 0 {
			v.jobs[0].names = v.namesRoom
		}
	}
	job := &v.jobs[i]
	if kindOf(labels.Get("__name__")) == probeMetric {
		v.hints.mark(key ^ v.origin) // The next sample may have only the job's `up`.
	}
	job.probes = v.hints.isMarked(key ^ v.origin)
	if exporter := systemExporterOf(labels); exporter != "" {
		if last := job.system; last.exporter == exporter && last.names.isPlainlyNot(&names) {
			v.twoSystems = []machineID{last.id, id}
		}
		job.system = reportedSystem{exporter, names, id}
	}
	mayBeIt := func(other machineNames) bool { return !other.isPlainlyNot(&names) }
	if len(job.ids) < leastMachines && !slices.ContainsFunc(job.names, mayBeIt) {
		job.names, job.ids = append(job.names, names), append(job.ids, id)
	}
}

// lastClaim returns the address that a machine last came from, and how many addresses it has lately had in a row.
// That is zero if the machine is not known.
func (v *survey) lastClaim(id machineID) (address uint16, turns uint8) {
	hint := v.hints.get(v.keyOf(id))
	if address, turns = uint16(hint>>16), uint8(hint>>8); v.minute-uint8(hint) > sharedMinutes {
		turns = min(turns, 1)
	}
	return address, turns
}

func (v *survey) keyOf(id machineID) uint64 {
	return xxh3.HashSeed([]byte{byte(id), byte(id >> 8), byte(id >> 16)}, v.entrance)
}

func (v *survey) isShared(id machineID) bool {
	_, turns := v.lastClaim(id)
	return turns > sharedChanges
}

// claim notes that a machine has come from the request's address.
func (v *survey) claim(id machineID) {
	address, turns := v.lastClaim(id)
	isHere := turns > 0 && address == v.address()
	if !v.hasAddress || (isHere && turns > 1) { // The minute of the last change must stay.
		return
	}
	if !isHere {
		if turns > 0 && turns <= sharedChanges {
			v.takenFrom, v.lastTaken = append(v.takenFrom, address), id
		}
		turns = min(turns, sharedChanges) + 1
	}
	v.hints.replace(v.keyOf(id), uint32(v.address())<<16|uint32(turns)<<8|uint32(v.minute))
}

// witnesses returns the machines that make the origin a site, or nil. Those of a place may come in several requests.
func (v *survey) witnesses(isPlace bool) []machineID {
	if i := slices.IndexFunc(v.jobs, surveyedJob.showsSite); i >= 0 {
		return v.jobs[i].ids
	}
	if v.twoSystems != nil {
		return v.twoSystems
	}
	if !isPlace || len(v.jobs) == 0 || v.jobs[0].probes {
		return nil
	}
	if ids := v.withEarlier(v.jobs[0]); len(ids) >= leastMachines {
		return ids
	}
	return nil
}

// showsLoneHost reports whether a request is about a machine that has never come with another of its origin, and
// remembers those that have. If it is a site's after all, its series are awaited as watermark.Strays.
func (v *survey) showsLoneHost(sample []model.Labels, r *readRequest) bool {
	seed := xxh3.HashStringSeed("in company", v.origin)
	keyOf := func(labels model.Labels) (key uint64, isNamed bool) {
		names := machineNamesOf(labels)
		return xxh3.HashSeed(names.surest(), seed), names.surest() != nil
	}
	hasNew, inCompany := false, slices.ContainsFunc(v.jobs, func(j surveyedJob) bool { return len(j.ids) > 1 })
	for _, labels := range sample {
		if key, isNamed := keyOf(labels); isNamed {
			known := v.hints.isMarked(key)
			hasNew, inCompany = hasNew || !known, inCompany || known
		}
	}
	if hasNew && inCompany {
		for _, labels := range r.specimens() {
			if key, isNamed := keyOf(labels); isNamed {
				v.hints.mark(key)
			}
		}
	}
	return hasNew && !inCompany
}

// withEarlier adds to a job's machines those that the origin has sent in this minute or the last, and remembers the
// latest. After longer, an address may have been given away.
func (v *survey) withEarlier(job surveyedJob) []machineID {
	keyOf := func(slot int) uint64 { return xxh3.HashSeed([]byte{byte(slot)}, job.key^v.origin) }
	ids, latest := job.ids, make([]uint32, 0, 2*leastMachines)
	for _, id := range ids {
		latest = append(latest, uint32(id)<<8|uint32(v.minute))
	}
	for slot := range leastMachines - 1 {
		hint := v.hints.get(keyOf(slot))
		if id := machineID(hint >> 8); hint != 0 && v.minute-uint8(hint) <= 1 && !slices.Contains(ids, id) && !v.isShared(id) {
			ids, latest = append(ids, id), append(latest, hint)
		}
	}
	for slot, hint := range latest[:min(len(latest), leastMachines-1)] {
		v.hints.replace(keyOf(slot), hint)
	}
	return ids
}

// plainNamesOf leaves out an instance that is a probed URL, or the random ID of a process. What is scraped from
// localhost may have any `host`, except for `up`, which has only its target's labels.
func plainNamesOf(labels model.Labels) machineNames {
	const uuidLength, uuidDashes = 36, 4
	names := machineNamesOf(labels)
	instance := names[byInstance]
	if bytes.ContainsRune(instance, '/') || (len(instance) == uuidLength && bytes.Count(instance, []byte("-")) == uuidDashes) {
		names[byInstance] = nil
	}
	if instance == nil && len(labels.Get("instance")) > 0 && string(labels.Get("__name__")) != "up" {
		names[byHost] = nil
	}
	return names
}

// surest returns the name that is least likely to be a pod's or a virtual host's, or nil.
func (n *machineNames) surest() []byte {
	for _, way := range [...]int{byNodeAttribute, byNode, byHostAttribute, byHostname, byInstance, byHost} {
		if n[way] != nil {
			return n[way]
		}
	}
	return nil
}

// isPlainlyNot reports whether two series differ in some name of their machines, and agree in none.
func (n *machineNames) isPlainlyNot(other *machineNames) (differ bool) {
	for way, name := range n {
		if name != nil && other[way] != nil {
			if bytes.Equal(name, other[way]) {
				return false
			}
			differ = true
		}
	}
	return differ
}
