package rules

import (
	"bytes"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
)

// EncodeYAML writes a Definition, or a value that holds some, so that it reads back as it was. The YAML library
// miscounts any indent but 2 where a text of several lines begins with a space.
func EncodeYAML(v any) ([]byte, error) {
	var text bytes.Buffer
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	err := encoder.Encode(v)
	return text.Bytes(), err
}

// shield goes before each text of several lines, so that the library can make a tree of it however it begins.
const shield = "x"

// MarshalYAML puts double quotes around the texts that the library would write as blocks which it cannot read back.
// Those begin with a tab or an empty line.
func (d Definition) MarshalYAML() (any, error) {
	type plain Definition
	d.Name, d.Labels = shielded(d.Name), shieldedPairs(d.Labels)
	d.ExternalLabels = shieldedPairs(d.ExternalLabels)
	d.Rules = slices.Clone(d.Rules)
	for i := range d.Rules {
		r := &d.Rules[i]
		r.Record, r.Alert, r.Expr = shielded(r.Record), shielded(r.Alert), shielded(r.Expr)
		r.Labels, r.Annotations = shieldedPairs(r.Labels), shieldedPairs(r.Annotations)
	}
	var tree yaml.Node
	err := tree.Encode(plain(d))
	unshield(&tree)
	return &tree, err
}

func shielded(text string) string {
	if strings.Contains(text, "\n") {
		return shield + text
	}
	return text
}

func shieldedPairs(pairs map[string]string) map[string]string {
	copied := make(map[string]string, len(pairs))
	for name, value := range pairs {
		copied[shielded(name)] = shielded(value)
	}
	return copied
}

func unshield(n *yaml.Node) {
	if strings.Contains(n.Value, "\n") && n.Tag != "!!binary" {
		n.Value = strings.TrimPrefix(n.Value, shield)
		if first, _ := utf8.DecodeRuneInString(n.Value); first != ' ' && unicode.IsSpace(first) {
			n.Style = yaml.DoubleQuotedStyle
		}
	}
	for _, child := range n.Content {
		unshield(child)
	}
}
