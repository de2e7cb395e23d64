package tenant

import (
	"errors"
	"slices"
)

// ErrLearnedFull says that a tenant has no room for more learned labels.
var ErrLearnedFull = errors.New("the tenant has no room left in the catalog for its senders' labels")

// LearnedLabels are the tags of those Datadog hosts whose series are stored with them. Other hosts' tags are joined
// as they are read. The map is never changed in place.
type LearnedLabels map[string]Learned

// LearnedKey returns a host's key in LearnedLabels.
func LearnedKey(host string) string { return "host/" + host }

// AnyHostKey has the RenamedAt of the hosts that have found no room for an entry of their own.
const AnyHostKey = "any"

// RenamedAt returns the latest time at which a host's Agent may have begun to add tags that it had not announced.
func (all LearnedLabels) RenamedAt(host string) int64 {
	return max(all[LearnedKey(host)].RenamedAt, all[AnyHostKey].RenamedAt)
}

// Learned is what one host gets.
type Learned struct {
	Tags []string `json:"tags,omitempty"`
	// UsedAt is at most about a day before it was last needed.
	UsedAt int64 `json:"used_at"`
	// Former are the tags that it had before, oldest first. A point gets those of its own time, so that a retry has the
	// same labels as the first attempt.
	Former []FormerTags `json:"former,omitempty"`
	// ApartFrom, unless 0, is the time from which a delta that was sent with one of the tags is no retry of one that was
	// sent without. Earlier ones may have been stored by a release that did not tell them apart.
	ApartFrom int64 `json:"apart_from,omitempty"`
	// RenamedAt, from cluster version 11, is when the host's Agent last began to add tags that it had not announced, or 0.
	RenamedAt int64 `json:"renamed_at,omitempty"`
}

// AddedByAgent is among the tags of a host whose Agent adds them to its series at times. It becomes no label.
const AddedByAgent = "__added_by_agent__"

// IsAdded reports whether a period's tags end with AddedByAgent.
func (l Learned) IsAdded(period int) bool {
	tags := l.TagsOf(period)
	return len(tags) > 0 && tags[len(tags)-1] == AddedByAgent
}

// FormerTags are for the points before Until.
type FormerTags struct {
	Tags  []string `json:"tags,omitempty"`
	Until int64    `json:"until"`
}

// TagsApplyFrom returns the time of the first point that gets the tags announced at a time. It leaves every node a second
// to hear of them, and is a whole second, as an Agent's timestamps are.
func TagsApplyFrom(announced int64) int64 { return announced/1000*1000 + 2000 }

// Announce returns the entry after an announcement. It keeps the last four former tags, each for a day at least.
func (l Learned) Announce(tags []string, at int64) Learned {
	const mostFormer = 4
	former := slices.DeleteFunc(slices.Clone(l.Former), func(f FormerTags) bool { return at-f.Until > dayMillis })
	if !slices.Equal(l.Tags, tags) {
		former = append(former, FormerTags{Tags: l.Tags, Until: TagsApplyFrom(at)})
	}
	return Learned{Tags: tags, UsedAt: at, Former: former[max(0, len(former)-mostFormer):], ApartFrom: l.ApartFrom, RenamedAt: l.RenamedAt}
}

// ResumedAt returns the entry of a backup that was taken at one time, for a tenant in which the host may have been writing
// without its tags since then.
func (l Learned) ResumedAt(taken, now int64) Learned {
	former := append(slices.Clone(l.Former), FormerTags{Tags: l.Tags, Until: TagsApplyFrom(min(taken, now))})
	return Learned{Tags: l.Tags, UsedAt: now, Former: append(former, FormerTags{Until: TagsApplyFrom(now)}), ApartFrom: l.ApartFrom}
}

// PeriodOf numbers the tags of a point's time. Period 0 has the oldest that are kept, and len(l.Former) the latest.
func (l Learned) PeriodOf(t int64) int {
	if i := slices.IndexFunc(l.Former, func(f FormerTags) bool { return t < f.Until }); i >= 0 {
		return i
	}
	return len(l.Former)
}

// TagsOf returns a period's tags.
func (l Learned) TagsOf(period int) []string {
	if period < len(l.Former) {
		return l.Former[period].Tags
	}
	return l.Tags
}

const (
	dayMillis = 24 * 60 * 60 * 1000
	// MaxLearnedBytes bounds LearnedLabels.Bytes.
	MaxLearnedBytes = 2 << 20
)

// NeedsRenewal reports whether an entry that is in use must be noted again.
func (l Learned) NeedsRenewal(now int64) bool { return now-l.UsedAt > dayMillis }

// IsUnused reports whether an entry may give way to new ones.
func (l Learned) IsUnused(now int64) bool { return now-l.UsedAt > 3*dayMillis }

// Bytes is about the size of their JSON. It decides what applying a change of the catalog does, so it must not change.
func (all LearnedLabels) Bytes() (bytes int) {
	const perEntry, perTag = 48, 3
	for key, l := range all {
		bytes += jsonBytes(key)
		for period := range len(l.Former) + 1 {
			bytes += perEntry
			for _, tag := range l.TagsOf(period) {
				bytes += perTag + jsonBytes(tag)
			}
		}
	}
	return bytes
}

// jsonBytes counts six for each byte that JSON may escape.
func jsonBytes(text string) int {
	bytes := len(text)
	for _, c := range []byte(text) {
		if c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&' {
			bytes += 5
		}
	}
	return bytes
}
