package worktime

import (
	"slices"
	"strings"

	"github.com/google/pprof/profile"
)

// Other is the work that fits no Kind.
const Other = "other"

const own = "github.com/harborlight/tidemark/internal/"

// A Kind of work is whatever runs in, or is called by, a function whose name begins with one of its prefixes.
type Kind struct {
	Name     string
	Prefixes []string
}

// kinds are in order: a stack counts for the first that it fits. A test checks that each prefix still names a function.
func kinds() []Kind {
	return []Kind{
		{"garbage_collection", []string{"runtime.gcBgMarkWorker", "runtime.gcAssistAlloc", "runtime.bgsweep", "runtime.bgscavenge"}},
		{"ticks", []string{own + "watermark.(*State).Apply"}},
		{"explanations", []string{own + "ruler.(*watchdog)", own + "heartbeat.(*Watermarks).serveExplain", own + "heartbeat.(*Watermarks).explanations"}},
		{"notices", []string{own + "ruler.(*Scheduler).sendNotices", own + "ruler.(*Scheduler).serveUnpaged", own + "ruler.(*Scheduler).gatherUnpaged"}},
		{"early_passes", []string{own + "ruler.(*step).evaluateEarly", own + "query/scan.(*execution).runWithLagging", own + "query/scan.(*execution).appendIfLagging"}},
		{"outlooks", []string{own + "heartbeat.(*Watermarks)", own + "ruler.(*Scheduler).followWatermarks"}},
		{"heartbeats", []string{own + "heartbeat."}},
		{"storage", []string{own + "maintenance/", own + "multiraft/core.(*replica).takeSnapshot", own + "backup."}},
		{"writes", []string{own + "intake", own + "api/writeapi.", own + "partition.(*Replica).applyWrite"}},
		{"rules", []string{own + "ruler", own + "rules.", own + "notify", own + "partition/rulestate."}},
		{"queries", []string{own + "query", own + "api/promapi."}},
		{"replication", []string{own + "multiraft"}},
		{"network", []string{own + "rpc", own + "api", "net/http."}},
	}
}

// SharesOf returns each kind's fraction of a profile's samples. A stack counts for the first kind that it fits.
func SharesOf(p *profile.Profile, kinds []Kind) map[string]float64 {
	all := append(slices.Clip(kinds), Kind{Other, []string{""}})
	kindOf := make(map[*profile.Function]int, len(p.Function))
	for _, f := range p.Function {
		kindOf[f] = slices.IndexFunc(all, func(k Kind) bool {
			return slices.ContainsFunc(k.Prefixes, func(prefix string) bool { return strings.HasPrefix(f.Name, prefix) })
		})
	}
	shares, total := map[string]float64{}, 0.0
	for _, sample := range p.Sample {
		first := len(all) - 1
		for _, location := range sample.Location {
			for _, line := range location.Line {
				first = min(first, kindOf[line.Function])
			}
		}
		shares[all[first].Name] += float64(sample.Value[0])
		total += float64(sample.Value[0])
	}
	for name := range shares {
		shares[name] /= total
	}
	return shares
}
