package insight

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestABlockIgnoresOnlyTheSpacesOutsideStrings(t *testing.T) {
	for expr, want := range map[string]string{
		"sum by (a) (\n\tup )":          "sumby(a)(up)",
		`up{ a = "x y", b = 'x " y' }`:  `up{a="x y",b='x " y'}`,
		`up{ a = "x \" y\\" , b = "" }`: `up{a="x \" y\\",b=""}`,
		"up{ a = `x \\` }":              "up{a=`x \\`}",
	} {
		assert.Equal(t, want, withoutSpaces(expr))
	}
}

func TestAQuoteInACommentOpensNoString(t *testing.T) {
	for expr, want := range map[string]string{
		"# it's all\nsum by (a) (up{b='x y'})": "#it'sallsumby(a)(up{b='x y'})",
		"# 5\" \\\rup { b = \"x y\" }":         `#5"\up{b="x y"}`,
		`up{a="# x", b="y z"} # "c d"`:         `up{a="# x",b="y z"}#"cd"`,
	} {
		assert.Equal(t, want, withoutSpaces(expr))
	}
}

// One pass takes milliseconds. A scan from each quote to the end takes minutes.
func TestQuotesThatNeverCloseAreCheckedQuickly(t *testing.T) {
	for _, start := range []string{"up # ", "up "} {
		began := time.Now()
		withoutSpaces(start + strings.Repeat(`\" `, 80_000))
		assert.Less(t, time.Since(began), 20*time.Second)
	}
}
