// Package archive is the format of an archive: a cluster's checkpoints, its committed log and its catalog, as encrypted objects in
// a bucket. Package ship writes one from a running node, and package follow builds a cluster from one.
//
// No object but a standby's announcement or request is ever changed, and no two writers use one name. So the writers need no lock, and a reader that finds an object
// missing or damaged is left with a shorter history, never a wrong one. docs/internals/file-formats.md lists the names.
package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/archive/bucket"
)

const (
	// magic starts every object, and ends with the format's version.
	magic     = "LATELYAR\x01"
	saltBytes = 24
	// requestTimeout is how long a request may go without moving any of an object's bytes.
	requestTimeout = 20 * time.Second
)

// ErrUnreadable means that an object is missing or damaged. Asking again would not help.
var ErrUnreadable = errors.New("is missing or damaged")

// Key encrypts and authenticates an archive.
type Key [32]byte

// ReadKey reads a file of 64 hexadecimal digits.
func ReadKey(path string) (Key, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Key{}, err
	}
	key, err := hex.AppendDecode(nil, bytes.TrimSpace(text))
	if err != nil || len(key) != len(Key{}) || Key(key) == (Key{}) {
		return Key{}, fmt.Errorf("%s must hold 64 random hexadecimal digits, as from \"openssl rand -hex 32\"", path)
	}
	return Key(key), nil
}

func (k Key) derive(salt []byte, purpose string) []byte {
	derived, err := hkdf.Key(sha256.New, k[:], salt, purpose, len(k))
	if err != nil {
		panic(err) // only a far longer key can fail
	}
	return derived
}

// id tells a wrong key from a damaged object, and gives nothing of the key away.
func (k Key) id() string { return hex.EncodeToString(k.derive(nil, "key ID")[:4]) }

// cipherOf gives each object a key of its own, so the nonce can be zero. An object that was renamed fails to open.
func (k Key) cipherOf(name string, salt []byte) (_ cipher.AEAD, nonce []byte) {
	block, _ := aes.NewCipher(k.derive(salt, magic+name)) // the key's length is right
	aead, _ := cipher.NewGCM(block)                       // and so is the block's
	return aead, make([]byte, aead.NonceSize())
}

// Archive is safe for concurrent use.
type Archive struct {
	bucket   bucket.Bucket
	key      Key
	keyID    string
	location string
	timeout  time.Duration // of one request
	kept     *keptLineage  // nil unless Timeline.Keep was called
	// elsewhere has the archives that Timeline.At has opened, by their places.
	elsewhere *sync.Map
	lastJobs  atomic.Pointer[cachedJobList]
}

// New returns the archive in a bucket. location names it in messages.
func New(b bucket.Bucket, key Key, location string) *Archive {
	return &Archive{bucket: b, key: key, keyID: key.id(), location: location, timeout: requestTimeout, elsewhere: new(sync.Map)}
}

// Open returns the archive at a location, as in bucket.Open. It makes no request.
func Open(ctx context.Context, location, keyFile string) (*Archive, error) {
	if keyFile == "" {
		return nil, errors.New("an archive needs --archive-key, the file with its key")
	}
	key, err := ReadKey(keyFile)
	if err != nil {
		return nil, fmt.Errorf("--archive-key: %w", err)
	}
	b, err := bucket.Open(ctx, location)
	if err != nil {
		return nil, fmt.Errorf("the archive's location: %w", err)
	}
	return New(b, key, location), nil
}

func (a *Archive) String() string { return a.location }

var sealedBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (a *Archive) put(ctx context.Context, name string, plain []byte) error {
	ctx, cancel := bucket.WithStallTimeout(ctx, a.timeout)
	defer cancel()
	var salt [saltBytes]byte
	_, _ = rand.Read(salt[:]) // never fails
	aead, nonce := a.key.cipherOf(name, salt[:])
	sealed := sealedBuffers.Get().(*[]byte)
	// Seal would allocate the exact size, and so again for each object that is larger than the last.
	*sealed = slices.Grow((*sealed)[:0], len(magic)+saltBytes+len(plain)+aead.Overhead())
	*sealed = aead.Seal(append(append(*sealed, magic...), salt[:]...), nonce, plain, nil)
	if err := a.bucket.Put(ctx, name, *sealed); err != nil {
		return fmt.Errorf("writing %s: %w", name, cmp.Or(context.Cause(ctx), err)) // a failed request may still be reading the buffer
	}
	sealedBuffers.Put(sealed)
	return nil
}

func (a *Archive) get(ctx context.Context, name string) ([]byte, error) {
	sealed, err := a.fetch(ctx, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return a.unseal(name, sealed)
}

func (a *Archive) fetch(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := bucket.WithStallTimeout(ctx, a.timeout)
	defer cancel()
	stored, err := a.bucket.Get(ctx, name)
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", name, cmp.Or(context.Cause(ctx), err))
	}
	return stored, nil
}

func (a *Archive) unseal(name string, sealed []byte) ([]byte, error) {
	if rest, ok := bytes.CutPrefix(sealed, []byte(magic)); ok && len(rest) > saltBytes {
		aead, nonce := a.key.cipherOf(name, rest[:saltBytes])
		if plain, err := aead.Open(rest[saltBytes:saltBytes], nonce, rest[saltBytes:], nil); err == nil {
			return plain, nil
		}
	}
	return nil, unreadable(name)
}

func unreadable(name string) error { return fmt.Errorf("the archive's %s %w", name, ErrUnreadable) }

func (a *Archive) putJSON(ctx context.Context, name string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return a.put(ctx, name, text)
}

func (a *Archive) getJSON(ctx context.Context, name string, value any) error {
	text, err := a.get(ctx, name)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, value)
}

func (a *Archive) folders(ctx context.Context, folder string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	return a.bucket.Folders(ctx, folder)
}

// list leaves out what other programs have put there, such as Thumbs.db.
func (a *Archive) list(ctx context.Context, folder, after string) ([]bucket.Object, bool, error) {
	ctx, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	objects, more, err := a.bucket.List(ctx, folder, after)
	objects = slices.DeleteFunc(objects, func(o bucket.Object) bool {
		return strings.Trim(path.Base(o.Name), "0123456789abcdef-") != ""
	})
	return objects, more && len(objects) > 0, err
}

// names lists all the objects under a folder.
func (a *Archive) names(ctx context.Context, folder string) ([]string, error) {
	return a.namesAfter(ctx, folder, "")
}

func (a *Archive) namesAfter(ctx context.Context, folder, after string) (names []string, _ error) {
	for {
		objects, more, err := a.list(ctx, folder, after)
		for _, o := range objects {
			names, after = append(names, o.Name), o.Name
		}
		if err != nil || !more {
			return names, err
		}
	}
}

func (a *Archive) delete(ctx context.Context, names []string) error {
	for page := range slices.Chunk(names, bucket.PageSize) {
		request, cancel := context.WithTimeout(ctx, a.timeout)
		err := a.bucket.Delete(request, page)
		if cancel(); err != nil {
			return err
		}
	}
	return nil
}
