package tenant

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"

	"github.com/harborlight/tidemark/internal/model/regex"
)

const maxBlockedQueries = 50

// A BlockedQuery names queries that are refused. Rules are never blocked.
type BlockedQuery struct {
	// Pattern is a whole query, whatever its spaces. With Regex it is a regular expression for any part of one.
	Pattern string `json:"pattern"`
	Regex   bool   `json:"regex,omitempty"`
	// Reason is told to whoever asks.
	Reason string `json:"reason,omitempty"`
}

// UnmarshalJSON also takes a bare string, for a Pattern.
func (b *BlockedQuery) UnmarshalJSON(data []byte) error {
	type plain BlockedQuery
	if json.Unmarshal(data, &b.Pattern) == nil {
		return nil
	}
	return decodeStrictly(data, (*plain)(b))
}

func decodeStrictly(data []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(into)
}

// BlockedQueries is the setting blocked_queries.
type BlockedQueries []BlockedQuery

// UnmarshalJSON implements json.Unmarshaler.
func (all *BlockedQueries) UnmarshalJSON(data []byte) error {
	if err := json.Unmarshal(data, (*[]BlockedQuery)(all)); err != nil {
		return fmt.Errorf(`give a list like [{"pattern": "huge_metric", "regex": true}]: %w`, err)
	}
	return nil
}

// check is for a list that somebody sets. The one in force joins two of those, and a client must be able to decode that.
func (all *BlockedQueries) check() error {
	if len(*all) > maxBlockedQueries || slices.ContainsFunc(*all, func(b BlockedQuery) bool { return b.Pattern == "" }) {
		return fmt.Errorf("give at most %d, each with a pattern", maxBlockedQueries)
	}
	return nil
}

// without returns those that are not among some others.
func (all BlockedQueries) without(others BlockedQueries) BlockedQueries {
	return slices.DeleteFunc(slices.Clone(all), func(b BlockedQuery) bool { return slices.Contains(others, b) })
}

func (all BlockedQueries) checkPatterns() error {
	steps := 0
	for i, b := range all {
		if !b.Regex {
			continue
		}
		if steps += regex.Size(b.Pattern, regex.Small); steps > regex.Small {
			return fmt.Errorf("entry %d: the patterns are too large together; shorten or remove some", i+1)
		}
		if _, err := regexp.Compile(b.Pattern); err != nil {
			return fmt.Errorf("entry %d: pattern: %w", i+1, err)
		}
	}
	return nil
}
