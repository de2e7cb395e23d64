package check

import (
	"slices"

	"github.com/harborlight/tidemark/lab/verify/delay"
)

// mayHaveSilencedSenders reports whether any fault so far could leave Tidemark unable to tell late senders from dead
// ones. Only then may it send TidemarkSourceSilent.
func (c *Checker) mayHaveSilencedSenders() bool {
	harmless := []string{
		"stall-partition", "failover", "rolling-restart", "edit-rules", "backup", "receiver-down", "receiver-unreachable",
	}
	if delay.TargetOf(c.scenario) != nil { // A real load balancer steers the senders round one node.
		harmless = append(harmless, "kill", "pause", "cut-link")
	}
	for kind := range c.report.Faults {
		if !slices.Contains(harmless, kind) {
			return true
		}
	}
	return false
}
