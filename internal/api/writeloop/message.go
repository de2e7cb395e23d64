package writeloop

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/api/conntrack"
	"github.com/harborlight/tidemark/internal/api/rest"
)

// maxBodyBytes is the size from which the cost of a request is that of its points. It also bounds what is read in vain
// of a body that its handler has no use for.
const maxBodyBytes = 64 << 10

// maxHeaders bounds the memory that a head keeps between requests. An agent behind a proxy sends half as many.
const maxHeaders = 32

// isSmallWrite reports whether a request is a write of a known, small length that asks nothing special of the connection.
func (s *Server) isSmallWrite(r *http.Request) bool {
	return r.Method == http.MethodPost && r.Proto == "HTTP/1.1" && !r.Close && r.Header["Expect"] == nil &&
		isSmall(r.ContentLength) && s.isWrite(r.URL.Path)
}

func isSmall(length int64) bool { return length > 0 && length <= maxBodyBytes }

// A head parses the request line and the headers of one request after another, and reuses its memory.
type head struct {
	header  http.Header
	values  []string
	forLane rest.Head
	// target is that of the last request, and url is what it means.
	target string
	url    *url.URL
}

// A frame is what a head says of its request besides the headers that are passed on.
type frame struct {
	size   int // of the head
	host   string
	length int64
}

// scan reads the head at the start of buffered, and gives visit each header but Host, by its canonical name. It knows only
// the plainest form of a POST, in which no two parsers can disagree on where the body ends: every line is printable ASCII
// and ends with CRLF, the headers are few, and there is one Host and one Content-Length. It reports false for anything
// else, if the head is not all there, or if visit does.
func (h *head) scan(buffered []byte, visit func(name, value string) bool) (f frame, plain bool) {
	end := bytes.Index(buffered, []byte("\r\n\r\n"))
	if end < 0 || !bytes.HasPrefix(buffered, []byte("POST /")) {
		return f, false
	}
	line, lines, whole := cutLine(string(buffered[len("POST ") : end+2]))
	target, isHTTP1 := strings.CutSuffix(line, " HTTP/1.1")
	if !whole || !isHTTP1 || !h.parseTarget(target) {
		return f, false
	}
	f.size, f.length = end+4, -1
	for count := 1; lines != ""; count++ {
		line, lines, whole = cutLine(lines)
		name, value, found := strings.Cut(line, ":")
		name, isName := canonical(name)
		if value = strings.Trim(value, " "); !whole || !found || !isName || count > maxHeaders || !f.take(name, value) {
			return f, false
		}
		if name != "Host" && !visit(name, value) {
			return f, false
		}
	}
	return f, f.host != "" && f.length >= 0
}

// take reports false for a header that only net/http may interpret.
func (f *frame) take(name, value string) bool {
	switch name {
	case "Host":
		first := f.host == ""
		f.host = value
		return first && consistsOf(value, "-._:[]")
	case "Content-Length":
		length, err := strconv.ParseUint(value, 10, 31)
		first := f.length < 0
		f.length = int64(length)
		return first && err == nil
	case "Connection":
		return strings.EqualFold(value, "keep-alive")
	}
	return name != "Transfer-Encoding" && name != "Pragma" && name != "Expect"
}

// parse fills r from the start of buffered, and returns how many bytes that took. No header may come twice.
func (h *head) parse(buffered []byte, r *http.Request) (size int, plain bool) {
	if h.header == nil {
		h.header = http.Header{}
	}
	clear(h.header)
	clear(h.values) // Each keeps the whole of its head.
	h.values = h.values[:0]
	f, plain := h.scan(buffered, func(name, value string) bool {
		h.values = append(h.values, value)
		n := len(h.values)
		h.header[name] = h.values[n-1 : n : n]
		return len(h.header) == n
	})
	if !plain {
		return 0, false
	}
	r.Method, r.RequestURI, r.URL = http.MethodPost, h.target, h.url
	r.Proto, r.ProtoMajor, r.ProtoMinor = "HTTP/1.1", 1, 1
	r.Host, r.Header, r.ContentLength = f.host, h.header, f.length
	return f.size, true
}

// parseForLane is parse for a request of which a rest.Head can say all.
func (h *head) parseForLane(buffered []byte, to *rest.Head) (size int, plain bool) {
	f, plain := h.scan(buffered, to.Set)
	to.URL, to.Host, to.Length = h.url, f.host, f.length
	return f.size, plain
}

func (h *head) parseTarget(target string) bool {
	if target != h.target {
		h.target = strings.Clone(target)
		h.url, _ = url.ParseRequestURI(h.target)
	}
	return h.url != nil && !strings.Contains(target, " ")
}

// cutLine reports false unless the first line is printable, and ends with CRLF.
func cutLine(lines string) (line, rest string, whole bool) {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	end := 0
	for ; end+8 <= len(lines); end += 8 {
		word := binary.LittleEndian.Uint64([]byte(lines[end : end+8]))
		if ((word-ones*' ')|(word+ones)|word)&highs != 0 { // One of its bytes is below the space, or above the tilde.
			break
		}
	}
	for end < len(lines) && lines[end] >= ' ' && lines[end] <= '~' {
		end++
	}
	rest, whole = strings.CutPrefix(lines[end:], "\r\n")
	return lines[:end], rest, whole
}

// canonical reports false unless a header's name has only letters, digits, hyphens and underscores.
func canonical(name string) (_ string, ok bool) {
	for i, upper := 0, true; i < len(name); i++ {
		c := name[i]
		if (upper && c-'A' < 26) || (!upper && c-'a' < 26) || c == '-' {
			upper = c == '-'
			continue
		}
		return http.CanonicalHeaderKey(name), consistsOf(name, "-_")
	}
	return name, name != ""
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

// A body is the part of a connection that belongs to one request.
type body struct {
	of   *loop
	left int64
	// err is why the rest cannot be read.
	err error
}

func (b *body) Read(p []byte) (int, error) {
	if b.left == 0 || b.err != nil {
		return 0, cmp.Or(b.err, io.EOF)
	}
	n, err := b.of.reader.Read(p[:min(int64(len(p)), b.left)])
	b.left -= int64(n)
	if b.left == 0 {
		conntrack.Buffered(&b.of.ctx, b.of.buffered)
		return n, io.EOF
	}
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		b.err = err
		b.of.cancel()
	}
	return n, err
}

func (b *body) Close() error { return nil }

// An answer is an http.ResponseWriter that keeps all that it is given until the handler has returned.
type answer struct {
	header http.Header
	status int
	body   []byte
	// date is the header for the second that began at second.
	date   []byte
	second int64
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
	if now.Unix() != a.second {
		a.second, a.date = now.Unix(), now.UTC().AppendFormat(append(a.date[:0], "\r\nDate: "...), http.TimeFormat)
	}
	_, _ = w.Write(append(append(line, a.date...), "\r\n"...))
	if len(a.header) > 0 {
		_ = a.header.Write(w)
	}
	_, _ = w.WriteString("\r\n")
	_, _ = w.Write(a.body)
}
