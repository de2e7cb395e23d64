package watermark

import (
	"fmt"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// IsSilence reports whether a cause is a Wait's.
func (c Cause) IsSilence() bool {
	return c.Reason == ReasonSourceSilent || c.Reason == ReasonRestored || c.Reason == ReasonLostWithNodes || c.Reason == ReasonTokenExpired
}

// IsSilence reports whether one of the outlook's troubles is a Wait's.
func (o *Outlook) IsSilence(t Trouble) bool {
	return slices.ContainsFunc(o.Waits, func(w Wait) bool {
		if t.Via == model.AnySource || model.WithSites(t.Via) == w.Trouble.Via {
			w.Trouble.Via = t.Via
		}
		t.Span, t.Strays, t.Drops = w.Trouble.Span, w.Trouble.Strays, w.Trouble.Drops
		return t == w.Trouble
	})
}

// ForTenant returns the wait without the addresses of nodes, which only administrators are told.
func (w Wait) ForTenant() Wait {
	if len(w.Nodes) > 0 {
		w.Nodes = []string{fmt.Sprintf("%d of Tidemark's nodes", len(w.Nodes))}
	}
	return w
}

// Remedy says what the tenant can do about the wait.
func (w Wait) Remedy() string {
	const release = " If they are gone for good, run `tidemark release`, or use the button on the Alerts page, " +
		"and the withheld alerts are judged without them."
	switch w.Reason {
	case ReasonTokenExpired:
		return "Give the sender a new token, and its alerts catch up. If it is not wanted, delete the old token."
	case ReasonRestored:
		return "Point the senders at this cluster." + release
	case ReasonLostWithNodes:
		return "Check whether the silent hosts are up. Once they get through, the alerts catch up." + release
	}
	return "Check the source's senders and their network. Once they get through, the alerts catch up." + release
}
