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
	batch "k8s.io/api/batch/v1"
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
		require.Len(t, objects, 6)
		set := objects[4].(*apps.StatefulSet).Spec
		require.True(t, labels.SelectorFromSet(set.Selector.MatchLabels).Matches(labels.Set(set.Template.Labels)))
		volumes := []string{set.VolumeClaimTemplates[0].Name}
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

func TestOnlyAnInstallationWithoutAnIDFoundsACluster(t *testing.T) {
	for values, args := range map[string][]string{
		"":         {"init", "--nodes=$(NODES)", "--url=http://metrics-0.metrics-peers:9400"},
		everything: {"init", "--url=https://metrics-0.metrics-peers:9400", "--tls-cert=/tls/tls.crt"},
	} {
		pod := render(t, values)[5].(*batch.Job).Spec.Template
		require.Subset(t, pod.Spec.Containers[0].Args, args)
		require.Len(t, pod.Spec.Containers[0].VolumeMounts, len(pod.Spec.Volumes))
		require.Empty(t, pod.Labels, "the services would take the job's pod for a node")
	}
	require.Len(t, render(t, "", "--is-upgrade"), 5)
	withID := render(t, "clusterID: 00000000000000a1")
	require.Len(t, withID, 5)
	require.Equal(t, "00000000000000a1", withID[1].(*core.ConfigMap).Data["cluster-id"])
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
		"clusterID: mine": "clusterID", "tlsSecret: certificate": "externalURL",
	} {
		report, err := helm(values, "template", "metrics")
		require.Error(t, err)
		require.Contains(t, report, named)
	}
}
