//go:build kubernetes

package chart

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
)

const (
	adminToken = "a-token-for-the-administrator"
	upgrade    = "helm upgrade t " + chart + " --reuse-values "
	tenants    = 24
)

// A release is the chart's cluster, and a sender that writes to it all along.
type release struct {
	*kubelet
	mu sync.Mutex
	// acknowledged counts the rounds in which every tenant's point was stored.
	acknowledged int
}

// readyPods returns their names.
func (r *release) readyPods() (names []string) {
	r.each(func(p *process) {
		if p.ready {
			names = append(names, p.name)
		}
	})
	return names
}

// call asks any pod that is ready, as the service would.
func (r *release) call(method, path, tenant, body string, answer any) error {
	pods := r.readyPods()
	if len(pods) == 0 {
		return fmt.Errorf("no pod is ready")
	}
	request, _ := http.NewRequest(method, "http://"+r.address(pods[rand.IntN(len(pods))], "9400")+path, strings.NewReader(body))
	request.Header = http.Header{"Authorization": {"Bearer " + adminToken}, "X-Scope-Orgid": {tenant}}
	response, err := (&http.Client{Timeout: 10 * time.Second}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("%s: %s", response.Status, text)
	} else if answer == nil || err != nil {
		return err
	}
	return json.Unmarshal(text, answer)
}

func (r *release) write(ctx context.Context) {
	for round := 0; ; round++ {
		var tenantsDone sync.WaitGroup
		for i := range tenants {
			point := fmt.Sprintf("round,number=%d seen=1 %d", round, time.Now().Unix())
			tenantsDone.Go(func() {
				for r.call("POST", "/api/v2/write?precision=s", fmt.Sprint("t", i), point, nil) != nil && ctx.Err() == nil {
					time.Sleep(200 * time.Millisecond)
				}
			})
		}
		if tenantsDone.Wait(); ctx.Err() != nil {
			return
		}
		r.mu.Lock()
		r.acknowledged++
		r.mu.Unlock()
		time.Sleep(time.Second)
	}
}

func (r *release) rounds() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.acknowledged
}

// check waits for two more rounds of writes, and then for a complete answer with every point that was acknowledged.
func (r *release) check(step string) {
	r.t.Helper()
	want := r.rounds() + 2
	eventually(r.t, func(t *assert.CollectT) { require.GreaterOrEqual(t, r.rounds(), want, "writes do not go on %s", step) })
	for i := range tenants {
		var answer struct {
			Data struct {
				Result []struct{ Metric struct{ Number string } }
			}
		}
		eventually(r.t, func(t *assert.CollectT) {
			require.NoError(t, r.call("GET", "/api/v1/query?partial_response=false&query=last_over_time(round_seen[1h])", fmt.Sprint("t", i), "", &answer))
		})
		found := map[string]bool{}
		for _, series := range answer.Data.Result {
			found[series.Metric.Number] = true
		}
		for round := range want {
			require.True(r.t, found[fmt.Sprint(round)], "tenant %d lacks round %d %s", i, round, step)
		}
	}
	r.t.Logf("%s: all %d rounds are there", step, want)
}

type node struct {
	ID, Peer, State, Zone       string
	Replicas, Arriving, Leaving int
}

// settle waits until so many pods are ready members with replicas, and every partition has one in each zone.
func (r *release) settle(pods int) (nodes []node) {
	r.t.Helper()
	eventually(r.t, func(t *assert.CollectT) {
		require.Len(t, r.readyPods(), pods)
		require.NoError(t, r.call("GET", "/admin/nodes", "", "", &nodes))
		require.Len(t, nodes, pods)
		zoneOf := map[string]string{}
		for _, n := range nodes {
			require.True(t, n.State == "up" && n.Replicas > 0 && n.Arriving+n.Leaving == 0, "%+v", n)
			zoneOf[n.ID] = n.Zone
		}
		var partitions []struct{ Replicas []string }
		require.NoError(t, r.call("GET", "/admin/partitions", "", "", &partitions))
		for _, p := range partitions {
			var zones []string
			for _, id := range p.Replicas {
				zones = append(zones, zoneOf[id])
			}
			require.ElementsMatch(t, []string{"a", "b", "c"}, zones)
		}
	})
	return nodes
}

func (r *release) tidemark(pod string, args ...string) string {
	r.t.Helper()
	out, err := exec.Command(filepath.Join(r.bin, "tidemark-faults"), append(args, "--token", adminToken, "--url", r.address(pod, "9400"))...).CombinedOutput()
	require.NoError(r.t, err, "%s", out)
	return string(out)
}

func (r *release) processes() map[string]int {
	ids := map[string]int{}
	r.each(func(p *process) { ids[p.name] = p.Process.Pid })
	return ids
}

func install(t *testing.T) *release {
	r := &release{kubelet: startKubelet(startPlane(t))}
	room := core.ResourceList{"cpu": resource.MustParse("4"), "memory": resource.MustParse("16Gi"), "pods": resource.MustParse("10")}
	for i := range 12 {
		name := fmt.Sprint("machine-", i)
		_, err := r.CoreV1().Nodes().Create(t.Context(), &core.Node{
			ObjectMeta: meta.ObjectMeta{Name: name, Labels: map[string]string{core.LabelHostname: name, core.LabelTopologyZone: string(rune('a' + i%3))}},
			Status:     core.NodeStatus{Capacity: room, Allocatable: room},
		}, meta.CreateOptions{})
		require.NoError(t, err)
	}
	r.must(`echo '{"apiVersion": "storage.k8s.io/v1", "kind": "StorageClass", "metadata": {"name": "folders"},
		"provisioner": "example.com/folders", "allowVolumeExpansion": true}' | kubectl create -f -
		kubectl create secret generic tidemark --from-literal=admin-token=` + adminToken + ` --from-literal=cluster-secret=a-secret-shared-by-the-nodes
		helm install t ` + chart + ` --set nodes=9,externalURL=none,storage.className=folders,storage.size=1024Mi \
			--set 'zones={a,b,c}' --set 'extraArgs={--partitions=24,--memory=1GiB}'`)
	id := regexp.MustCompile(`[0-9a-f]{16}`).FindString(r.tidemark("t-a-0", "init", "--nodes", "9", "--wait", waitLimit.String()))
	r.must(upgrade + "--set-string clusterID=" + id)
	r.settle(9)
	return r
}

func TestInKubernetesNoPointIsLostWhileZonesStopAndTheClusterChanges(t *testing.T) {
	r := install(t)
	var sender sync.WaitGroup
	t.Cleanup(sender.Wait)
	sender.Go(func() { r.write(t.Context()) })
	r.check("after the installation")
	first := r.processes()
	for _, zone := range []string{"a", "b", "c"} {
		r.stopZone(zone)
	}

	r.must(upgrade + "--set nodes=12")
	nodes := r.settle(12)
	r.check("after growing")
	for _, zone := range []string{"a", "b", "c"} {
		for _, n := range nodes {
			if n.Peer == r.address("t-"+zone+"-3", "9500") {
				r.tidemark("t-a-0", "node", "remove", n.ID)
			}
		}
	}
	r.must(upgrade + "--set nodes=9 && kubectl delete pvc data-t-a-3 data-t-b-3 data-t-c-3 state-t-a-3 state-t-b-3 state-t-c-3")
	r.settle(9)
	r.check("after shrinking")

	// The refusal's own commands are the way to larger disks.
	refusal, err := r.sh(upgrade + "--set storage.size=2Gi")
	require.Error(t, err)
	steps := regexp.MustCompile(`(?m)^ +kubectl .*$`).FindAllString(refusal, -1)
	require.Len(t, steps, 2, refusal)
	r.must(strings.Join(append(steps, upgrade+"--set storage.size=2Gi"), "\n"))
	require.Equal(t, 9, strings.Count(r.must("kubectl get pvc -o jsonpath='{..spec.resources.requests.storage}'"), "2Gi"))
	r.check("after growing the disks")

	r.must(upgrade + "--set podAnnotations.changed=once")
	r.check("after a change of the pods")
	require.Equal(t, first, r.processes(), "a pod was restarted that nobody had deleted")
	for pod := range first {
		r.must("kubectl delete pod " + pod)
		r.settle(9)
	}
	require.Equal(t, 9, strings.Count(r.must("kubectl get pods -o jsonpath='{..annotations.changed}'"), "once"))
	r.check("after the roll")
}

// stopZone pauses the pods on a zone's machines until every partition is led from another, and has taken writes.
func (r *release) stopZone(zone string) {
	signal := func(s syscall.Signal) {
		r.each(func(p *process) {
			if p.zone == zone {
				assert.NoError(r.t, p.Process.Signal(s))
			}
		})
	}
	zoneOf := map[string]string{}
	for _, n := range r.settle(9) {
		zoneOf[n.ID] = n.Zone
	}
	signal(syscall.SIGSTOP)
	defer signal(syscall.SIGCONT)
	eventually(r.t, func(t *assert.CollectT) {
		require.Len(t, r.readyPods(), 6)
		var partitions []struct{ Leader string }
		require.NoError(t, r.call("GET", "/admin/partitions", "", "", &partitions))
		for _, p := range partitions {
			require.NotContains(t, []string{"", zone}, zoneOf[p.Leader])
		}
	})
	r.check("without zone " + zone)
}
