package layout

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var rewrite = flag.Bool("rewrite", false, "write the lists that are generated from the journal's pages")

// areas are the headings under which bugs are listed, in order.
var areas = []string{
	"Joining, replacing and recovering",
	"Old copies of the catalog, and late calls",
	"Late data",
	"Rules and the pager",
	"Storage, backups and imports",
	"Clocks",
	"Tenants, strangers and overload",
	"Queries, the UI and the commands",
	"Checking the fixes",
}

const untestedNote = "No test shows it yet."

type page struct{ file, title, text string }

func (p page) item() string { return fmt.Sprintf("- [%s](%s)\n", p.title, p.file) }

// pagesIn returns the pages of a folder, without its lists.
func pagesIn(t *testing.T, folder string) (pages []page) {
	paths, err := filepath.Glob(filepath.Join(root, folder, "*.md"))
	require.NoError(t, err)
	for _, path := range paths {
		if file := filepath.Base(path); file != "README.md" && file != "index.md" {
			text := read(t, path)
			heading, _, _ := strings.Cut(text, "\n")
			title, found := strings.CutPrefix(heading, "# ")
			require.True(t, found, "%s must begin with its title", path)
			pages = append(pages, page{file, title, text})
		}
	}
	return pages
}

type bug struct {
	page
	letters string
	number  int
	area    string
	// knownIssue is what users are told of the bug. It is empty once the bug is closed.
	knownIssue string
	// harm is one of harms, or empty for a bug that only delays or refuses.
	harm string
	// cause is the name of one of causes. Every open bug with a harm has one.
	cause string
	// untested says that the page admits that no test shows the bug.
	untested bool
	// isLimit says that no fix is possible. The page has the line "Fix: none", and the two histories that show it.
	isLimit bool
}

func (b bug) id() string { return fmt.Sprint(b.letters, b.number) }

func readBugs(t *testing.T) (bugs []bug) {
	opening := regexp.MustCompile(`^# ([A-Z]+)(\d+): .*\n\nArea: (.*)\n`)
	files := map[string]string{}
	for _, p := range pagesIn(t, "journal/bugs") {
		match := opening.FindStringSubmatch(p.text)
		require.NotNil(t, match, `%s must begin with "# ID: title", an empty line and "Area: ..."`, p.file)
		require.Contains(t, areas, match[3], "the area of %s", p.file)
		number, err := strconv.Atoi(match[2])
		require.NoError(t, err)
		_, section, _ := strings.Cut(p.text, "\n## Known issue\n")
		section, _, _ = strings.Cut(section, "\n#")
		b := bug{page: p, letters: match[1], number: number, area: match[3], knownIssue: strings.Join(strings.Fields(section), " ")}
		b.isLimit = strings.Contains(p.text, "\nFix: none\n")
		b.untested = strings.HasSuffix(b.knownIssue, untestedNote)
		b.harm, b.cause = harmAndCause(t, p)
		require.Empty(t, files[b.id()], "%s has the ID of another bug", p.file)
		files[b.id()] = p.file
		bugs = append(bugs, b)
	}
	slices.SortFunc(bugs, func(a, b bug) int { return cmp.Or(cmp.Compare(a.letters, b.letters), a.number-b.number) })
	return bugs
}

func openBugs(t *testing.T) []bug {
	return slices.DeleteFunc(readBugs(t), func(b bug) bool { return b.knownIssue == "" })
}

func listByArea(bugs []bug, item func(bug) string) (list string) {
	items := map[string]string{}
	for _, b := range bugs {
		items[b.area] += item(b)
	}
	for _, area := range areas {
		if items[area] != "" {
			list += fmt.Sprintf("\n## %s\n\n%s", area, items[area])
		}
	}
	return list
}

func listPages(pages []page) string {
	list := "\n"
	for _, p := range pages {
		list += p.item()
	}
	return list
}

func bugItem(b bug) string {
	if b.knownIssue != "" {
		b.title += " **(open)**"
	}
	return b.item()
}

func TestTheGeneratedListsAreCurrent(t *testing.T) {
	const marker = "<!-- `make docs` writes the rest from the journal's pages. -->\n"
	for file, list := range map[string]string{
		"README.md":                       summarizeKnownIssues(openBugs(t)),
		"docs/known-issues.md":            listKnownIssues(openBugs(t)),
		"journal/bugs/README.md":          listByArea(readBugs(t), bugItem),
		"journal/changed-tests/README.md": listPages(pagesIn(t, "journal/changed-tests")),
		"journal/index.md":                listJournal(t),
	} {
		introduction, present, found := strings.Cut(read(t, filepath.Join(root, file)), marker)
		require.True(t, found, "%s has lost the line %s", file, marker)
		if *rewrite {
			require.NoError(t, os.WriteFile(filepath.Join(root, file), []byte(introduction+marker+list), 0o644))
		} else {
			assert.True(t, present == list, "%s is out of date: run make docs", file)
		}
	}
}
