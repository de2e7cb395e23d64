package amconfig

import (
	"cmp"
	"fmt"
	"strings"

	"go.yaml.in/yaml/v3"
)

// noteRedirects marks each integration whose http_config, or else the global one, sets follow_redirects itself.
func (c *Config) noteRedirects(tree *yaml.Node) {
	var written struct {
		Global    writtenSettings
		Receivers []map[string]yaml.Node
	}
	if tree.Decode(&written) != nil || len(written.Receivers) != len(c.Receivers) {
		return // Alertmanager has read it otherwise.
	}
	for r, receiver := range c.Receivers {
		for key, node := range written.Receivers[r] {
			var list []writtenSettings
			_ = node.Decode(&list) // What is no list has no integrations.
			for i, settings := range list {
				http := cmp.Or(settings.HTTP, written.Global.HTTP)
				if in := receiver.Integration(fmt.Sprintf("%s[%d]", strings.TrimSuffix(key, "_configs"), i)); in != nil {
					in.SetsRedirects = http != nil && http.FollowRedirects != nil
				}
			}
		}
	}
}

// writtenSettings is what the text says of redirects, for an integration or for all.
type writtenSettings struct {
	HTTP *struct {
		FollowRedirects any `yaml:"follow_redirects"`
	} `yaml:"http_config"`
}
