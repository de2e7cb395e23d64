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

	"github.com/prometheus/prometheus/prompb"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Some of what a tenant's samples mean is in its notes: which labels are lists of Datadog's values, and where samples are
// missing. An export keeps them in a file beside its blocks, which Prometheus passes over.

const notesSuffix = ".notes.json"

// ErrNotesWithheld means that the source is a Tidemark, and gives its samples but not its notes.
var ErrNotesWithheld = errors.New("the source's warnings, and which of Datadog's tags have several values")

// Notes returns the source's notes that concern a span. A source that is not Tidemark has none.
func (r Remote) Notes(ctx context.Context, s Span) (notes catalog.Notes, _ error) {
	said, err := r.notesHeader(ctx, s)
	if said == "" {
		return notes, err
	}
	err = client.Retry(ctx, defaultPatience, r.Waiting, func() error {
		ctx, cancel := context.WithTimeout(ctx, cmp.Or(r.Patience, defaultPatience))
		defer cancel()
		answer, err := r.beside(ctx, "notes")
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		if answer.Header.Get(client.NotesHeader) == "" {
			return &client.Refusal{Status: http.StatusNotFound, Message: "another server answers for them"}
		}
		return json.NewDecoder(io.LimitReader(answer.Body, maxFrameBytes)).Decode(&notes)
	})
	if isRefused := client.StatusOf(err)/100 == 4; isRefused && said == "false" {
		return notes, nil
	} else if isRefused {
		err = fmt.Errorf("%w: %w", ErrNotesWithheld, err)
	}
	notes.Rejections = slices.DeleteFunc(notes.Rejections, func(r tenant.Rejection) bool { return r.From > s.MaxT || r.Until < s.MinT })
	notes.Samplings = slices.DeleteFunc(notes.Samplings, func(sampling tenant.Sampling) bool { return !sampling.Overlaps(s.MinT, s.MaxT) })
	notes.FormerRules = slices.DeleteFunc(notes.FormerRules, func(f tenant.FormerRule) bool { return f.DeletedBefore <= s.MinT })
	return notes, err
}

// notesHeader asks by remote read itself, since a proxy may pass on nothing else. A source that refuses is left to the copy.
func (r Remote) notesHeader(ctx context.Context, s Span) (string, error) {
	nothing := []*prompb.LabelMatcher{{Type: prompb.LabelMatcher_EQ, Name: model.MetricName, Value: "tidemark_no_such_metric"}}
	r.Warned = nil
	answer, err := r.ask(ctx, asSamples, &prompb.Query{StartTimestampMs: s.MaxT, EndTimestampMs: s.MaxT, Matchers: nothing})
	if refusal, ok := errors.AsType[*client.Refusal](err); ok && refusal.Status/100 == 4 {
		return refusal.Header.Get(client.NotesHeader), nil
	} else if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	return answer.Header.Get(client.NotesHeader), nil
}

// beside gets an endpoint that lies beside that of remote read.
func (r Remote) beside(ctx context.Context, endpoint string) (*http.Response, error) {
	var headers []string
	for name := range r.Header {
		headers = append(headers, name, r.Header.Get(name))
	}
	address, _, _ := strings.Cut(r.URL, "?")
	return client.Cluster{URL: strings.TrimSuffix(address, "read")}.Do(ctx, http.MethodGet, endpoint, nil, headers...)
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
