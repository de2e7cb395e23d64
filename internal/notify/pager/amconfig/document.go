// Package amconfig reads a tenant's routes and receivers, which are in Alertmanager's configuration format.
//
// A configuration has three forms. A [Document] is the text that a tenant posts and reads. The catalog keeps it encoded.
// A [Config] is parsed, and exists only while it is needed, so an idle tenant costs no more than its compressed text.
//
// Invariants:
//   - [Accept] is the only way in. Its work is not bounded, so it runs in a sandbox. What it has accepted is known to be
//     cheap, and may be parsed anywhere.
//   - An accepted configuration reads no file and nothing from the environment.
//   - Neither [Document.Masked] nor any error shows a secret.
package amconfig

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/klauspost/compress/gzip"
	"go.yaml.in/yaml/v3"
)

// MaxBytes bounds a document: its configuration, with aliases written out, and its templates.
const MaxBytes = 512 << 10

// A Document is a configuration with its templates, as Mimir takes them.
type Document struct {
	Templates map[string]string `yaml:"template_files" json:"template_files,omitempty"`
	Config    string            `yaml:"alertmanager_config" json:"alertmanager_config"`
}

// Encode returns the form that the catalog keeps.
func (d Document) Encode() []byte {
	var encoded bytes.Buffer
	w := gzip.NewWriter(&encoded)
	_ = json.NewEncoder(w).Encode(d) // Strings always encode, and a buffer takes all.
	_ = w.Close()
	return encoded.Bytes()
}

// Decode is the inverse of Encode.
func Decode(encoded []byte) (d Document, err error) {
	r, err := gzip.NewReader(bytes.NewReader(encoded))
	if err != nil {
		return d, fmt.Errorf("the stored pager configuration: %w", err)
	}
	plain, err := io.ReadAll(r)
	if err != nil {
		return d, fmt.Errorf("the stored pager configuration: %w", err)
	}
	return d, json.Unmarshal(plain, &d)
}

// YAML returns the document as it is posted.
func (d Document) YAML() ([]byte, error) {
	text := func(value string) *yaml.Node {
		var n yaml.Node
		n.SetString(value)
		return &n
	}
	root, templates := &yaml.Node{Kind: yaml.MappingNode}, &yaml.Node{Kind: yaml.MappingNode}
	for _, name := range slices.Sorted(maps.Keys(d.Templates)) {
		templates.Content = append(templates.Content, text(name), text(d.Templates[name]))
	}
	if len(d.Templates) > 0 {
		root.Content = append(root.Content, text("template_files"), templates)
	}
	root.Content = append(root.Content, text("alertmanager_config"), text(d.Config))
	printed, err := printTree(root)
	return []byte(printed), err
}

// Masked returns an accepted document with a placeholder for each secret.
func (d Document) Masked() (Document, error) {
	root, err := parseTree(d.Config)
	if err != nil {
		return Document{}, err
	}
	for _, s := range findSecrets(root) {
		s.node.SetString(placeholder)
	}
	d.Config, err = printTree(root)
	return d, err
}

// Accept checks a posted document, and returns it as it is to be stored: without aliases and comments, and with each placeholder
// replaced by the secret that the previous document has in its place.
func Accept(posted []byte, previous Document) (Document, *Config, error) {
	d, err := parseDocument(posted)
	if err != nil {
		return Document{}, nil, err
	}
	root, err := parseTree(d.Config)
	if err != nil {
		return Document{}, nil, fmt.Errorf("alertmanager_config: %w", err)
	}
	if err := cmp.Or(restoreSecrets(root, d.Templates, previous), checkKeys(root)); err != nil {
		return Document{}, nil, err
	}
	asPosted := d
	d.Config, err = printTree(root)
	if err != nil {
		return Document{}, nil, err
	}
	if d.size() > MaxBytes {
		return Document{}, nil, fmt.Errorf("with its aliases written out and its templates, a configuration may have %d bytes at most", MaxBytes)
	}
	c, err := Parse(d)
	if err == nil {
		if err := c.checkZones(); err != nil {
			return Document{}, nil, err
		}
		return d, c, nil
	}
	// Only the text that was posted has the line numbers that its author sees.
	if _, withLines := Parse(asPosted); withLines != nil && strings.Contains(err.Error(), "line ") {
		err = withLines
	}
	return Document{}, nil, errors.New(secretValues(root).Hide(err.Error()))
}

func (d Document) size() int {
	size := len(d.Config)
	for name, text := range d.Templates {
		size += len(name) + len(text)
	}
	return size
}

func parseDocument(posted []byte) (d Document, err error) {
	const advice = "send YAML with the configuration as a string in alertmanager_config, and any templates in template_files"
	decoder := yaml.NewDecoder(bytes.NewReader(posted))
	decoder.KnownFields(true)
	if err := decoder.Decode(&d); err != nil && !errors.Is(err, io.EOF) {
		return d, fmt.Errorf("%s: %s", advice, Secrets(nil).Hide(err.Error()))
	}
	if strings.TrimSpace(d.Config) == "" {
		return d, errors.New(advice)
	}
	for name := range d.Templates {
		if !fs.ValidPath(name) || name == "." {
			return d, fmt.Errorf("template_files: %q must be a name such as chat.tmpl or shared/chat.tmpl", name)
		}
	}
	return d, nil
}

// parseTree returns the top mapping of some YAML, with its aliases and merges written out. Comments are
// dropped, since they are where old secrets are left.
func parseTree(text string) (*yaml.Node, error) {
	var document yaml.Node
	if err := yaml.Unmarshal([]byte(text), &document); err != nil {
		return nil, err
	}
	if len(document.Content) == 0 || document.Content[0].Kind != yaml.MappingNode {
		return nil, errors.New("it must be a mapping, with route and receivers")
	}
	room := MaxBytes / 8
	root := expand(document.Content[0], &room)
	if room < 0 {
		return nil, errors.New("with its aliases written out, it has too many keys and values")
	}
	if hasBinary(root) {
		return nil, errors.New("!!binary is not allowed: write the text itself")
	}
	return root, nil
}

// hasBinary reports whether a tree has a key or value in base64. Alertmanager would decode that, and so see a setting
// that the search for secrets and their addresses does not.
func hasBinary(n *yaml.Node) bool {
	return n.ShortTag() == "!!binary" || slices.ContainsFunc(n.Content, hasBinary)
}

// expand copies a tree, and takes one from room for each node.
func expand(n *yaml.Node, room *int) *yaml.Node {
	*room--
	if n.Kind == yaml.AliasNode {
		return expand(n.Alias, room)
	}
	plain := &yaml.Node{Kind: n.Kind, Style: n.Style, Tag: n.Tag, Value: n.Value}
	if n.Style&yaml.FoldedStyle != 0 {
		plain.Style ^= yaml.FoldedStyle | yaml.LiteralStyle // The encoder adds line breaks to folded text that has an indented line.
	}
	for i := 0; i < len(n.Content) && *room >= 0; i++ {
		plain.Content = append(plain.Content, expand(n.Content[i], room))
	}
	if n.Kind == yaml.MappingNode && *room >= 0 {
		mergeKeys(plain)
	}
	return plain
}

// mergeKeys replaces each "<<" of a mapping by those keys of the mappings that it names which are not there yet.
func mergeKeys(mapping *yaml.Node) {
	var own, merged []*yaml.Node
	for i := 0; i < len(mapping.Content); i += 2 {
		switch key, value := mapping.Content[i], mapping.Content[i+1]; {
		case key.Tag != "!!merge":
			own = append(own, key, value)
		case value.Kind == yaml.SequenceNode:
			merged = append(merged, value.Content...)
		default:
			merged = append(merged, value)
		}
	}
	mapping.Content = own
	for _, other := range merged {
		for i := 0; other.Kind == yaml.MappingNode && i < len(other.Content); i += 2 {
			if child(mapping, other.Content[i].Value) == nil {
				mapping.Content = append(mapping.Content, other.Content[i], other.Content[i+1])
			}
		}
	}
}

// child returns the value of a key in a mapping, or nil.
func child(mapping *yaml.Node, key string) *yaml.Node {
	for i := 0; mapping != nil && mapping.Kind == yaml.MappingNode && i < len(mapping.Content); i += 2 {
		if mapping.Content[i].Value == key {
			return mapping.Content[i+1]
		}
	}
	return nil
}

// quoteIndented puts double quotes around each text that begins with white space. As a block, the library could not always read it back.
func quoteIndented(n *yaml.Node) {
	if strings.IndexFunc(n.Value, unicode.IsSpace) == 0 {
		n.Style = yaml.DoubleQuotedStyle
	}
	for _, inner := range n.Content {
		quoteIndented(inner)
	}
}

func printTree(root *yaml.Node) (string, error) {
	quoteIndented(root)
	var text strings.Builder
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	err := errors.Join(encoder.Encode(root), encoder.Close())
	return text.String(), err
}
