package amconfig

import (
	"reflect"
	"strings"

	"github.com/prometheus/alertmanager/config"
	httpconfig "github.com/prometheus/common/config"
	"go.yaml.in/yaml/v3"
)

// refuseRedirects turns follow_redirects off for each integration whose http_config, or else the global one, does not set it.
// Most redirects turn a POST into a GET without a body, so the 200 of a login page would count as a notification.
func refuseRedirects(loaded *config.Config, tree *yaml.Node) {
	var written struct {
		Global    writtenSettings
		Receivers []map[string]yaml.Node
	}
	if tree.Decode(&written) != nil || len(written.Receivers) != len(loaded.Receivers) {
		return // Alertmanager has read it otherwise, so its defaults stay.
	}
	for r, receiver := range loaded.Receivers {
		for field, list := range reflect.ValueOf(receiver).Fields() {
			key, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
			node := written.Receivers[r][key]
			var integrations []writtenSettings
			if list.Kind() != reflect.Slice || node.Decode(&integrations) != nil {
				continue
			}
			for i, settings := range integrations[:min(len(integrations), list.Len())] {
				if settings.HTTP == nil {
					settings = written.Global
				}
				if settings.HTTP == nil || settings.HTTP.FollowRedirects == nil {
					withoutRedirects(list.Index(i))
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

// withoutRedirects gives an integration a changed copy of its HTTP settings, since it may share them with others.
func withoutRedirects(integration reflect.Value) {
	if integration.IsNil() {
		return
	}
	field := integration.Elem().FieldByName("HTTPConfig")
	if !field.IsValid() {
		return
	}
	if shared, _ := reflect.TypeAssert[*httpconfig.HTTPClientConfig](field); shared != nil {
		own := *shared
		own.FollowRedirects = false
		field.Set(reflect.ValueOf(&own))
	}
}
