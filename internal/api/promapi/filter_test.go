package promapi_test

import (
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

func TestAFilterInTheBodyCannotWidenOneInTheURL(t *testing.T) {
	s := start(t)
	for _, team := range []string{"own", "secret"} {
		s.Write("t", model.Series{Labels: model.FromStrings("__name__", "up", "team", team),
			Points: []model.Point{{T: 1000}}})
	}
	path := "query?extra_filters[]=" + url.QueryEscape(`{team="own"}`)
	form := url.Values{"query": {"up"}, "time": {"1"}, "extra_filters[]": {`{team=~".+"}`}}
	answer := s.call(http.MethodPost, path, form).Body.String()
	require.Contains(t, answer, "own")
	require.NotContains(t, answer, "secret")
}

func TestFiltersCannotMultiplyAQueryWithoutBound(t *testing.T) {
	large := `{team="` + strings.Repeat("x", 100_000) + `"}`
	form := url.Values{"query": {"up" + strings.Repeat(" or up", 200)}, "extra_filters[]": {large}}
	answer := start(t).call(http.MethodPost, "query", form)
	require.Equal(t, http.StatusBadRequest, answer.Code)
	require.Contains(t, answer.Body.String(), "the filters are too")
}
