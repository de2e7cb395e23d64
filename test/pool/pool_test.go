package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"
)

// sample is a module whose tests note in a file that they have run.
var sample = fstest.MapFS{
	"go.mod":  {Data: []byte("module github.com/harborlight/tidemark\n")},
	costsFile: {Data: []byte("slow a TestSplit/apart 9 9\nquick a TestGone 9 9\nrace a TestLong 9 9\n")},
	"a/a_test.go": {Data: []byte(`package a
		import ("os"; "testing")
		func note(t *testing.T) {
			f, _ := os.OpenFile("ran", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0644)
			f.WriteString(t.Name() + "\n")
		}
		func TestPlain(t *testing.T) { note(t) }
		func TestLong(t *testing.T) { note(t) }`)},
	"a/tagged_test.go": {Data: []byte("//go:build slow\n\npackage a\nimport \"testing\"\n" +
		`func TestSplit(t *testing.T) { t.Run("apart", note); t.Run("apart2", note) }`)},
	"b/b_test.go": {Data: []byte(`package b
		import "testing"
		func TestFails(t *testing.T) { t.Fail() }
		func TestPanics(t *testing.T) { panic("no") }
		func TestPasses(t *testing.T) {}`)},
}

func TestEachTestOfASuiteRunsOnceAndEachFailureCounts(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.CopyFS(".", sample))
	o := options{suites: []string{"quick", "slow"}, omit: "^$", cores: 2, timeout: time.Hour, record: true}
	require.EqualError(t, run(t.Context(), o), "2 of 6 tests did not pass")

	ran, err := os.ReadFile(filepath.Join("a", "ran"))
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"TestPlain", "TestSplit/apart", "TestSplit/apart2"}, strings.Fields(string(ran)))
	recorded, err := readCosts(costsFile)
	require.NoError(t, err)
	require.NotContains(t, recorded, test{testProgram{"quick", "a"}, "TestGone"})
	require.Contains(t, recorded, test{testProgram{"race", "a"}, "TestLong"})
}
