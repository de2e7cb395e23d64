package heartbeat

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/knownbug"
)

func TestHostsThatShareTheNameInInstanceAreSeveral(t *testing.T) {
	for name, request := range map[string]string{
		"a pod on each":        "up instance=x:9100 node=n# pod=p#; memory instance=x:9100 node=n# pod=p#",
		"kubelets":             "memory instance=x:443 node=n# pod=p#; up instance=x:443 node=n#",
		"forwarded ports":      "up instance=x:910# node=n#; memory instance=x:910# node=n#",
		"ports alone":          "memory job=node instance=x:910#",
		"pods alone":           "up instance=x:9100 pod=p#",
		"a job for each":       "up instance=x:910# job=j# node=n#",
		"numbered nodes":       "memory instance=x node=# pod=p#",
		"with a relay's tag":   "up host=relay instance=x:910# node=n#",
		"a label of their own": "up instance=x box=b# pod=p#",
	} {
		for _, between := range []string{"|", ";"} {
			both := strings.ReplaceAll(request, "#", "1") + between + strings.ReplaceAll(request, "#", "2")
			assert.True(t, seemsSeveral(both), "%s: %s", name, both)
		}
	}
	for _, requests := range []string{
		"memory instance=x pod=p1 box=a | memory instance=x pod=p2 box=b",
		"memory host=relay pod=p1 box=a | memory host=relay pod=p2 box=b",
		"memory instance=localhost:9100 box=a | memory instance=localhost:9100 box=b",
		"up instance=x | up instance=x box=a | up instance=x box=b",
	} {
		assert.True(t, seemsSeveral(requests), requests)
	}
}

func TestTheLabelsOfOneHostsMetricsMakeNoSite(t *testing.T) {
	for name, requests := range map[string]string{
		"a split scrape":     "cpu @ cpu=0 mode=idle; cpu @ cpu=0 mode=user | cpu @ cpu=1 mode=idle; cpu @ cpu=1 mode=user | go @; up @",
		"split by device":    "read @ device=a; written @ device=a | read @ device=b; written @ device=b | up @",
		"NUMA nodes":         "go @; free @ node=0; free @ node=1; up @",
		"split by NUMA node": "free @ node=0 | free @ node=1 | up @",
	} {
		for _, target := range []string{"job=node instance=web1:9100", "instance=localhost:9100 env=prod", "host=a"} {
			assert.False(t, seemsSeveral(strings.ReplaceAll(requests, "@", target)), "%s of %s", name, target)
		}
	}
}

func TestAWebServersVirtualHostsMakeNoSite(t *testing.T) {
	for requests, several := range map[string]bool{
		"go @; nginx_vts_requests @ host=shop; nginx_vts_requests @ host=blog; up @":   false,
		"up @ | caddy_http_requests @ host=shop | caddy_http_requests @ host=blog":     false,
		"go @; nginx_up @ host=a; cpu @ host=a; nginx_up @ host=b; cpu @ host=b; up @": true,
		"nginx_requests host=a | nginx_requests host=b":                                true,
	} {
		assert.Equal(t, several, seemsSeveral(strings.ReplaceAll(requests, "@", "job=web instance=web1:9913")), requests)
	}
}

func TestVirtualHostsMakeNoSite(t *testing.T) {
	if knownbug.Open(t, "T861", "taken for a site") {
		return
	}
	const scrape = "go instance=a; requests instance=a host=shop; requests instance=a host=blog; up instance=a"
	assert.False(t, seemsSeveral(scrape), "taken for a site")
}
