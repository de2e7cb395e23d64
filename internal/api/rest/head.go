package rest

import (
	"net/http"
	"net/url"
	"strings"
)

// A Head is what the request line and the headers of a live write say. It costs much less than an http.Request.
type Head struct {
	URL              *url.URL
	Host, RemoteAddr string
	// Length is that of the body, or negative if it is unknown.
	Length int64

	ContentType, ContentEncoding        string
	Authorization, APIKey, Tenant       string
	UserAgent, AgentVersion             string
	ForwardedFor, ForwardedHost, Source string

	// given has the bits of the fields that have been set.
	given uint16
}

// HeadOf returns the Head of any request.
func HeadOf(r *http.Request) Head {
	h := Head{URL: r.URL, Host: r.Host, RemoteAddr: r.RemoteAddr, Length: r.ContentLength}
	for name, values := range r.Header {
		if len(values) > 0 {
			h.Set(name, values[0])
		}
	}
	return h
}

// Set takes a header by its canonical name. It reports false if the request needs more than a Head can say: it may be a
// browser's, it asks for something of Tidemark's own, as a backfill does, or it repeats a header.
func (h *Head) Set(name, value string) (isEnough bool) {
	if field, bit := h.field(name); field != nil {
		isEnough, *field, h.given = h.given&bit == 0, value, h.given|bit
		return isEnough
	}
	return name != "Origin" && name != "Sec-Fetch-Site" && !strings.HasPrefix(name, "X-Tidemark-")
}

func (h *Head) field(name string) (_ *string, bit uint16) {
	switch name {
	case "Content-Type":
		return &h.ContentType, 1 << 0
	case "Content-Encoding":
		return &h.ContentEncoding, 1 << 1
	case "Authorization":
		return &h.Authorization, 1 << 2
	case "Dd-Api-Key":
		return &h.APIKey, 1 << 3
	case "X-Scope-Orgid":
		return &h.Tenant, 1 << 4
	case "User-Agent":
		return &h.UserAgent, 1 << 5
	case "Dd-Agent-Version":
		return &h.AgentVersion, 1 << 6
	case "X-Forwarded-For":
		return &h.ForwardedFor, 1 << 7
	case "X-Forwarded-Host":
		return &h.ForwardedHost, 1 << 8
	case "X-Tidemark-Source":
		return &h.Source, 1 << 9
	}
	return nil, 0
}
