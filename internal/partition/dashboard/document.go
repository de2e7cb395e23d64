package dashboard

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/partition/dashboard/dashboardpb"
)

const (
	// MaxJSONBytes bounds one dashboard before it is compressed.
	MaxJSONBytes  = 1 << 20
	maxTitleBytes = 200
)

var validID = regexp.MustCompile(`^[\w-]{1,64}$`)

// A Dashboard is one saved document. It must not be changed once it has been given to a Store or a Service.
type Dashboard = dashboardpb.Dashboard

// CheckID returns an error unless id may name a dashboard.
func CheckID(id string) error {
	if !validID.MatchString(id) {
		return errors.New("a dashboard's id has 1 to 64 letters, digits, hyphens and underscores")
	}
	return nil
}

// New checks a dashboard's JSON, and compresses it. Only the UI knows what the JSON means, apart from its title.
func New(id string, text []byte, now time.Time) (*Dashboard, error) {
	var head struct {
		Title string `json:"title"`
	}
	if err := json.Unmarshal(text, &head); err != nil {
		return nil, fmt.Errorf("a dashboard is a JSON object with a title: %w", err)
	}
	if head.Title == "" || len(head.Title) > maxTitleBytes {
		return nil, fmt.Errorf("a dashboard needs a title of 1 to %d bytes", maxTitleBytes)
	}
	var document bytes.Buffer
	w := gzip.NewWriter(&document)
	_, err := w.Write(text)
	if err := errors.Join(err, w.Close()); err != nil {
		return nil, err
	}
	return &Dashboard{Id: id, Title: head.Title, Etag: ETagOf(text), SavedAt: now.UnixMilli(), Document: document.Bytes()}, nil
}

// ETagOf returns the version of a dashboard that has some JSON.
func ETagOf(text []byte) string { return fmt.Sprintf("%016x", xxh3.Hash(text)) }

// JSON returns the text that a dashboard was made from.
func JSON(d *Dashboard) ([]byte, error) {
	r, err := gzip.NewReader(bytes.NewReader(d.Document))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(r, MaxJSONBytes))
}
