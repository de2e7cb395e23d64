package cli

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// A script stands in for a cluster. It gives the answers to each request in turn, and repeats the last.
type script struct {
	answers map[string][]string
	out     strings.Builder
}

func (s *script) RoundTrip(r *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(r.Body)
	fmt.Fprintln(&s.out, strings.TrimSpace(fmt.Sprintf("> %s %s%s\n%s", r.Method, r.Host, r.URL.RequestURI(), body)))

	w, key := httptest.NewRecorder(), r.Method+" "+r.URL.Path
	answers := s.answers[key]
	if len(answers) == 0 {
		http.Error(w, "not in the script", http.StatusForbidden)
		return w.Result(), nil
	}
	if len(answers) > 1 {
		s.answers[key] = answers[1:]
	}
	answer, unavailable := strings.CutPrefix(answers[0], "503 ")
	if unavailable {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	_, _ = w.WriteString(answer)
	return w.Result(), nil
}

func (s *script) run(t *testing.T, line string) string {
	s.out.Reset()
	root := &cobra.Command{Use: "tidemark", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(Commands(nil)...)
	root.SetArgs(strings.Fields(line))
	root.SetOut(&s.out)
	root.SetErr(&s.out)
	if err := root.ExecuteContext(t.Context()); err != nil {
		code := Failed
		if exit, ok := errors.AsType[*Exit](err); ok {
			code = exit.Code
		}
		fmt.Fprintf(&s.out, "exit %d: %v\n", code, err)
	}
	var lines []string
	for line := range strings.Lines(s.out.String()) {
		line = strings.TrimRight(line, " \n")
		if line != "" {
			lines = append(lines, line)
		}
	}
	return strings.Join(lines, "\n")
}

// TestCommands runs testdata/commands, at Unix time 946684800. What test/cluster has from real nodes is not repeated.
//
//	answer: the first line is a method and a path, and the rest is the answers, with "then" between them. One may begin with "503 "
//	file:   the first line is a name, and the rest is the file
//	run:    a command line. It prints the requests, the output and any exit code
func TestCommands(t *testing.T) {
	scenario, err := filepath.Abs("testdata/commands")
	require.NoError(t, err)
	t.Chdir(t.TempDir())
	t.Setenv("TIDEMARK_URL", "a")
	t.Setenv("TIDEMARK_TENANT", "")
	s, zone := &script{answers: map[string][]string{}}, time.Local
	http.DefaultClient.Transport, time.Local = s, time.UTC
	t.Cleanup(func() { http.DefaultClient.Transport, time.Local = nil, zone })

	bubble.Test(t, func(t *testing.T) {
		datadriven.RunTest(t, scenario, func(t *testing.T, d *datadriven.TestData) string {
			first, rest, _ := strings.Cut(d.Input, "\n")
			switch d.Cmd {
			case "answer":
				s.answers[first] = strings.Split(rest, "\nthen\n")
			case "file":
				require.NoError(t, os.WriteFile(first, []byte(rest), 0o644))
			default:
				return s.run(t, first)
			}
			return ""
		})
	})
}
