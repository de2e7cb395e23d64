package layout

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// harms are what an open bug can do beyond delaying or refusing. A page names one in a line "Harm: ...".
var harms = []string{"Lost data", "Wrong answers", "False pages", "Lost pages", "Access", "Crashes and hangs"}

type cause struct{ name, summary string }

// causes are the README's lines about harmful bugs. A page names one in a line "Cause: ...".
// A summary must be true of every bug that names the cause. Keep them to about twelve, so that they fit one screen.
var causes = []cause{
	{"Senders that fail unseen", "A late sender is taken for dead if Tidemark has no sign of its failure, or stops waiting too soon."},
	{"Hosts and sites", "Tidemark infers them from labels and addresses. A cut-off site can page, and hosts that have stopped can hold pages for two hours."},
	{"Gaps and waits in rules", "A rule can misjudge a gap, a late sample or a series that has moved, give other results when it catches up, or wait without end."},
	{"Delivery of pages", "An alert can be wrongly muted, unmuted, resolved, repeated or dropped on its way to a receiver, mostly if it is late or the pager is down or full."},
	{"HA pairs", "Answers and alerts can differ from those of either Prometheus replica."},
	{"Samples on their way in", "A retry, a second sender, a host's tags or a changed setting can be misjudged. Samples are then refused, dropped, doubled, mixed or awaited. Some values are rounded."},
	{"Unmarked answers", "Some answers and listings can be short or wrong, and still say that they are complete."},
	{"Wrong clocks", "A wrong date on most nodes, or at a client, can reject or expire samples, and misdate rules and silences."},
	{"Old disks and recoveries", "A rolled-back machine or a copied bucket can pass for the real one. A recovery or a standby can lose samples, changes, alert state or marks."},
	{"Overload and stalls", "A node can pass its memory, and writes, alerts or a node's return can stall until the load falls or an operator acts."},
	{"Tools and the UI", "A restore, an import, a replay or the UI can leave something out, store a wrong value, lose an edit or cause a false page."},
	{"Rights", "A right can outlast its end, or give more than its holder has. Without an admin token, whoever reaches a node can bypass limits."},
}

// harmAndCause reads a bug's two lines, and fails unless the page has both or neither.
func harmAndCause(t *testing.T, p page) (harm, name string) {
	line := func(key string) string {
		_, rest, _ := strings.Cut(p.text, "\n"+key+": ")
		value, _, _ := strings.Cut(rest, "\n")
		return value
	}
	harm, name = line("Harm"), line("Cause")
	if harm == "" && name == "" {
		return "", ""
	}
	var names []string
	for _, c := range causes {
		names = append(names, c.name)
	}
	require.Contains(t, harms, harm, `the line "Harm: ..." of %s`, p.file)
	require.Contains(t, names, name, `the line "Cause: ..." of %s`, p.file)
	return harm, name
}

func bugsWhere(bugs []bug, keep func(bug) bool) []bug {
	return slices.DeleteFunc(slices.Clone(bugs), func(b bug) bool { return !keep(b) })
}

func (c cause) of(bugs []bug) []bug {
	return bugsWhere(bugs, func(b bug) bool { return b.cause == c.name })
}

func harmless(bugs []bug) []bug { return bugsWhere(bugs, func(b bug) bool { return b.harm == "" }) }

func countByHarm(bugs []bug) string {
	var counts []string
	for _, harm := range harms {
		if n := len(bugsWhere(bugs, func(b bug) bool { return b.harm == harm })); n > 0 {
			counts = append(counts, fmt.Sprintf("%s %d", strings.ToLower(harm), n))
		}
	}
	return strings.Join(counts, ", ")
}

// summarizeKnownIssues writes the README's part: a count for each harm, and a line for each cause.
func summarizeKnownIssues(open []bug) string {
	others := len(harmless(open))
	text := fmt.Sprintf("\n%d bugs are open, and [the known issues](docs/known-issues.md) describe each. %d can do harm: **%s**. The other %d mostly delay or refuse work.\n\n",
		len(open), len(open)-others, countByHarm(open), others)
	for _, c := range causes {
		if bugs := c.of(open); len(bugs) > 0 {
			anchor := strings.ReplaceAll(strings.ToLower(c.name), " ", "-")
			text += fmt.Sprintf("- [%s](docs/known-issues.md#%s) (%s). %s\n", c.name, anchor, countByHarm(bugs), c.summary)
		}
	}
	return text
}

// listKnownIssues lists the harmful bugs by cause, and then the others by area.
func listKnownIssues(open []bug) string {
	text := "\n## Bugs that can do harm\n"
	for _, c := range causes {
		if bugs := c.of(open); len(bugs) > 0 {
			text += fmt.Sprintf("\n### %s\n\n%s\n\n", c.name, c.summary)
			for _, b := range bugs {
				text += knownIssueItem(b)
			}
		}
	}
	return text + "\n## Delays, refusals and the rest\n" + strings.ReplaceAll(listByArea(harmless(open), knownIssueItem), "\n## ", "\n### ")
}

func knownIssueItem(b bug) string {
	const bugsFromDocs = "../journal/bugs"
	text := relativeLink.ReplaceAllStringFunc(b.knownIssue, func(link string) string {
		parts := relativeLink.FindStringSubmatch(link)
		return "](" + strings.TrimPrefix(path.Join(bugsFromDocs, parts[1]), "../docs/") + parts[2] + ")"
	})
	if b.isLimit {
		text += " *No fix is possible.*"
	}
	if b.harm != "" {
		text = "*" + b.harm + ".* " + text
	}
	return fmt.Sprintf("- **[%s](%s/%s)** %s\n", b.id(), bugsFromDocs, b.file, text)
}
