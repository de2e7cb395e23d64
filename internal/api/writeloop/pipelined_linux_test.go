package writeloop

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/conntrack"
	"github.com/harborlight/tidemark/internal/knownbug"
)

// A stall is a server that answers nothing until it is freed.
type stall struct {
	*crowd
	agent client
	free  func()
}

// startStall returns once the first of the requests has been read.
func startStall(t *testing.T, secure bool, requests string) stall {
	read, freed := make(chan struct{}, 2), make(chan struct{})
	c := startCrowd(t, secure, time.Hour, func(_ http.ResponseWriter, r *http.Request) {
		conntrack.MarkSeen(r.Context())
		if _, _ = io.Copy(io.Discard, r.Body); r.Method == http.MethodPost {
			conntrack.BodyRead(r.Context())
		}
		read <- struct{}{}
		<-freed
	})
	s := stall{c, c.dial().send(requests), sync.OnceFunc(func() { close(freed) })}
	t.Cleanup(s.free)
	<-read
	return s
}

func (s stall) isReported() (reported bool) {
	s.listener.Pipelined = func(tenant, _ string, _ time.Duration) { reported = tenant == "shop" }
	s.listener.CatchUp(s.t.Context())
	return reported
}

func TestAWriteBehindAnotherIsReportedUntilItIsServed(t *testing.T) {
	large := fmt.Sprintf("POST /write HTTP/1.1\r\nHost: tidemark\r\nContent-Length: %d\r\n\r\n%s", maxBodyBytes+1, strings.Repeat("x", maxBodyBytes+1))
	withAndWithoutTLS(t, func(t *testing.T, secure bool) {
		for _, sent := range [][2]string{{smallWrite + smallWrite}, {smallWrite, smallWrite}, {large, smallWrite}} {
			s := startStall(t, secure, sent[0])
			s.agent.send(sent[1])
			s.await(s.isReported)
			s.free()
			s.agent.answer()
			s.agent.answer()
			require.False(t, s.isReported())
		}
		for _, alone := range []string{smallWrite, smallWrite + "\r\n", large} {
			require.False(t, startStall(t, secure, alone).isReported())
		}
	})
}

func TestAWriteBehindAQueryIsReported(t *testing.T) {
	if knownbug.Open(t, "A25", "is not awaited") {
		return
	}
	require.True(t, startStall(t, false, query+smallWrite).isReported(), "it is not awaited")
}
