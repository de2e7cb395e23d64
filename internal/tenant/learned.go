package tenant

import "errors"

// ErrLearnedFull says that a tenant has no room for more learned labels.
var ErrLearnedFull = errors.New("the tenant has no room left in the catalog for its senders' labels")

// LearnedLabels are those that a series gets because of an earlier request than its own: the tags of a Datadog host, and
// the label that keeps a sender apart from another. The key names who gets them. The map is never changed in place.
type LearnedLabels map[string]Learned

// Learned is what one host or stream gets.
type Learned struct {
	Tags []string `json:"tags,omitempty"`
	// UsedAt is at most about a day before it was last needed.
	UsedAt int64 `json:"used_at"`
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
		bytes += perEntry + jsonBytes(key)
		for _, tag := range l.Tags {
			bytes += perTag + jsonBytes(tag)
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
