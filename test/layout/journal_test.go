package layout

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A header is the line under the title of a page that lies directly in journal/.
type header struct {
	date string
	// isRecord tells a record of runs, checks or reviews from a decision.
	isRecord bool
	// status is "current", "partly replaced", "replaced" or "undone".
	status string
}

var (
	headerLine = regexp.MustCompile(`^# .*\n\nDate: (\S+)\. (Kind: record\. )?Status: (current, but|current|replaced|undone)([ ,.].*)\n\n`)
	commitHash = regexp.MustCompile(`\b[0-9a-f]{7,40}\b`)
)

func parseHeader(text string) (header, error) {
	match := headerLine.FindStringSubmatch(text)
	if match == nil {
		return header{}, errors.New(`the title needs a paragraph such as "Date: 2027-01-10. Status: current." under it`)
	}
	h := header{date: match[1], isRecord: match[2] != "", status: match[3]}
	if _, err := time.Parse(time.DateOnly, h.date); err != nil {
		return header{}, err
	}
	if h.status == "current, but" {
		h.status = "partly replaced"
	}
	if rest := match[4]; h.status != "current" && !relativeLink.MatchString(rest) && !commitHash.MatchString(rest) {
		return header{}, fmt.Errorf("a page that is %s needs a link or a commit in its status", h.status)
	}
	return h, nil
}

// listJournal lists the decisions and then the records, each by date.
func listJournal(t *testing.T) string {
	type entry struct {
		page
		header
	}
	var entries []entry
	for _, p := range pagesIn(t, "journal") {
		h, err := parseHeader(p.text)
		require.NoError(t, err, "journal/%s: see journal/index.md", p.file)
		entries = append(entries, entry{p, h})
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.date, b.date) })
	var decisions, records strings.Builder
	for _, e := range entries {
		table := &decisions
		if e.isRecord {
			table = &records
		}
		fmt.Fprintf(table, "| %s | [%s](%s) | %s |\n", e.date, e.title, e.file, e.status)
	}
	const section = "\n## %s\n\n| Date | Page | Status |\n|---|---|---|\n%s"
	return fmt.Sprintf(section+section, "Decisions", &decisions, "Records of runs, checks and reviews", &records)
}

func TestAJournalPageNeedsADateAndAStatus(t *testing.T) {
	parse := func(line string) (header, error) { return parseHeader("# Title\n\n" + line + "\n\nText.\n") }
	for line, want := range map[string]header{
		"Date: 2027-01-10. Status: current.":                                   {"2027-01-10", false, "current"},
		"Date: 2027-01-02. Kind: record. Status: current.":                     {"2027-01-02", true, "current"},
		"Date: 2027-01-10. Status: current, but it [has been replaced](a.md).": {"2027-01-10", false, "partly replaced"},
		"Date: 2027-01-10. Status: replaced by [another](a.md).":               {"2027-01-10", false, "replaced"},
		"Date: 2027-01-10. Status: undone in 7542a511.":                        {"2027-01-10", false, "undone"},
	} {
		got, err := parse(line)
		assert.NoError(t, err, line)
		assert.Equal(t, want, got, line)
	}
	for _, line := range []string{
		"Area: Late data",
		"Date: 2027-01-10.",
		"Date: 2027-13-10. Status: current.",
		"Date: 2027-01-10. Status: currently unknown.",
		"Date: 2027-01-10. Kind: diary. Status: current.",
		"Date: 2027-01-10. Status: current, but not all of it.",
		"Date: 2027-01-10. Status: replaced.",
		"Date: 2027-01-10. Status: undone.",
	} {
		_, err := parse(line)
		assert.Error(t, err, line)
	}
}
