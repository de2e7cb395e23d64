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
func render(t *testing.T, values string) (objects []runtime.Object) {
	text, err := helm(values, "template", "metrics")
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
		set := objects[len(objects)-1].(*apps.StatefulSet).Spec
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
	require.Equal(t, pod("nodes: 3"), pod("nodes: 9"))
}

func TestFoundingTakesEveryNode(t *testing.T) {
	text, err := helm("nodes: 9", "template", "metrics")
	require.NoError(t, err, text)
	require.NotContains(t, text, "--expect")
	require.Contains(t, text, "configMapKeyRef: {name: metrics-size, key: nodes}")
	require.Contains(t, text, `nodes: "9"`)
}

func TestMistakesInValuesAreNamed(t *testing.T) {
	for values, named := range map[string]string{"nodes: 2": "nodes", "replicas: 5": "replicas", "bucket: history": "bucket"} {
		report, err := helm(values, "template", "metrics")
		require.Error(t, err)
		require.Contains(t, report, named)
	}
}
