package layout

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The container image has nothing but the program, and a pager's time intervals may name any zone.
func TestTheProgramHasItsOwnTimeZones(t *testing.T) {
	list := exec.CommandContext(t.Context(), "go", "list", "-deps", "./cmd/tidemark")
	list.Dir = root
	packages, err := list.Output()
	require.NoError(t, err)
	require.Contains(t, strings.Fields(string(packages)), "time/tzdata")
}
