// Package chart tests the Helm chart. It is in this module so that Helm and Kubernetes stay out of Tidemark's own.
package chart

import (
	"bufio"
	"io"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/util/yaml"
	"k8s.io/client-go/kubernetes/scheme"
)

const chart = "../../deploy/helm/tidemark"

// everything sets each value that is off by default.
const everything = `
nodes: 12
tlsSecret: certificate
externalURL: https://tidemark.example
bucket: s3://history/tidemark?region=eu-west-1
alertmanagers: [http://am-0:9093, http://am-1:9093]
extraArgs: [--log-level=warn]
envFrom: [{secretRef: {name: s3}}]
serviceAccountName: tidemark
imagePullSecrets: [{name: registry}]
storage: {size: 2Ti, className: fast}
service: {type: LoadBalancer, annotations: {a: b}}
allowSharedMachines: true
nodeSelector: {pool: metrics}
tolerations: [{key: metrics, operator: Exists}]
podAnnotations: {c: d}
`

func helm(values string, args ...string) (string, error) {
	cmd := exec.Command("../../bin/helm", append(args, chart, "--values", "-")...)
	cmd.Stdin = strings.NewReader(values)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// render decodes the chart's objects as an API server would, refusing any field that it does not know.
func render(t *testing.T, values string, args ...string) (objects []runtime.Object) {
	text, err := helm(values, append([]string{"template", "metrics"}, args...)...)
	require.NoError(t, err, text)
	decoder := serializer.NewCodecFactory(scheme.Scheme, serializer.EnableStrict).UniversalDeserializer()
	for documents := yaml.NewYAMLReader(bufio.NewReader(strings.NewReader(text))); ; {
		document, err := documents.Read()
		if err == io.EOF {
			return objects
		}
		require.NoError(t, err)
		object, _, err := decoder.Decode(document, nil, nil)
		require.NoError(t, err, "%s", document)
		objects = append(objects, object)
	}
}

func TestTheChartRendersValidObjects(t *testing.T) {
	for _, values := range []string{"", everything} {
		report, err := helm(values, "lint", "--strict")
		require.NoError(t, err, report)
		objects := render(t, values)
		require.Len(t, objects, 5)
		set := objects[4].(*apps.StatefulSet).Spec
		require.True(t, labels.SelectorFromSet(set.Selector.MatchLabels).Matches(labels.Set(set.Template.Labels)))
		volumes := []string{set.VolumeClaimTemplates[0].Name, set.VolumeClaimTemplates[1].Name}
		for _, volume := range set.Template.Spec.Volumes {
			volumes = append(volumes, volume.Name)
		}
		for _, mount := range set.Template.Spec.Containers[0].VolumeMounts {
			require.Contains(t, volumes, mount.Name)
		}
	}
}

func TestGrowingRestartsNoPod(t *testing.T) {
	pod := func(values string) any { return render(t, values)[4].(*apps.StatefulSet).Spec.Template }
	require.Equal(t, pod("nodes: 3"), pod("{nodes: 9, clusterID: 00000000000000a1}"))
}

func TestEveryNodeHasAnExternalURL(t *testing.T) {
	for values, url := range map[string]string{
		"":                  "http://metrics.shop.svc:9400",
		"externalURL: none": "none",
		everything:          "https://tidemark.example",
	} {
		pod := render(t, values, "--namespace=shop")[4].(*apps.StatefulSet).Spec.Template
		require.Contains(t, pod.Spec.Containers[0].Args, "--external-url="+url)
	}
}

func TestMistakesInValuesAreNamed(t *testing.T) {
	for values, named := range map[string]string{
		"nodes: 2": "nodes", "replicas: 5": "replicas", "bucket: history": "bucket",
		"zones: [a, b]": "zones", "zones: [a, b, c, d]": "zones",
		"clusterID: mine": "clusterID", "tlsSecret: certificate": "externalURL",
		"serviceMonitor: {enabled: true}": "tokenSecret",
	} {
		report, err := helm(values, "template", "metrics")
		require.Error(t, err)
		require.Contains(t, report, named)
	}
}

// A tool that applies the chart again would run such a job again.
func TestTheChartFoundsNoCluster(t *testing.T) {
	text, err := helm("", "template", "metrics")
	require.NoError(t, err)
	require.NotContains(t, text, "kind: Job")
	notes, err := helm(everything, "install", "--dry-run=client", "metrics")
	require.NoError(t, err, notes)
	require.Contains(t, notes, "exec metrics-0 -- /tidemark init --nodes 12")
	require.Equal(t, "00000000000000a1", render(t, "clusterID: 00000000000000a1")[1].(*core.ConfigMap).Data["cluster-id"])
}

func TestTheProgressFileHasAVolumeOfItsOwn(t *testing.T) {
	set := render(t, "")[4].(*apps.StatefulSet).Spec
	node := set.Template.Spec.Containers[0]
	require.Contains(t, node.Env, core.EnvVar{Name: "XDG_STATE_HOME", Value: "/state"})
	require.Contains(t, node.VolumeMounts, core.VolumeMount{Name: "state", MountPath: "/state"})
	require.Equal(t, "state", set.VolumeClaimTemplates[1].Name)
	require.Contains(t, node.Args, "--join=metrics-0.metrics-peers:9500,metrics-1.metrics-peers:9500,metrics-2.metrics-peers:9500")
}

func TestTheServiceMonitorScrapesEachPodOnceEvenIfItIsNotReady(t *testing.T) {
	text, err := helm(everything+"serviceMonitor: {enabled: true, tokenSecret: scraper, labels: {release: kps}}",
		"template", "metrics", "--show-only", "templates/monitor.yaml")
	require.NoError(t, err, text)
	var monitor struct {
		Metadata struct{ Labels map[string]string }
		Spec     struct {
			Selector  struct{ MatchLabels map[string]string }
			Endpoints []struct {
				Port, Scheme  string
				Authorization struct{ Credentials core.SecretKeySelector }
			}
		}
	}
	require.NoError(t, yaml.Unmarshal([]byte(text), &monitor))
	endpoint := monitor.Spec.Endpoints[0]
	require.Equal(t, []string{"kps", "https", "scraper"}, []string{monitor.Metadata.Labels["release"], endpoint.Scheme, endpoint.Authorization.Credentials.Name})
	var selected []core.ServiceSpec
	for _, object := range render(t, everything) {
		if s, ok := object.(*core.Service); ok && labels.SelectorFromSet(monitor.Spec.Selector.MatchLabels).Matches(labels.Set(s.Labels)) {
			selected = append(selected, s.Spec)
		}
	}
	require.Len(t, selected, 1)
	require.True(t, selected[0].PublishNotReadyAddresses)
	require.Contains(t, selected[0].Ports, core.ServicePort{Name: endpoint.Port, Port: 9400})
}

func TestEachZoneHasItsShareOfTheNodes(t *testing.T) {
	objects := render(t, "{nodes: 7, zones: [a, b, c], nodeSelector: {pool: metrics}}")
	require.Len(t, objects, 7)
	for i, zone := range []string{"a", "b", "c"} {
		set := objects[4+i].(*apps.StatefulSet)
		pod := set.Spec.Template
		require.Equal(t, "metrics-"+zone, set.Name)
		require.EqualValues(t, []int{3, 2, 2}[i], *set.Spec.Replicas)
		require.Equal(t, apps.OnDeleteStatefulSetStrategyType, set.Spec.UpdateStrategy.Type)
		require.Equal(t, map[string]string{"pool": "metrics", "topology.kubernetes.io/zone": zone}, pod.Spec.NodeSelector)
		require.Contains(t, pod.Spec.Containers[0].Env, core.EnvVar{Name: "TIDEMARK_ZONE", Value: zone})
		require.Contains(t, pod.Spec.Containers[0].Args, "--join=metrics-a-0.metrics-peers:9500,metrics-b-0.metrics-peers:9500,metrics-c-0.metrics-peers:9500")
		require.Equal(t, zone, set.Spec.Selector.MatchLabels["tidemark/zone"])
		require.True(t, labels.SelectorFromSet(objects[2].(*core.Service).Spec.Selector).Matches(labels.Set(pod.Labels)))
	}
}
