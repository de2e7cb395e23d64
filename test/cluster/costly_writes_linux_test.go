//go:build slow

package cluster

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

func protoField(number protowire.Number, parts ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), bytes.Join(parts, nil))
}

// longAttributes returns OTLP attributes whose values, lists of the number 5e-324, take 30 times more room as text.
func longAttributes(number protowire.Number, textBytes int) []byte {
	const perAttribute, textPerNumber = 300, 327
	tiny := protowire.AppendFixed64(protowire.AppendTag(nil, 4, protowire.Fixed64Type), math.Float64bits(5e-324))
	attribute := protoField(number, protoField(1, []byte("k")), protoField(2, protoField(5, bytes.Repeat(protoField(1, tiny), perAttribute))))
	return bytes.Repeat(attribute, textBytes/(perAttribute*textPerNumber))
}

func TestOneSmallOTLPRequestStaysWithinMemory(t *testing.T) {
	t.Parallel()
	const memoryMiB = 1024
	c := startWatched(t, 1, memoryMiB)
	token := c.tenant(t, "culprit", "write")
	// A request may take an eighth of --memory. Each of the two lists of attributes is a little under that.
	const text = memoryMiB << 20 / 8 * 3 / 4
	point := protoField(1, longAttributes(7, text))
	body := gzipText(protoField(1, protoField(1, longAttributes(1, text)), protoField(2, protoField(2, protoField(1, []byte("m")), protoField(5, point)))))
	a := call("POST", c.url()+"/v1/metrics", body, bearer(token, "Content-Type", "application/x-protobuf", "Content-Encoding", "gzip")...)
	t.Logf("one request of %d bytes got %d: %.150s", len(body), a.status, a.body)
	c.requireWithinMemory(t)
}

// The one attribute of each request takes 1 MiB as it is sent, and 31 once it is spelled out.
func TestManyOTLPAttributesStayWithinMemory(t *testing.T) {
	t.Parallel()
	c := startWatched(t, 1, 512)
	token := c.tenant(t, "culprit", "write")
	tiny := protowire.AppendFixed64(protowire.AppendTag(nil, 4, protowire.Fixed64Type), math.Float64bits(5e-324))
	attribute := protoField(1, protoField(1, []byte("k")), protoField(2, protoField(5, bytes.Repeat(protoField(1, tiny), 90_000))))
	body := gzipText(protoField(1, protoField(1, attribute)))
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	client := floodClient(t)
	statuses := sendWithoutPause(ctx, 60, func(int) int {
		return statusOfRequest(ctx, client, "POST", c.url()+"/v1/metrics", body, bearer(token, "Content-Type", "application/x-protobuf", "Content-Encoding", "gzip")...)
	})()
	t.Logf("requests of %d bytes got %v", len(body), statuses)
	c.requireWithinMemory(t)
}

// One series with 65,536 references to one label is dropped. The list of its labels must not be held while the other is stored.
func TestADroppedSeriesHoldsNoMemory(t *testing.T) {
	t.Parallel()
	c := startWatched(t, 1, 512)
	token := c.tenant(t, "culprit", "write")
	symbols := bytes.Join([][]byte{protoField(4), protoField(4, []byte("__name__")), protoField(4, []byte("m"))}, nil)
	sample := protowire.AppendVarint(protowire.AppendTag(nil, 2, protowire.VarintType), uint64(time.Now().UnixMilli()))
	wide := protoField(5, protoField(1, bytes.Repeat([]byte{2, 2}, 1<<16+1)))
	body := gzipText(bytes.Join([][]byte{symbols, wide, protoField(5, protoField(1, []byte{1, 2}), protoField(2, sample))}, nil))
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	client := floodClient(t)
	statuses := sendWithoutPause(ctx, 1000, func(int) int {
		return statusOfRequest(ctx, client, "POST", c.url()+"/api/v1/write", body,
			bearer(token, "Content-Type", "application/x-protobuf;proto=io.prometheus.write.v2.Request", "Content-Encoding", "gzip")...)
	})()
	t.Logf("requests of %d bytes got %v", len(body), statuses)
	c.requireWithinMemory(t)
}

// Each connection sends one large body, and then only the headers of another. That takes the first one's buffer out of
// its pool for a minute.
func TestAStalledUploadHoldsOnlyWhatItIsChargedFor(t *testing.T) {
	t.Parallel()
	c := startWatched(t, 1, 1024)
	culprit, honest := c.tenant(t, "culprit", "write"), c.tenant(t, "honest", "write")
	size := 31 << 20
	junk := bytes.Repeat([]byte{1}, size)
	began := time.Now()
	for stalled := 0; stalled < 200 && size > 1<<20 && time.Since(began) < 45*time.Second; stalled++ {
		head := fmt.Sprintf("POST /api/v1/write HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", culprit, size)
		conn := dialUntilEnd(t, c.address())
		_, _ = io.WriteString(conn, head)
		_, _ = conn.Write(junk[:size])
		resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		_, _ = io.Copy(io.Discard, resp.Body)
		_, _ = io.WriteString(conn, head)
		if resp.StatusCode == http.StatusServiceUnavailable {
			size /= 2
		}
		time.Sleep(20 * time.Millisecond)
	}
	time.Sleep(3 * time.Second)
	c.requireRoomFor(t, honest)
	c.requireWithinMemory(t)
}

// A deletion's form is read before the tenant's limit on deletions applies.
func TestUnfinishedDeletionsAreCharged(t *testing.T) {
	t.Parallel()
	c := startWatched(t, 1, 256)
	token := c.tenant(t, "culprit", "delete")
	request := fmt.Sprintf("POST /api/v1/admin/tsdb/delete_series HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n"+
		"Content-Type: application/x-www-form-urlencoded\r\nContent-Length: 1000000\r\n\r\nx=%s", token, strings.Repeat("x", 990_000))
	for range 600 {
		conn := dialUntilEnd(t, c.address())
		_ = conn.SetWriteDeadline(time.Now().Add(5 * time.Second))
		_, _ = io.WriteString(conn, request)
	}
	time.Sleep(2 * time.Second)
	c.requireWithinMemory(t)
}

// linesWithOwnNames returns lines for new series whose 63 labels all have names of their own. They are within every default limit.
func linesWithOwnNames(first, series int) string {
	var lines []byte
	at := time.Now().UnixMilli()
	for i := first; i < first+series; i++ {
		lines = append(lines, 'm')
		for n := range 63 {
			lines = append(strconv.AppendInt(append(lines, ','), int64(i*63+n), 36), "=1"...)
		}
		lines = fmt.Appendf(lines, " v=1 %d\n", at)
	}
	return string(lines)
}

// Such a series takes 9,000 bytes in the index of every replica.
func TestSeriesWithManyNewLabelsCannotTakeAllReplicasOverTheirMemory(t *testing.T) {
	t.Parallel()
	const perRequest = 30_000
	c := startWatched(t, 3, 512)
	culprit, honest := c.tenant(t, "culprit", "write"), c.tenant(t, "honest", "write")
	var all sync.WaitGroup
	for i, n := range c.nodes {
		body := linesWithOwnNames(i*perRequest, perRequest)
		all.Go(func() {
			a := call("POST", n.URL+"/api/v2/write?precision=ms", body, bearer(culprit)...)
			t.Logf("a request of %d MiB got %d %.200s", len(body)>>20, a.status, a.body)
		})
	}
	all.Wait()
	time.Sleep(15 * time.Second)
	for _, n := range c.nodes {
		t.Logf("%s has %d MiB resident", n.Name, statusOf(n.PID()).VmRSS>>20)
	}
	c.requireRoomFor(t, honest)

	// A container's limit would have killed each node by now. It is no better when it comes back.
	n := c.nodes[0]
	n.Kill()
	require.NoError(t, n.Restart(patiently(t)))
	time.Sleep(15 * time.Second)
	t.Logf("after a restart, %s has %d MiB resident", n.Name, statusOf(n.PID()).VmRSS>>20)
	c.requireWithinMemory(t)
}

// requireRoomFor has a tenant create a series. On a starved machine any write can run out of time, but none may be refused for memory.
func (c *watchedCluster) requireRoomFor(t *testing.T, token string) {
	for began := time.Now(); ; time.Sleep(time.Second) {
		a := call("POST", c.url()+"/api/v2/write", "load,host=new value=1", bearer(token)...)
		if a.status == http.StatusNoContent {
			return
		}
		require.Regexp(t, "(unavailable|overload): ", a.body, "another tenant's new series")
		require.Less(t, time.Since(began), time.Minute, a.body)
	}
}
