package heartbeat_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/heartbeat/heartbeatpb"
)

func TestAPauseIsShortWhereverInASecondItBegins(t *testing.T) {
	for length, isShort := range map[time.Duration]bool{6 * sec: true, 6*sec + 3*step: false} {
		for phase := time.Duration(0); phase < sec; phase += step {
			bubble.Test(t, func(t *testing.T) {
				c := newCluster(t, 3, 4)
				c.run(10*sec + phase)
				c.nodes[0].pause()
				c.run(length)
				resumes := false
				c.onCall = func(_ *node, body []byte) {
					var m heartbeatpb.Message
					resumes = resumes || (proto.Unmarshal(body, &m) == nil && m.GetHeartbeat().GetResumes() != 0)
				}
				c.nodes[0].resume()
				c.run(2 * sec)
				require.Equal(t, isShort, resumes, "%v, from %v into a second", length, phase)
			})
		}
	}
}
