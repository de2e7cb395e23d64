package cli

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
)

func TestBothCommandsSendTheTemplatesThatAPagerNames(t *testing.T) {
	for _, c := range []struct{ patterns, files, ofFolder, ofPager string }{
		{"'*.tpl'", "a.tpl README.md", "a.tpl", "a.tpl"},
		{"t/*", "t/a t/b.tmpl c", "a b.tmpl", "a b.tmpl"},
		{"s/*.tpl, l/*.tpl", "s/a.tpl l/a.tpl", "l/a.tpl s/a.tpl", "l/a.tpl s/a.tpl"},
		{"t/*/*.tpl", "t/0/z.tpl t/1/a.tpl", "t/0/z.tpl t/1/a.tpl", "t/0/z.tpl t/1/a.tpl"},
		{"/etc/am/t/*", "t/a README.md", "a", ""},
		{"../outside.tpl", "../outside.tpl unnamed.tmpl", "unnamed.tmpl", ""},
	} {
		root, config := filepath.Join(t.TempDir(), "team"), []byte("templates: ["+c.patterns+"]")
		for name := range strings.FieldsSeq(c.files + " alertmanager.yml") {
			require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o700))
			require.NoError(t, os.MkdirAll(root, 0o700))
			require.NoError(t, os.WriteFile(filepath.Join(root, name), config, 0o600))
		}
		namesIn := func(document []byte, err error) string {
			require.NoError(t, err)
			var d amconfig.Document
			require.NoError(t, yaml.Unmarshal(document, &d))
			return strings.Join(slices.Sorted(maps.Keys(d.Templates)), " ")
		}
		f, err := readFolder(root, externalLabelsFlag{})
		require.NoError(t, err)
		assert.Equal(t, c.ofFolder, namesIn(f.pager, nil), c.patterns)
		assert.Equal(t, c.ofPager, namesIn(documentOf(config, root, withNamedTemplates(nil, config, root))), c.patterns)
	}
}

func TestAGivenTemplateHidesNoneOfItsNameInAnotherFolder(t *testing.T) {
	root := t.TempDir()
	own, company := filepath.Join(root, "t", "common.tmpl"), filepath.Join(root, "..", "company", "common.tmpl")
	require.NoError(t, os.Mkdir(filepath.Dir(own), 0o700))
	require.NoError(t, os.WriteFile(own, nil, 0o600))
	config := []byte("templates: [../company/*.tmpl, t/*.tmpl]")
	assert.Equal(t, []string{company, own}, withNamedTemplates([]string{company}, config, root))
	assert.Equal(t, []string{company, own}, withNamedTemplates([]string{company, own}, config, root))
}
