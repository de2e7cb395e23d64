package match

import (
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// A silence of 16 KiB can have thousands, and each takes twenty times as much in memory as it does encoded.
func TestPlainMatchersCountForTheirMemory(t *testing.T) {
	l, err := Compile(slices.Repeat([]*pagerstate.Matcher{{Name: "a", Value: "b"}}, 2000))
	require.NoError(t, err)
	require.Greater(t, l.Bytes(), 2000*int(unsafe.Sizeof(pagerstate.Matcher{})))
}
