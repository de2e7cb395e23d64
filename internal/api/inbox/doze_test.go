package inbox

import (
	"bufio"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWritersNextRequestIsLeftUnreadUntilItIsWanted(t *testing.T) {
	const never = 24 * time.Hour
	in := listen(t)
	serve(t, in, &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			Wrote(r.Context(), never)
		}
	})})
	c := send(t, in, "")
	answers := bufio.NewReader(c)
	// dozes sends a request, and reports whether it took a CatchUp to have it answered.
	dozes := func(text string) (dozed bool) {
		fmt.Fprint(c, text)
		answered := make(chan error, 1)
		go func() {
			_, err := http.ReadResponse(answers, nil)
			answered <- err
		}()
		for {
			select {
			case err := <-answered:
				require.NoError(t, err)
				time.Sleep(10 * time.Millisecond) // A request that is there before its reader does not doze.
				return dozed
			case <-time.After(time.Millisecond):
			}
			in.dormitory.mu.Lock()
			waits := in.dormitory.bell != nil
			in.dormitory.mu.Unlock()
			if waits {
				dozed = true
				require.True(t, catchesUp(t, in, time.Minute))
			}
		}
	}
	require.False(t, dozes(request), "nothing is known of a new connection")
	for tries := 0; !dozes(request); tries++ {
		require.Less(t, tries, 1000)
	}

	dozes("GET / HTTP/1.1\r\nHost: tidemark\r\n\r\n")
	for range 10 {
		require.False(t, dozes(request), "a dashboard may be next")
	}
}
