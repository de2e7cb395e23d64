package amconfig

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/alertmanager/config"
	"go.yaml.in/yaml/v3"
)

// placeholder stands for a secret, as it does in Alertmanager.
const placeholder = "<secret>"

// A secret is one value that is never shown.
type secret struct {
	node *yaml.Node
	// path names its place, with receivers by their names: receivers["db"].slack_configs[0].api_url.
	path string
	// integration is the one that it belongs to, and siblings counts its receiver's integrations of that kind. A global secret has none.
	integration *yaml.Node
	siblings    int
}

// findSecrets walks a tree beside the types that Alertmanager reads it into, since they say what is secret.
func findSecrets(root *yaml.Node) (found []secret) {
	var walk func(at secret, t reflect.Type, hidden bool)
	walk = func(at secret, t reflect.Type, hidden bool) {
		for t != nil && t.Kind() == reflect.Pointer {
			t = t.Elem()
		}
		switch n := at.node; n.Kind {
		case yaml.ScalarNode:
			hidden = hidden || (t != nil && strings.Contains(t.Name(), "Secret")) || hasPassword(n.Value) || n.Value == placeholder
			if hidden && n.Value != "" && n.Tag != "!!null" {
				found = append(found, at)
			}
		case yaml.SequenceNode:
			for i := range n.Content {
				walk(at.item(i), childType(t, ""), hidden)
			}
		case yaml.MappingNode:
			for i := 0; i < len(n.Content); i += 2 {
				key := n.Content[i].Value
				next := at
				next.node = n.Content[i+1]
				next.path = strings.TrimPrefix(at.path+"."+key, ".")
				// Alertmanager shows the plain values of headers, but that is where many people put a key.
				walk(next, childType(t, key), hidden || key == "http_headers")
			}
		}
	}
	walk(secret{node: root}, reflect.TypeFor[config.Config](), false)
	return found
}

// item returns the place of one item in the list that is at s.
func (s secret) item(i int) secret {
	item := s
	item.node = s.node.Content[i]
	item.path = fmt.Sprintf("%s[%d]", s.path, i)
	if name := child(item.node, "name"); s.path == "receivers" && name != nil {
		item.path = fmt.Sprintf("receivers[%q]", name.Value)
	}
	if s.integration == nil && strings.HasSuffix(s.path, "_configs") {
		item.integration = item.node
		item.siblings = len(s.node.Content)
	}
	return item
}

// childType returns the type of a list's items, or of a key's value. It is nil if that is not known.
func childType(t reflect.Type, key string) reflect.Type {
	switch {
	case t == nil:
	case t.Kind() == reflect.Slice || t.Kind() == reflect.Map:
		return t.Elem()
	case t.Kind() == reflect.Struct:
		for field := range t.Fields() {
			name, options, _ := strings.Cut(field.Tag.Get("yaml"), ",")
			if options != "inline" && name == key {
				return field.Type
			}
			if options == "inline" && childType(field.Type, key) != nil {
				return childType(field.Type, key)
			}
		}
	}
	return nil
}

func hasPassword(value string) bool {
	u, err := url.Parse(value)
	return err == nil && u.User != nil
}

// restoreSecrets replaces each placeholder by the secret that the previous document has in the same place.
//
// It refuses if the secret could then be sent to an address that it could not before. Otherwise anyone who may change the
// configuration could read a secret by having it sent to a server of theirs.
func restoreSecrets(root *yaml.Node, templates map[string]string, previous Document) error {
	oldRoot, _ := parseTree(previous.Config) // It is nil if there is no previous document.
	old := map[string]secret{}
	if oldRoot != nil {
		for _, s := range findSecrets(oldRoot) {
			old[s.path] = s
		}
	}
	const advice = "post it with its real value"
	var restored []secret
	for _, s := range findSecrets(root) {
		switch was, ok := old[s.path]; {
		case s.node.Value != placeholder:
		case !ok:
			return fmt.Errorf("%s is %s, but the stored configuration has no secret there: %s", s.path, placeholder, advice)
		case s.siblings < was.siblings:
			return fmt.Errorf("%s is %s, but its list has become shorter, so it is not clear which secret is meant: %s", s.path, placeholder, advice)
		default:
			*s.node = *was.node
			restored = append(restored, s)
		}
	}
	sameTemplates := maps.Equal(templates, previous.Templates)
	for _, s := range restored {
		known := old[s.path].addresses(oldRoot)
		for address := range s.addresses(root) {
			if !known[address] || (!sameTemplates && templatedHost.MatchString(address[1])) {
				return fmt.Errorf("%s is %s, but could now be sent to a new address: %s", s.path, placeholder, advice)
			}
		}
	}
	return nil
}

// addresses returns the settings that say where a secret may be sent, and whom to trust there.
func (s secret) addresses(root *yaml.Node) map[[2]string]bool {
	found := map[[2]string]bool{}
	var walk func(n *yaml.Node, key string)
	walk = func(n *yaml.Node, key string) {
		if n.Kind == yaml.ScalarNode && addressKey.MatchString(key) && !linkKey.MatchString(key) {
			found[[2]string{key, n.Value}] = true
		}
		for i, value := range n.Content {
			if n.Kind == yaml.SequenceNode {
				walk(value, key)
			} else if i%2 == 1 {
				walk(value, n.Content[i-1].Value)
			}
		}
	}
	for _, n := range []*yaml.Node{child(root, "global"), cmp.Or(s.integration, child(root, "receivers"))} {
		if n != nil {
			walk(n, "")
		}
	}
	return found
}

var (
	addressKey = regexp.MustCompile(`(^|_)(url|smarthost)$|^(ca|insecure_skip_verify)$`)
	// templatedHost matches an address whose host may come from a template file.
	templatedHost = regexp.MustCompile(`^([a-z]+://)?[^/]*\{\{`)
	// linkKey matches the URLs that are only put into a message.
	linkKey = regexp.MustCompile(`^(client|icon|image|thumb|avatar|runbook)_url$`)
)

// checkKeys refuses a private key with which one signature could take the node minutes.
func checkKeys(root *yaml.Node) error {
	const maxKeyBytes = 4 << 10
	for _, s := range findSecrets(root) {
		isKey := strings.HasSuffix(s.path, "tls_config.key") || strings.HasSuffix(s.path, ".client_certificate_key")
		if isKey && len(s.node.Value) > maxKeyBytes {
			return fmt.Errorf("%s is too long: give the key alone, of 4,096 bits at most", s.path)
		}
	}
	return nil
}

// Secrets are the secret values of a configuration.
type Secrets []string

func secretValues(root *yaml.Node) (values Secrets) {
	for _, s := range findSecrets(root) {
		values = append(values, s.node.Value)
		if u, err := url.Parse(s.node.Value); err == nil && len(u.Path) > 1 {
			values = append(values, u.Path)
		}
	}
	slices.SortFunc(values, func(a, b string) int { return cmp.Or(len(b)-len(a), cmp.Compare(a, b)) })
	return slices.Compact(values)
}

// quotation matches a URL, and the start of a value as YAML's errors quote it.
var quotation = regexp.MustCompile("[a-z]+://[^\\s\"]+|`[^`]*`")

// Hide returns the start of an error's text, without secrets or URLs.
func (s Secrets) Hide(text string) string {
	const maxBytes, maxSearchedBytes = 500, 16 << 10
	text = text[:min(len(text), maxSearchedBytes)]
	for i := 0; i < len(s) && text != ""; i++ {
		quoted := strconv.Quote(s[i])
		// A short mark stands in until the end, so that the placeholder is not searched itself.
		text = strings.ReplaceAll(strings.ReplaceAll(text, s[i], "\x00"), quoted[1:len(quoted)-1], "\x00")
	}
	text = strings.ReplaceAll(quotation.ReplaceAllString(text, "\x00"), "\x00", placeholder)
	return strings.ToValidUTF8(text[:min(len(text), maxBytes)], "")
}
