package ruler

import (
	"bytes"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/rules"
)

// smoothedWait is how far smoothed reads ahead. A group that is known to wait as long need not be parsed.
const smoothedWait = 5 * time.Minute

// delayOf returns for how long a group waits on purpose after each window. The rule state says so, but the builds of
// version 9 left out the wait for smoothed when they defined a group, which would seem late until its next edit.
// A text that is compressed has had that.
func delayOf(source *catalog.RuleGroup, p progress) int64 {
	if p.Delay < smoothedWait.Milliseconds() && !source.YAML.IsCompressed() && bytes.Contains(source.YAML.Bytes(), []byte("smoothed")) {
		if g, err := rules.Parse(source.YAML.Bytes()); err == nil {
			return max(p.Delay, g.Ahead.Milliseconds())
		}
	}
	return p.Delay
}
