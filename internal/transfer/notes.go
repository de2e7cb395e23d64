package transfer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Some of what a tenant's samples mean is in its notes: which labels are lists of Datadog's values, and where samples are
// missing. An export keeps them in a file beside its blocks, which Prometheus passes over.

const notesSuffix = ".notes.json"

// Notes returns the source's notes that concern a span. A source that is not Tidemark has none.
func (r Remote) Notes(ctx context.Context, s Span) (notes catalog.Notes, _ error) {
	err := client.Retry(ctx, defaultPatience, r.Waiting, func() error {
		ctx, cancel := context.WithTimeout(ctx, cmp.Or(r.Patience, defaultPatience))
		defer cancel()
		answer, err := r.beside(ctx, "notes")
		if err == nil {
			defer answer.Body.Close()
			if answer.Header.Get(client.NotesHeader) == "" {
				return nil
			}
			return json.NewDecoder(io.LimitReader(answer.Body, maxFrameBytes)).Decode(&notes)
		}
		if refusal, ok := errors.AsType[*client.Refusal](err); ok && refusal.Header.Get(client.NotesHeader) == "" && !isOfAProxy(refusal.Status) {
			return nil
		}
		return err
	})
	notes.Rejections = slices.DeleteFunc(notes.Rejections, func(r tenant.Rejection) bool { return r.From > s.MaxT || r.Until < s.MinT })
	notes.Samplings = slices.DeleteFunc(notes.Samplings, func(sampling tenant.Sampling) bool { return !sampling.Overlaps(s.MinT, s.MaxT) })
	notes.FormerRules = slices.DeleteFunc(notes.FormerRules, func(f tenant.FormerRule) bool { return f.DeletedBefore <= s.MinT })
	return notes, err
}

// isOfAProxy reports whether a status says that the source itself was not reached.
func isOfAProxy(status int) bool {
	return status == http.StatusBadGateway || status == http.StatusServiceUnavailable || status == http.StatusGatewayTimeout
}

// beside gets an endpoint that lies beside that of remote read.
func (r Remote) beside(ctx context.Context, endpoint string) (*http.Response, error) {
	var headers []string
	for name := range r.Header {
		headers = append(headers, name, r.Header.Get(name))
	}
	return client.Cluster{URL: strings.TrimSuffix(r.URL, "read")}.Do(ctx, http.MethodGet, endpoint, nil, headers...)
}

// SaveNotes keeps the notes of one export, which has a name, since several may share the folder.
func (folder Blocks) SaveNotes(name string, notes catalog.Notes) error {
	if notes.IsEmpty() {
		return nil
	}
	text, err := json.Marshal(notes)
	if err := cmp.Or(err, os.MkdirAll(string(folder), 0o700)); err != nil {
		return err
	}
	path := filepath.Join(string(folder), name+notesSuffix)
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// FolderNotes returns the notes of each export that is in a folder.
func FolderNotes(folder string) (all []catalog.Notes, _ error) {
	entries, err := os.ReadDir(folder)
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), notesSuffix) {
			continue
		}
		var notes catalog.Notes
		text, err := os.ReadFile(filepath.Join(folder, entry.Name()))
		if err := cmp.Or(err, json.Unmarshal(text, &notes)); err != nil {
			return nil, fmt.Errorf("%s: %w", entry.Name(), err)
		}
		all = append(all, notes)
	}
	return all, err
}
