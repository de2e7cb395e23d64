package panel

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/lab/fleet"
)

// A host's first seconds have so few requests that 99% of them can end exactly with a bucket, below an empty one.
func TestAQuantileThatTiesMayLieAtEitherEndOfAnEmptyBucketAndNowhereElse(t *testing.T) {
	const origin = 1798804800000
	f, ties := fleet.New(fleet.Config{Tenants: 2, Hosts: 2000, Interval: 500 * time.Millisecond}), 0
	for _, h := range f.Hosts {
		of := scope{tenant: h.Tenant, hosts: []*fleet.Host{h}}
		for at := int64(origin + 1000); at < origin+10_000; at += 500 {
			low, high := quantile{0.99 - 1e-13, of}.eval(origin, at)["{}"], quantile{0.99 + 1e-13, of}.eval(origin, at)["{}"]
			if !(high > 1.01*low) {
				continue
			}
			ties++
			for value, right := range map[float64]bool{low: true, high: true, low * 0.999999: false, (low + high) / 2: false, high * 1.000001: false} {
				a, err := ParseAnswer(fmt.Appendf(nil, `{"status": "success", "data": {"result": [{"metric": {}, "values": [[%.3f, "%v"]]}]}}`, float64(at)/1000, value))
				require.NoError(t, err)
				err = Panel{hosts: 1, expr: quantile{0.99, of}}.Check(a, Range{at, at, 1}, Expectation{Origin: origin, Settled: at + 1})
				require.Equal(t, right, err == nil, "%v of %v to %v: %v", value, low, high, err)
			}
		}
	}
	require.Positive(t, ties)
}
