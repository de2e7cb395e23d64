package writeloop

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// maxBodyBytes is the size from which the cost of a request is that of its points. It also bounds what is read in vain
// of a body that its handler has no use for.
const maxBodyBytes = 64 << 10

// maxHeaders bounds the memory that a head keeps between requests. An agent behind a proxy sends half as many.
const maxHeaders = 32

// isSmallWrite reports whether a request is a write of a known, small length that asks nothing special of the connection.
func (s *Server) isSmallWrite(r *http.Request) bool {
	return r.Method == http.MethodPost && r.Proto == "HTTP/1.1" && !r.Close && r.Header["Expect"] == nil &&
		r.ContentLength > 0 && r.ContentLength <= maxBodyBytes && s.isWrite(r.URL.Path)
}

// A head parses the request line and the headers of one request after another, and reuses its memory.
type head struct {
	header http.Header
	values []string
	// target is that of the last request, and url is what it means.
	target string
	url    *url.URL
}

// parse fills r from the start of buffered, and returns how many bytes that took. It knows only the plainest form of a
// POST, in which no two parsers can disagree on where the body ends: every line is printable ASCII and ends with CRLF,
// the headers are few, none comes twice, and there is a Content-Length. For anything else, or if the head is not all there,
// it reports false.
func (h *head) parse(buffered []byte, r *http.Request) (size int, plain bool) {
	end := bytes.Index(buffered, []byte("\r\n\r\n"))
	if end < 0 || !bytes.HasPrefix(buffered, []byte("POST /")) {
		return 0, false
	}
	line, headers, _ := strings.Cut(string(buffered[len("POST "):end+2]), "\r\n")
	target, proto, _ := strings.Cut(line, " ")
	if proto != "HTTP/1.1" || !h.parseTarget(target) || !h.parseHeaders(headers) {
		return 0, false
	}
	host := h.header.Get("Host")
	length, err := strconv.ParseUint(h.header.Get("Content-Length"), 10, 31)
	if err != nil || !consistsOf(host, "-._:[]") {
		return 0, false
	}
	delete(h.header, "Host")
	r.Method, r.RequestURI, r.URL = http.MethodPost, target, h.url
	r.Proto, r.ProtoMajor, r.ProtoMinor = proto, 1, 1
	r.Host, r.Header, r.ContentLength = host, h.header, int64(length)
	return end + 4, true
}

func (h *head) parseTarget(target string) bool {
	if target != h.target {
		h.target = strings.Clone(target)
		h.url, _ = url.ParseRequestURI(h.target)
	}
	return h.url != nil
}

func (h *head) parseHeaders(lines string) bool {
	if h.header == nil {
		h.header = http.Header{}
	}
	clear(h.header)
	clear(h.values) // Each keeps the whole of its head.
	h.values = h.values[:0]
	for lines != "" {
		var line string
		line, lines, _ = strings.Cut(lines, "\r\n")
		name, value, found := strings.Cut(line, ":")
		if !found || !consistsOf(name, "-_") || !printable(value) || len(h.values) == maxHeaders {
			return false
		}
		name = http.CanonicalHeaderKey(name)
		value = strings.Trim(value, " ")
		if name == "Transfer-Encoding" || name == "Pragma" || (name == "Connection" && !strings.EqualFold(value, "keep-alive")) {
			return false
		}
		h.values = append(h.values, value)
		n := len(h.values)
		h.header[name] = h.values[n-1 : n : n]
	}
	return len(h.header) == len(h.values)
}

// consistsOf reports whether s is not empty, and has only letters, digits and the given punctuation.
func consistsOf(s, punctuation string) bool {
	for _, c := range []byte(s) {
		if (c|0x20 < 'a' || c|0x20 > 'z') && (c < '0' || c > '9') && strings.IndexByte(punctuation, c) < 0 {
			return false
		}
	}
	return s != ""
}

func printable(s string) bool {
	for _, c := range []byte(s) {
		if c < ' ' || c > '~' {
			return false
		}
	}
	return true
}

// A body is the part of a connection that belongs to one request.
type body struct {
	from *bufio.Reader
	left int64
	// err is why the rest cannot be read. broken is called when that is found.
	err    error
	broken func()
	// ended is called when all of it has been read.
	ended func()
}

func (b *body) Read(p []byte) (int, error) {
	if b.left == 0 || b.err != nil {
		return 0, cmp.Or(b.err, io.EOF)
	}
	n, err := b.from.Read(p[:min(int64(len(p)), b.left)])
	b.left -= int64(n)
	if b.left == 0 {
		b.ended()
		return n, io.EOF
	}
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		b.err = err
		b.broken()
	}
	return n, err
}

func (b *body) Close() error { return nil }

// An answer is an http.ResponseWriter that keeps all that it is given until the handler has returned.
type answer struct {
	header http.Header
	status int
	body   []byte
}

func (a *answer) reset() {
	clear(a.header)
	a.status = 0
	a.body = nil
}

func (a *answer) Header() http.Header { return a.header }

func (a *answer) WriteHeader(status int) { a.status = cmp.Or(a.status, status) }

func (a *answer) Write(p []byte) (int, error) {
	a.WriteHeader(http.StatusOK)
	a.body = append(a.body, p...)
	return len(p), nil
}

// writeTo leaves errors in w, which reports them at its next Flush.
func (a *answer) writeTo(w *bufio.Writer, now time.Time) {
	a.WriteHeader(http.StatusOK)
	if a.status == http.StatusNoContent {
		a.body = nil
	} else {
		a.header.Set("Content-Length", strconv.Itoa(len(a.body)))
	}
	line := strconv.AppendInt(append(w.AvailableBuffer(), "HTTP/1.1 "...), int64(a.status), 10)
	line = append(append(line, ' '), http.StatusText(a.status)...)
	line = now.UTC().AppendFormat(append(line, "\r\nDate: "...), http.TimeFormat)
	_, _ = w.Write(append(line, "\r\n"...))
	if len(a.header) > 0 {
		_ = a.header.Write(w)
	}
	_, _ = w.WriteString("\r\n")
	_, _ = w.Write(a.body)
}
