package cli

import (
	"cmp"
	"fmt"
	"path"

	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/internal/rules"
)

// A ruleDocument is one YAML document of a rule file: Prometheus's or mimirtool's, a PrometheusRule of Kubernetes,
// or the List of those that kubectl prints.
type ruleDocument[Group any] struct {
	Namespace string
	// ExternalLabels are for the groups that have none of their own.
	ExternalLabels map[string]string `yaml:"external_labels"`
	Groups         []Group

	APIVersion string `yaml:"apiVersion"`
	Kind       string
	Metadata   struct {
		Namespace, Name string
		Others          map[string]any `yaml:",inline"`
	}
	Spec   struct{ Groups []Group }
	Status any
	Items  []ruleDocument[Group]
}

// A ruleFile is a ruleDocument under the name that YAML's errors show.
type ruleFile ruleDocument[rules.Definition]

// addDocument adds a document's groups. located is the same document, and says where they are in the file's text.
func (s ruleFiles) addDocument(d ruleFile, located ruleDocument[yaml.Node], fileNamespace string, text []byte) error {
	if d.ExternalLabels != nil {
		s.external = d.ExternalLabels
	}
	switch {
	case d.Kind == "" && d.Spec.Groups == nil && d.Items == nil:
		return s.addAll(cmp.Or(d.Namespace, fileNamespace), d.Groups, text, located.Groups)
	case d.Kind == "PrometheusRule" && d.Groups == nil:
		namespace := cmp.Or(path.Join(d.Metadata.Namespace, d.Metadata.Name), fileNamespace)
		return s.addAll(namespace, d.Spec.Groups, text, located.Spec.Groups)
	case (d.Kind == "List" || d.Kind == "PrometheusRuleList") && d.Groups == nil:
		for i, item := range d.Items {
			if err := s.addDocument(ruleFile(item), located.Items[i], fileNamespace, text); err != nil {
				return err
			}
		}
		return nil
	}
	return fmt.Errorf(`a document of kind %q: expected "groups", or "kind: PrometheusRule" with "spec.groups"`, d.Kind)
}
