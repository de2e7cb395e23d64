package heartbeat

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/knownbug"
)

// These are the series of the site that the stories real-uplink and real-upgrade cut off.
const kubelet = "load pod=c0 instance=kubelet-c job=pods; load pod=c1 instance=kubelet-c job=pods; up instance=kubelet-c job=pods"

func TestASiteWhosePodsShareOneInstanceIsAwaited(t *testing.T) {
	assert.True(t, seemsSeveralAs("c", kubelet), "the site is taken for one host")
}

func TestAnUnnamedSiteWhosePodsShareOneInstanceIsAwaited(t *testing.T) {
	const symptom = "the site is taken for one host"
	if knownbug.Open(t, "U701", symptom) {
		return
	}
	assert.True(t, seemsSeveral(kubelet), symptom)
}
