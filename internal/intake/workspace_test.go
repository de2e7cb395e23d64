package intake_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/intake/decode"
)

func TestARequestIsDecodedAgainOnlyIfALeaderAsks(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		calls := 0
		write := func(metric func() string) error {
			calls = 0
			at := time.Now().UnixMilli()
			decoder := func(_ []byte, b *decode.Builder) error {
				calls++
				b.Label([]byte("__name__"), []byte(metric()))
				b.Point(at, 1)
				b.End()
				return nil
			}
			_, err := c.intake.Accept(t.Context(), intake.Request{Tenant: "t", Body: strings.NewReader("x"), Length: 1, Decoder: decoder})
			return err
		}
		for _, want := range []int{2, 1} {
			require.NoError(t, write(func() string { return "up" }))
			require.Equal(t, want, calls)
		}
		require.ErrorContains(t, write(func() string { return fmt.Sprint("fickle", calls) }), "send it again")
	})
}
