package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOthersTextCannotSteerTheTerminal(t *testing.T) {
	const name = "a\x1b[2J\u009b\r\u202eb \U0001F9D1\u200d\U0001F680"
	var shown strings.Builder
	fmt.Fprintf(plainText{&shown}, "warning: %s\nforged\n", name)
	require.Equal(t, "warning: a [2J   b \U0001F9D1\u200d\U0001F680\n  forged\n", shown.String())
	require.Equal(t, "one two", oneLine("one\ntwo"))
}
