//go:build slow

package cluster

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAQueryKeepsToOneOfTwoWritersWithTheSameTimes(t *testing.T) {
	t.Parallel()
	base, began := start(t, 1).Nodes[0].URL, time.Now().Add(-15*time.Minute).Truncate(10*time.Second).UnixMilli()
	for k := range int64(85) {
		at := began + k*10_000
		// Both lines name the series disk_io_time.
		lines := []string{fmt.Sprintf("disk,host=a io_time=%di %d", 1_000_000+10*k, at), fmt.Sprintf("disk_io,host=a time=%di %d", 10*k, at)}
		if k/7%4 == 3 {
			slices.Reverse(lines)
		}
		for _, line := range lines {
			postUntilFinal(t, base+"/api/v2/write?bucket=b&precision=ms", line)
		}
	}
	a := call("GET", base+"/api/v1/query?"+url.Values{"query": {"disk_io_time[20m]"}}.Encode(), "")
	require.Equal(t, http.StatusOK, a.status, a.body)
	var writers []bool
	for _, sample := range decode[reading](t, a).Data.Result[0].Values {
		writers = append(writers, len(fmt.Sprint(sample[1])) == len("1000000"))
	}
	require.LessOrEqual(t, len(slices.Compact(writers)), 2, "the answer changes between the writers")
}
