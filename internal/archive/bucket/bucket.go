// Package bucket stores whole, named objects in S3 or in a local directory.
package bucket

import (
	"context"
	"errors"
	"regexp"
	"strings"
)

// PageSize is the most objects that one List returns.
const PageSize = 1000

// Object is an entry of a listing.
type Object struct {
	Name  string
	Bytes int64
}

// Bucket is safe for concurrent use. Names have slashes between their folders, and a folder's name is empty or ends with one.
type Bucket interface {
	// Put makes an object durable. No reader sees a part of it.
	Put(ctx context.Context, name string, data []byte) error
	// Get fails with fs.ErrNotExist if there is no such object.
	Get(ctx context.Context, name string) ([]byte, error)
	// List returns, in order, the first objects at any depth under a folder whose names come after the given one.
	List(ctx context.Context, folder, after string) (objects []Object, more bool, _ error)
	// Folders returns, in order, the full names of the folders that are directly in one.
	Folders(ctx context.Context, folder string) ([]string, error)
	// Delete removes up to PageSize objects. One that is missing is no error.
	Delete(ctx context.Context, names []string) error
}

// Scheme matches the start of a URL.
var Scheme = regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9+.-]*://`)

// IsURL reports whether a location is anything but a local path.
func IsURL(location string) bool { return Scheme.MatchString(location) }

// Open returns the bucket at a location, which is a directory or s3://BUCKET/PREFIX. It makes no request.
func Open(ctx context.Context, location string) (Bucket, error) {
	switch {
	case strings.HasPrefix(location, "s3://"):
		return openS3(ctx, location)
	case IsURL(location) || location == "":
		return nil, errors.New("must be a directory or s3://BUCKET/PREFIX") // the URL may hold a password
	}
	return Directory(location), nil
}
