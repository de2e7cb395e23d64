package rules

import (
	"bytes"
	"errors"
	"fmt"

	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/internal/query"
)

// CheckForV8 refuses a valid group that the last release cannot parse, and so would not evaluate.
func CheckForV8(text []byte) error {
	group, _, err := decodeYAML(text)
	if err != nil {
		return err
	}
	err = query.CheckSize(1, expressionsOf(group.RuleGroup)...)
	strict := yaml.NewDecoder(bytes.NewReader(text))
	strict.KnownFields(true)
	if group.ForeignFields != (ForeignFields{}) || errors.As(strict.Decode(&group), new(*yaml.TypeError)) {
		err = errors.New("it has a field of Thanos's or vmalert's")
	}
	if err != nil {
		return fmt.Errorf("the cluster's upgrade must be finalized before it can take this group: %w", err)
	}
	return nil
}
