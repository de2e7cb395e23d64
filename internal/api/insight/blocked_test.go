package insight

import (
	"testing"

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
