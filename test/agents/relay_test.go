//go:build agents

package agents

import (
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/localcluster"
)

func TestTheRelayCountsSampledLinesExactly(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "T927", "the count of the sampled lines") {
		return
	}
	r := newRig(t, promptChecks)
	var issued struct{ Token string }
	r.call(t, "a", "POST", "/admin/tokens", `{"tenant": "a", "scopes": ["write"]}`, &issued)
	statsd, graphite := r.freeUDPAddress(), localcluster.FreeAddress()
	r.run([]string{"TIDEMARK_URL=http://" + r.http, "TIDEMARK_TOKEN=" + issued.Token, "STATSD_ADDRESS=" + statsd, "GRAPHITE_ADDRESS=" + graphite},
		filepath.Join(programs, "telegraf"), "--config", "../../deploy/telegraf-relay.conf")
	client, err := net.Dial("udp", statsd)
	require.NoError(t, err)
	defer client.Close()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		fmt.Fprint(client, "listening:1|g")
		require.Equal(t, "1", r.value(t, "a", "listening_value"))
	}, 2*time.Minute, time.Second)

	fmt.Fprint(client, strings.Repeat("sampled:1|c|@0.6\n", 60))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.Equal(t, "1", r.value(t, "a", "count(sampled_value)"))
	}, 2*time.Minute, time.Second)
	require.Equal(t, "100", r.value(t, "a", "round(increase(sampled_value[1h]))"), "the count of the sampled lines")
}
