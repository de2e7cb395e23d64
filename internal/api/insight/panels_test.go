package insight

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWhichMetricsAPanelReadsWithoutNamingThem(t *testing.T) {
	for expr, want := range map[string]string{
		`{__name__=~"mem_(active|dirty)"}`:                  "mem_active",
		`{job="a", __name__ =~ 'mem_\\w+'}`:                 "mem_active",
		`rate(disk_${op}_bytes{a="$open"}[$open])`:          "disk_read_bytes",
		`disk_[[op]]_bytes + mem_$op`:                       "disk_read_bytes mem_active",
		`{"disk_${op:raw}_bytes", a="b"}`:                   "disk_read_bytes",
		`{__name__="mem_$op"}`:                              "mem_active",
		`info(x)`:                                           "target_info",
		`rate($open[5m])`:                                   "unknown",
		`{__name__=~"$open"}`:                               "unknown",
		`topk($op, x)`:                                      "",
		`sum by ($open) (x{${open}="j$open"} offset $open)`: "",
	} {
		patterns, unknown := namePatterns(fmt.Appendf(nil, `{"panels": [{"title": "j$op", "targets": [{"expr": %q}]}],
			"templating": {"list": [{"name": "op", "type": "custom"}, {"name": "open", "type": "query"}]}}`, expr))
		got := slices.DeleteFunc([]string{"disk_read_bytes", "junk", "mem_active", "target_info"}, func(metric string) bool {
			return !regexp.MustCompile("^(" + strings.Join(patterns, "|") + ")$").MatchString(metric)
		})
		if unknown {
			got = append(got, "unknown")
		}
		assert.Equal(t, want, strings.Join(got, " "), expr)
	}
}
