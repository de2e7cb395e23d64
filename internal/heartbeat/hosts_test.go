package heartbeat

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/watermark"
)

func TestWhichSeriesAreOneHosts(t *testing.T) {
	up := func(job, instance string) []string {
		return []string{"__name__", "up", "job", job, "instance", instance}
	}
	system := func(instance string) []string { return []string{"__name__", "node_load1", "instance", instance} }
	for name, test := range map[string]struct {
		series  [][]string
		several bool
	}{
		"one host label":              {[][]string{{"host", "a", "pod", "1"}, {"hostname", "a", "pod", "2"}}, false},
		"two host labels":             {[][]string{{"host", "a"}, {"host", "b"}}, true},
		"one target":                  {[][]string{up("app", "a:80"), {"instance", "a:80"}}, false},
		"two names":                   {[][]string{up("app", "a:80"), up("db", "b:80")}, true},
		"two ports":                   {[][]string{up("app", "a:80"), up("db", "a:81")}, true},
		"and a system exporter":       {[][]string{up("app", "a:80"), up("node", "a:9100"), system("a:9100")}, false},
		"and two system exporters":    {[][]string{system("a:9100"), system("a:9101")}, true},
		"one job twice":               {[][]string{up("app", "a:80"), up("app", "a:81"), system("a:9100")}, true},
		"two hosts behind one target": {[][]string{{"host", "a", "instance", "g:80"}, {"host", "b", "instance", "g:80"}, {"instance", "g:80"}}, true},
		"one name, with two agents":   {[][]string{append(up("node", "a:80"), "agent", "1"), append(up("node", "a:80"), "agent", "2")}, true},
		"a scraper's host label":      {[][]string{{"host", "g", "instance", "a:80"}, {"host", "g", "instance", "b:80"}}, true},
		"a virtual host on two nodes": {[][]string{{"host", "www", "k8s_node_name", "a"}, {"host", "www", "k8s_node_name", "b"}}, true},
		"no name":                     {[][]string{{"pod", "1"}}, true},
	} {
		reversed := slices.Clone(test.series)
		slices.Reverse(reversed)
		for _, series := range [][][]string{test.series, reversed} {
			var all hosts
			for _, labels := range series { // As if each were in a partition of its own.
				var one hosts
				one.add(model.FromStrings(labels...))
				all.merge(one)
			}
			require.Equal(t, test.several, all.areSeveral(), name)
		}
	}
}

// Three hosts call their exporter by one name, and differ only in a label of their own. One has just moved to another node.
func TestHostsThatShareAnInstanceAreAwaitedAfterSomeSeriesHaveMoved(t *testing.T) {
	const symptom = "two hosts are taken for one"
	if knownbug.Open(t, "E519", symptom) {
		return
	}
	var left hosts
	for _, box := range []string{"a", "b"} {
		left.add(model.FromStrings("__name__", "load", "instance", "exporter:9100", "box", box))
	}
	require.False(t, tally{Tally: watermark.Tally{Series: 3, Silent: 2}, Hosts: &left}.isBelieved(), symptom)
}
