package backup

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/multiraft"
)

func TestAnArchiveThatBreaksOffAnywhereIsRefused(t *testing.T) {
	// The file looks like the marker of an archive's end.
	zeros := multiraft.ExportedFile{Name: "block", Size: 1024, Copy: func(w io.Writer) error {
		_, err := w.Write(make([]byte, 1024))
		return err
	}}
	var whole bytes.Buffer
	require.NoError(t, WriteArchive(&whole, []byte("state"), []multiraft.ExportedFile{zeros, zeros}))
	pass := func(sent []byte) ([]byte, error) {
		return io.ReadAll(wholeArchive(io.NopCloser(bytes.NewReader(sent))))
	}
	for length := range whole.Len() {
		_, err := pass(whole.Bytes()[:length])
		require.ErrorIs(t, err, errCut, "after %d bytes", length)
	}
	passed, err := pass(whole.Bytes())
	require.NoError(t, err)
	require.Equal(t, whole.Bytes(), passed)
}
