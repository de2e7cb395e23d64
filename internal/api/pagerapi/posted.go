package pagerapi

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// maxPostedBytes has room for Prometheus's batch of 256 alerts, if each is of the largest size and full of escapes.
const maxPostedBytes = 2 * 256 * maxAlertBytes

func (a api) postAlerts(r *request) error {
	if err := a.Pagers.AdmitAlerts(r.ctx, r.tenant, r.bodyBytes()); err != nil {
		return tooBusy(err)
	}
	_, c, err := a.config(r)
	if err != nil {
		return err
	}
	var invalid error
	refused, admitted := 0, r.bodyBytes()
	err = r.decodeInParts(func(posted []PostableAlert, read int64) error {
		if read > admitted {
			if err := a.Pagers.AdmitAlerts(r.ctx, r.tenant, read-admitted); err != nil {
				return tooBusy(err)
			}
			admitted = read
		}
		now := a.Pagers.Now()
		var alerts []*pagerstate.Alert
		for _, p := range posted {
			alert, err := p.stored(now, c.ResolveTimeout)
			if err == nil {
				alerts = append(alerts, alert)
			}
			invalid = cmp.Or(invalid, err)
		}
		// As in Alertmanager, the valid alerts beside an invalid one are taken.
		result, err := a.Pagers.Put(r.ctx, r.tenant, alerts, nil)
		refused += int(result.GetRefusedAlerts())
		return err
	})
	if err == nil && refused > 0 {
		return refuse(http.StatusBadRequest, "the pager has no room for %d of the alerts, and took the others; "+
			"resolve some, or ask an administrator to raise max_alert_state_bytes", refused)
	}
	return cmp.Or(err, invalid)
}

func tooBusy(err error) error {
	return fmt.Errorf("this node is too busy to take the alerts; try again: %w", err)
}

// decodeInParts passes on the body's alerts in parts, with the bytes read so far. Prometheus does not split a batch
// that is refused, so a long list must be taken, and this way it needs no more memory than any other body.
func (r *request) decodeInParts(take func(part []PostableAlert, read int64) error) error {
	if err := r.take(bodyExpansion * r.bodyBytes()); err != nil {
		return err
	}
	room := &io.LimitedReader{R: http.MaxBytesReader(r.w, r.Body, maxPostedBytes), N: maxBodyBytes}
	decoder := json.NewDecoder(room)
	opening, err := decoder.Token()
	if err == nil && opening != json.Delim('[') {
		err = errors.New("it must be a list of alerts")
	}
	var part []PostableAlert
	for err == nil && decoder.More() {
		if room.N < maxBodyBytes/2 && len(part) > 0 {
			if err := take(part, decoder.InputOffset()); err != nil {
				return err
			}
			part, room.N = nil, maxBodyBytes
		}
		part = append(part, PostableAlert{})
		err = decoder.Decode(&part[len(part)-1])
	}
	if err == nil {
		_, err = decoder.Token()
	}
	if err == nil {
		_, err = io.Copy(io.Discard, room) // The request is judged again at its end.
	}
	switch {
	case err == nil:
		return take(part, decoder.InputOffset())
	case room.N == 0 || errors.As(err, new(*http.MaxBytesError)):
		return refuse(http.StatusRequestEntityTooLarge,
			"the body may have %d bytes at most, and an alert %d", maxPostedBytes, maxAlertBytes)
	}
	return notAlertmanagerJSON(err)
}
