package rest

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

const defaultPageSize, maxPageSize = 1000, 10_000

// Page returns the items that a request's prefix, after and limit parameters select, in the order of their IDs. If
// more follow, it sets a Link header to the next page. If a parameter is wrong, it answers with the error.
func Page[T any](w http.ResponseWriter, r *http.Request, all []T, id func(T) string) ([]T, bool) {
	query := r.URL.Query()
	limit := defaultPageSize
	if text := query.Get("limit"); text != "" {
		var err error
		limit, err = strconv.Atoi(text)
		if err != nil || limit < 1 || limit > maxPageSize {
			Fail(w, http.StatusBadRequest, "limit must be from 1 to %d, not %q", maxPageSize, text)
			return nil, false
		}
	}
	prefix, after := query.Get("prefix"), query.Get("after")
	page := []T{}
	for _, item := range all {
		if id(item) > after && strings.HasPrefix(id(item), prefix) {
			page = append(page, item)
		}
	}
	slices.SortFunc(page, func(a, b T) int { return strings.Compare(id(a), id(b)) })
	if len(page) > limit {
		page = page[:limit]
		query.Set("after", id(page[limit-1]))
		w.Header().Set("Link", fmt.Sprintf(`<%s?%s>; rel="next"`, r.URL.Path, query.Encode()))
	}
	return page, true
}
