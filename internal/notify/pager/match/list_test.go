package match

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAListIsReadAsItWasMeantOrRefused(t *testing.T) {
	for text, want := range map[string]string{
		`{env!="prod", alertname="Slow"}`: `env false true "prod";alertname false false "Slow";`,
		`env != prod , job =~ api.* ,`:    `env false true "prod";job true false "api.*";`,
		`{"a,b"!~"x{1,2}\"=y"}`:           `a,b true true "x{1,2}\"=y";`,
		`alertname=Disk Full`:             `alertname false false "Disk Full";`,
		`env!="prod" alertname="Slow"`:    "",
		`env!=prod alertname=Slow`:        "",
		`env!=prod,dev`:                   "",
		`env!==prod`:                      "",
		`Slow{env!="prod"}`:               "",
		`{env!="prod"`:                    "",
		`env!="prod`:                      "",
		`env!=prod}`:                      "",
		`env!=“prod”`:                     "",
		`env!='prod'`:                     "",
		"env != `prod`":                   "",
		`“env!=prod”`:                     "",
		`'env!=prod'`:                     "",
		"`env!=prod`":                     "",
		`'env'!=prod`:                     "",
		`(env!=prod)`:                     "",
		`k8s.io/größe-2=a`:                `k8s.io/größe-2 false false "a";`,
		`env!=prod”`:                      "",
		`env!=«prod»`:                     "",
		`team=Bob's own`:                  `team false false "Bob's own";`,
		"env!=prod\u200b":                 "",
		"env!=\ufeffprod":                 "",
		"env!=prod\ufe0f":                 "",
		"env!=prod\u3164":                 "",
		`env!=prod’`:                      "",
		`env!=‹prod›`:                     "",
		`env!=「prod」`:                     "",
		`env!="prod’"`:                    `env false true "prod’";`,
		`{}`:                              "",
	} {
		matchers, err := ParseList(text)
		got := ""
		for _, m := range matchers {
			got += fmt.Sprintf("%s %t %t %q;", m.Name, m.Regex, m.Negated, m.Value)
		}
		require.Equal(t, want, got, text)
		require.Equal(t, want == "", err != nil, text)
	}
}

func TestOneMatcherIsNotAList(t *testing.T) {
	_, err := Parse(`{env!="prod", alertname="Slow"}`)
	require.ErrorContains(t, err, "stray quote")
}
