//go:build slow

package cluster

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// deafen has the kernel drop every packet that comes for a connection.
func deafen(t *testing.T, c net.Conn) {
	raw, err := c.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, raw.Control(func(fd uintptr) {
		require.NoError(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
	}))
}

// A sender's write at 10 s is stored, but no packet gets back to it. It tries again at 28 s, and its host then dies.
func TestASenderThatNeverGetsItsAnswerPagesOnlyOnceItsHostDies(t *testing.T) {
	t.Parallel()
	const lost, retries = 10, 28
	r := startScrapeRig(t, 1, `{"lateness_seconds": 8, "retry_horizon_seconds": 30}`)
	r.sender(0, func(at int64) []prompb.TimeSeries { return []prompb.TimeSeries{r.point(at, 1, "load", "host", "b")} })
	line := func(second int64) string { return fmt.Sprintf("cpu,host=a load=1 %d000000\n", r.began+second*1000) }
	deliver := func(lines string) {
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, http.StatusNoContent, call("POST", r.node.URL+"/api/v2/write", lines).status)
		})
	}
	for second := range int64(lost) {
		r.until(second)
		deliver(line(second))
	}
	r.until(lost)
	c, err := net.Dial("tcp", strings.TrimPrefix(r.node.URL, "http://"))
	require.NoError(t, err)
	defer c.Close()
	deafen(t, c)
	_, err = fmt.Fprintf(c, "POST /api/v2/write HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s", c.RemoteAddr(), len(line(lost)), line(lost))
	require.NoError(t, err)
	r.until(lost + 3)
	r.put(`{name: g, interval: 1s, rules: [{alert: NoData, expr: 'load unless on () count_over_time({host="a"}[3s])'}]}`)

	r.until(retries)
	require.NotContains(t, r.pages(), "NoData", "a false page")
	var backlog string
	for second := int64(lost); second <= retries; second++ {
		backlog += line(second)
	}
	deliver(backlog)
	eventually(t, func(t *assert.CollectT) { require.Regexp(t, "NoData fires from 3[12] s", r.pages()) })
}
