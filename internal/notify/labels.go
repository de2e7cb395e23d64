package notify

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

const (
	// An alert whose labels have over maxLabelBytes is sent with shorter ones, which fit in any usual proxy's request.
	maxLabelBytes = 64 << 10
	// maxValueBytes is where the values of such an alert are cut.
	maxValueBytes = 4 << 10
	// omittedLabel has the hash of the labels for which there still is no room.
	omittedLabel = "tidemark_omitted_labels"
)

// externalLabels returns those that a tenant has now.
func (c *Client) externalLabels(tenant string) (ls model.Labels) {
	external := map[string]string{}
	if c.cfg.ExternalLabels != nil {
		maps.Copy(external, c.cfg.ExternalLabels(tenant))
	}
	external[namingMark] = apartNaming
	for _, name := range slices.Sorted(maps.Keys(external)) {
		if name != "" && external[name] != "" {
			ls = model.AppendLabel(ls, name, external[name])
		}
	}
	return ls
}

// Stamped returns an alert that keeps the external labels which its tenant has now, however often it is posted.
func (c *Client) Stamped(tenant string, a Alert) Alert {
	a.external, a.stamped = c.externalLabels(tenant), true
	return a
}

// Continuing returns the alert with the start and the external labels of an earlier word of it.
func (a Alert) Continuing(earlier Alert) Alert {
	a.StartsAt, a.external, a.stamped = earlier.StartsAt, earlier.external, earlier.stamped
	return a
}

// Announcement returns what a rule state keeps of a stamped alert.
func (a Alert) Announcement(tenant string) rulestate.Announcement {
	return rulestate.Announcement{Tenant: tenant, Labels: a.Labels, External: a.external, StartsAt: a.StartsAt, AboutOutage: a.AboutOutage}
}

// Announced is the opposite. The alert has no annotations.
func Announced(a rulestate.Announcement) Alert {
	return Alert{Labels: a.Labels, StartsAt: a.StartsAt, AboutOutage: a.AboutOutage, external: a.External, stamped: true}
}

// shorten brings labels within maxLabelBytes. Hashes stand for what is taken out, so different alerts stay apart, and each
// is sent with the same labels every time. The shortest labels are kept, since those are the ones that routes go by.
func shorten(ls map[string]string) {
	for name, value := range ls {
		if len(value) > maxValueBytes {
			ls[name] = fmt.Sprintf("%s...%016x", strings.ToValidUTF8(value[:maxValueBytes], ""), xxh3.HashString(value))
		}
	}
	names := slices.SortedFunc(maps.Keys(ls), func(a, b string) int {
		return cmp.Or(cmp.Compare(len(a)+len(ls[a]), len(b)+len(ls[b])), cmp.Compare(a, b))
	})
	omitted := xxh3.New()
	room := maxLabelBytes
	for _, name := range names {
		room -= len(name) + len(ls[name]) + len(`"":"",`)
		if room < 0 && name != "alertname" {
			fmt.Fprintf(omitted, "%q%q", name, ls[name])
			delete(ls, name)
		}
	}
	if room < 0 {
		ls[omittedLabel] = fmt.Sprintf("%016x", omitted.Sum64())
	}
}
