package heartbeat

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/knownbug"
)

// Only a source of several machines is awaited when it falls silent. These are the series of the site that the stories
// real-uplink and real-upgrade cut off, where they show the false and the lost pages.
func TestASiteWhosePodsShareOneInstanceIsAwaited(t *testing.T) {
	const symptom = "the site is taken for one host"
	if knownbug.Open(t, "U701", symptom) {
		return
	}
	const target = " instance=kubelet-c job=pods"
	assert.True(t, seemsSeveral("load pod=c0"+target+"; load pod=c1"+target+"; load pod=c2"+target+"; up"+target), symptom)
}
