package rest

import (
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABodyMayBeginWithAByteOrderMark(t *testing.T) {
	for _, mark := range []string{"", "\ufeff"} {
		var body struct{ N int }
		r := httptest.NewRequest("PUT", "/", strings.NewReader(mark+"{\r\n\"n\": 1}\r\n"))
		require.NoError(t, ReadJSON(httptest.NewRecorder(), r, &body))
		require.Equal(t, 1, body.N)
	}
}
