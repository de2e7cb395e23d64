package client

import (
	"encoding/json"
	"io"
	"time"
)

// retainedFromAtV9 goes by the date and a tenant's settings, for a node of 0.3.0, which sends no RetainedFromHeader.
func retainedFromAtV9(settings io.Reader) (int64, error) {
	var s struct {
		Days float64 `json:"retention_days"`
	}
	err := json.NewDecoder(settings).Decode(&s)
	return time.Now().Add(-time.Duration(s.Days * float64(24*time.Hour))).UnixMilli(), err
}
