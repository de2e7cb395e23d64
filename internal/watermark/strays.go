package watermark

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

// Strays are the series of a site that do not keep to its number. Each intake finds a site by itself, and until then counts
// its requests to the common source. But a series shows its own origin, whichever intake has taken it.
// The zero value has no series.
type Strays struct {
	// Common is the number of the site's common source.
	Common uint32
	// The site is known by Address, or else by Labels, as in "region=eu,site=a".
	Address model.SenderTag
	Labels  string
	// A series that was written after WrittenBy has not fallen silent with the site.
	WrittenBy int64
}

func (s *State) straysOf(d *doubt) Strays {
	c := d.source
	if c == nil || c.token != "" || !c.isSite() || s.version < versionSites {
		return Strays{}
	}
	strays := Strays{Common: model.SourceID(c.common()), WrittenBy: never}
	if !d.closed {
		strays.WrittenBy = d.began + Recent // Its last requests may all have gone to intakes that do not know it.
	}
	if origin := strings.TrimPrefix(c.name, model.SiteName(c.common(), "")); strings.Contains(origin, "=") {
		strays.Labels = origin
	} else {
		strays.Address = model.TagAddress(origin)
	}
	return strays
}

// hasStray reports whether a series would keep to the trouble's source, if every intake had known that site.
func (t Trouble) hasStray(e Evidence) bool {
	s := t.Strays
	if s.Common == 0 || e.At > s.WrittenBy || e.Sender.Address() != s.Address {
		return false
	}
	if !model.SameSource(e.Via, s.Common) && !model.SameSource(e.Via, t.Via) {
		return false
	}
	return hasOrigin(e.Labels, s.Labels)
}

// hasOrigin reports whether a series has the labels in a site's name. A value may have commas, so the series' own says
// where it ends. A long name has been clipped, and then what is left of it must fit.
func hasOrigin(labels model.Labels, origin string) bool {
	rest, clipped := strings.CutSuffix(origin, "…")
	for rest != "" {
		name, _, hasValue := strings.Cut(rest, "=")
		if !hasValue {
			return clipped
		}
		own := name + "=" + string(labels.Get(name))
		next, hasMore := strings.CutPrefix(rest, own+",")
		if !hasMore || (next == "" && !clipped) {
			return rest == own || (clipped && strings.HasPrefix(own, rest))
		}
		rest = next
	}
	return true
}

// NeedsLabels reports whether Evidence must have a series' labels.
func (o *Outlook) NeedsLabels() bool {
	return slices.ContainsFunc(o.Troubles, func(t Trouble) bool { return t.Strays.Labels != "" })
}

func (s Strays) append(b []byte) []byte {
	b = binary.LittleEndian.AppendUint32(b, s.Common)
	return codec.AppendString(codec.AppendVarints(b, int64(s.Address), s.WrittenBy), s.Labels)
}

func readStrays(r *codec.Reader) Strays {
	return Strays{Common: r.Uint32(), Address: model.SenderTag(r.Varint()), WrittenBy: r.Varint(), Labels: r.Text()}
}
