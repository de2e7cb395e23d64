package query_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// Both halves skip every other scrape from 600 s on. One stops that at 780 s, so it has two points in each range from 802 s on.
func TestAPairHasARateAsSoonAsOneHalfStopsSkippingScrapes(t *testing.T) {
	p := newPairedNode(t)
	for host, halves := range [][2]string{{"a", "b"}, {"b", "a"}} {
		for n, c := range []struct{ phase, until float64 }{{7, 780}, {0, 900}} {
			times := slices.DeleteFunc(scrapeTimes(15, c.phase, 1200), func(at float64) bool {
				return at > 600 && at < c.until && int(at/15)%2 == 1
			})
			p.send(fmt.Sprint("x", host), "h", halves[n], func(at float64) float64 { return at }, times...)
		}
		for at := 802.0; at < 960; at += 2 {
			assert.InDeltaSlice(t, []float64{1}, p.at(fmt.Sprintf("rate(x%d[30s]) or on () vector(0)", host), at), 0.01, "at %v s", at)
		}
	}
}
