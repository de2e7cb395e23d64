package server

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyANodeThatCanHaveHadNoPeersFoundsItself(t *testing.T) {
	const own = "127.0.0.1:9500"
	assert.True(t, Config{}.foundsItself(own))
	assert.True(t, Config{Join: []string{own}, Expect: 1}.foundsItself(own))

	assert.False(t, Config{}.foundsItself("a:9500"))
	assert.False(t, Config{Join: []string{own, "127.0.0.1:9501"}, Expect: 1}.foundsItself(own))
	assert.False(t, Config{ClusterID: 7}.foundsItself(own))
	assert.False(t, Config{Expect: 3}.foundsItself(own), "the others may have had it as their only seed")
}
