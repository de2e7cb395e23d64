package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/internal/tenant"
)

const settingsPath = "/api/v1/settings"

func settingsCommand(c *invocation) *cobra.Command {
	cmd := action("settings", "Show and change your own tenant's settings", 0, 0, func([]string) error {
		return c.callSettings(http.MethodGet, nil)
	})
	set := action("set SETTING=VALUE...", "Change settings; the value null gives back the default, or the administrator's limit", 1, many, func(args []string) error {
		changes, err := parseSettings(args)
		if err != nil {
			return err
		}
		return c.callSettings(http.MethodPut, changes)
	})
	set.Example = "  tidemark settings set max_series_per_metric=50000 lateness_seconds=75"
	cmd.AddCommand(set, action("apply FILE", "Change the settings that a YAML or JSON file names", 1, 1, c.applySettings))
	return cmd
}

func (c *invocation) applySettings(paths []string) error {
	text, err := os.ReadFile(paths[0])
	if err != nil {
		return err
	}
	changes, err := parseSettingsFile(text)
	if err != nil {
		return fmt.Errorf(`%s must name settings, as in "metric_relabel_configs: [...]": %w`, paths[0], err)
	}
	if len(changes) == 0 {
		return fmt.Errorf("%s names no setting", paths[0])
	}
	return c.callSettings(http.MethodPut, changes)
}

// parseSettingsFile returns the settings of all of a file's documents.
func parseSettingsFile(text []byte) (tenant.Overrides, error) {
	changes, decoder := tenant.Overrides{}, yaml.NewDecoder(bytes.NewReader(text))
	for {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return changes, nil
		} else if err != nil {
			return nil, err
		}
		keepText(&document, false)
		var values map[string]any
		if err := document.Decode(&values); err != nil {
			return nil, err
		}
		for name, value := range values {
			encoded, err := json.Marshal(value)
			if err != nil {
				return nil, fmt.Errorf("%s may have only finite numbers, and names that are text or in quotes: %w", name, err)
			}
			if changes[name] != nil {
				return nil, fmt.Errorf("%s is given twice", name)
			}
			changes[name] = encoded
		}
	}
}

// keepText has the values in metric_relabel_configs stay as they were typed, as they do in Prometheus. YAML would make 1.1 of
// "regex: 1.10", and a time of "regex: 2027-01-08". isText says that n lies within that setting.
func keepText(n *yaml.Node, isText bool) {
	if value := cmp.Or(n.Alias, n); isText && value.Kind == yaml.ScalarNode && value.ShortTag() != "!!null" {
		*n = yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: value.Value}
	}
	for i, child := range n.Content {
		if n.Kind != yaml.MappingNode {
			keepText(child, isText)
		} else if i%2 == 1 {
			key := n.Content[i-1].Value
			if key == "values" && child.Kind == yaml.MappingNode { // A budget's are keyed by a label's values, such as 500.
				for j := 0; j < len(child.Content); j += 2 {
					keepText(child.Content[j], child.Content[j].ShortTag() != "!!merge")
				}
			}
			keepText(child, key == "metric_relabel_configs" || (isText && key != "modulus"))
		}
	}
}

func (c *invocation) callSettings(method string, changes any) error {
	values, err := call[tenant.Overrides](c, method, settingsPath, changes)
	if err != nil {
		return err
	}
	var changeable []string
	if err := json.Unmarshal(values["changeable"], &changeable); err != nil {
		return fmt.Errorf("%s does not answer as Tidemark does: %w", c.cluster.URL, err)
	}
	return c.show(values, func(t table) {
		t.row("SETTING", "CHANGED BY", "VALUE")
		for _, name := range tenant.SettingNames() {
			by := "an administrator"
			if slices.Contains(changeable, name) {
				by = "you"
			}
			if values[name] != nil {
				t.row(name, by, string(values[name]))
			}
		}
	})
}
