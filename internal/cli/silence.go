package cli

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/api/pagerapi"
	"github.com/harborlight/tidemark/internal/notify/pager/match"
)

func silenceCommand(c *invocation) *cobra.Command {
	var silence pagerapi.Silence
	length := model.Duration(time.Hour)
	add := action("add MATCHER...", "Mute the alerts that match, and print the silence's ID", 1, many, func(args []string) error {
		return c.addSilence(silence, time.Duration(length), args)
	})
	add.Example = `  tidemark silence add DiskFull 'host=~"db-.*"' --for 2h --comment "replacing the disks"`
	add.Flags().Var(&length, "for", "how long it lasts")
	add.Flags().StringVar(&silence.Comment, "comment", "", "why")
	add.Flags().StringVar(&silence.CreatedBy, "author", os.Getenv("USER"), "who asked for it")

	cmd := action("silence", "Mute alerts in a tenant's pager", 0, 0, c.listSilences)
	cmd.AddCommand(
		add,
		action("list", "List the silences that have not expired", 0, 0, c.listSilences),
		action("expire ID...", "End silences now", 1, many, c.expireSilences),
	)
	return cmd
}

// addSilence takes an argument without an operator for the name of an alert. Any other is a list of matchers.
func (c *invocation) addSilence(s pagerapi.Silence, length time.Duration, args []string) error {
	for _, arg := range args {
		if !strings.ContainsAny(arg, "=~") {
			arg = "alertname=" + arg
		}
		matchers, err := match.ParseList(arg)
		if err != nil {
			return misuse("%s: %v", arg, err)
		}
		for _, m := range matchers {
			s.Matchers = append(s.Matchers, pagerapi.Matcher{Name: m.Name, Value: m.Value, IsRegex: m.Regex, IsEqual: new(!m.Negated)})
		}
	}
	s.EndsAt.Time = time.Now().Add(length)
	made, err := call[map[string]string](c, http.MethodPost, pagerAPI+"/silences", s)
	if err != nil {
		return err
	}
	return c.show(made, func(t table) { t.row(made["silenceID"]) })
}

func (c *invocation) listSilences([]string) error {
	silences, err := get[[]pagerapi.Silence](c, pagerAPI+"/silences")
	if err != nil {
		return err
	}
	silences = slices.DeleteFunc(silences, func(s pagerapi.Silence) bool { return s.Status.State == "expired" })
	return c.show(silences, func(t table) {
		t.row("ID", "STATE", "ENDS", "MATCHERS", "AUTHOR", "COMMENT")
		for _, s := range silences {
			var matchers []string
			for _, m := range s.Matchers {
				matchers = append(matchers, fmt.Sprintf("%s%s%q", m.Name, operatorOf(m), m.Value))
			}
			t.row(s.ID, s.Status.State, s.EndsAt.Local().Format(time.DateTime), strings.Join(matchers, " "), s.CreatedBy, s.Comment)
		}
	})
}

func operatorOf(m pagerapi.Matcher) string {
	negated := m.IsEqual != nil && !*m.IsEqual
	switch {
	case m.IsRegex && negated:
		return "!~"
	case m.IsRegex:
		return "=~"
	case negated:
		return "!="
	}
	return "="
}

func (c *invocation) expireSilences(ids []string) error {
	for _, id := range ids {
		if _, err := c.send(http.MethodDelete, pagerAPI+"/silence/"+url.PathEscape(id), nil); err != nil {
			return fmt.Errorf("%s: %w", id, err)
		}
	}
	return nil
}
