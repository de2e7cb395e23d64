// Package bucket is a small client for object storage: an S3 bucket, or a folder that stands in for one.
//
// Invariants:
//   - An object appears whole or not at all, and is durable once Put has returned.
//   - An error matches fs.ErrNotExist, io.EOF or io.ErrUnexpectedEOF only on the store's own word that the object is
//     missing or has ended.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path"
	"strings"
)

// ToTheEnd is the size of an object that is stored until its reader ends, and the length that reads all of one.
const ToTheEnd = -1

// ErrRefused says that an S3 server did not accept a request, and is unlikely to accept it again.
var ErrRefused = errors.New("refused")

// ErrBusy says that an S3 server has asked for a request to be sent again later.
var ErrBusy = errors.New("is busy")

// A Bucket stores objects under slash-separated names. It is safe for concurrent use.
type Bucket interface {
	// Put stores an object of the given size, in place of any of that name.
	Put(ctx context.Context, name string, r io.Reader, size int64) error
	// Get reads length bytes of an object, starting at offset, or fewer if it ends first. The length must be positive,
	// or else ToTheEnd with an offset of 0.
	Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error)
	// List returns the names, without the folder, of the objects directly in a folder.
	List(ctx context.Context, folder string) ([]string, error)
	// Delete removes an object, and succeeds if there is none.
	Delete(ctx context.Context, name string) error
	// Load reads all of a small object.
	Load(ctx context.Context, name string) ([]byte, Tag, error)
	// Born says when an object was stored, which no program that copies objects can keep. It is "" if the store cannot tell.
	Born(ctx context.Context, name string) (string, error)
	// Swap stores a small object only in place of the one with a Tag, and otherwise fails with ErrChanged. After any
	// error, even that one, it may have been stored all the same, or may be later. No content must be stored twice.
	Swap(ctx context.Context, name string, data []byte, old Tag) error
}

// Open returns the bucket at s3://bucket/prefix or file:///path. It does not contact
// an S3 server, so that a node can start while its bucket is down.
func Open(address string) (Bucket, error) {
	u, err := ParseAddress(address)
	if err != nil {
		return nil, err
	} else if u.Scheme == "s3" {
		return openS3(u.Host, strings.Trim(u.Path, "/"))
	}
	return openFolder(u.Path)
}

// ParseAddress fails unless Open would take an address.
func ParseAddress(address string) (*url.URL, error) {
	if u, err := url.Parse(address); err == nil {
		isFolder := u.Scheme == "file" && u.Host == "" && u.Path != ""
		if isFolder || (u.Scheme == "s3" && u.Host != "") {
			return u, nil
		}
	}
	return nil, fmt.Errorf("%q is not a bucket; give s3://BUCKET/PREFIX or file:///ABSOLUTE/PATH", address)
}

// SameAddress reports whether two addresses differ at most in needless slashes and dots.
func SameAddress(a, b string) bool { return path.Clean(a) == path.Clean(b) }

// OpenExisting is Open for a reader, who must not take a folder that is missing for an empty bucket.
func OpenExisting(address string) (Bucket, error) {
	if u, err := url.Parse(address); err == nil && u.Scheme == "file" {
		if _, err := os.Stat(u.Path); err != nil {
			return nil, err
		}
	}
	return Open(address)
}
