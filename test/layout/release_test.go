package layout

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/release"
)

func TestTheChartAndTheChangelogHaveTheReleasesNumber(t *testing.T) {
	number, _, _ := strings.Cut(release.Name(), "+")
	assert.Equal(t, "## "+number, regexp.MustCompile(`## \S+`).FindString(read(t, root+"/CHANGELOG.md")))
	assert.Contains(t, read(t, root+"/deploy/helm/tidemark/Chart.yaml"), "version: "+number+"\nappVersion: "+number+"\n")
	assert.Contains(t, read(t, root+"/deploy/helm/tidemark/values.yaml"), "image: tidemark:"+number+"\n")
}
