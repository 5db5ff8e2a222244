// Package security makes and checks a cluster's credentials: a certificate
// authority, certificates that nodes show to clients and to each other, and
// bearer tokens that give clients their rights.
package security

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// tokenPrefix lets secret scanners recognise a leaked token.
const tokenPrefix = "lately_"

// rightsByName includes everything in "admin", since an admin can make any token.
var rightsByName = map[string]wire.Rights{
	"read": wire.RightRead, "write": wire.RightWrite, "stream": wire.RightStream, "extend": wire.RightExtend, "admin": wire.AllRights,
}

// NewToken draws a token, and gives the record by which nodes recognise it.
func NewToken(name string, rights ...string) (secret string, record shardmap.Token, err error) {
	secret = tokenPrefix + rand.Text()
	record = shardmap.Token{Name: name, Hash: HashToken(secret), Rights: rights}
	return secret, record, ValidateToken(record)
}

// HashToken gives the form in which a token is stored. A token holds 128 random
// bits, so it needs no salt, and a look-up's timing tells nothing of use.
func HashToken(secret string) string {
	sum := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(sum[:])
}

// ValidateToken checks a record's name, hash and rights.
func ValidateToken(t shardmap.Token) error {
	if hash, err := hex.DecodeString(t.Hash); err != nil || len(hash) != sha256.Size {
		return errors.New("hash: must be a SHA-256 in hex")
	}
	if len(t.Rights) == 0 {
		return errors.New("rights: name at least one of read, write, stream, extend and admin")
	}
	for _, right := range t.Rights {
		if rightsByName[right] == 0 {
			return fmt.Errorf("rights: %.40q is none of read, write, stream, extend and admin", right)
		}
	}
	return shardmap.ValidateName("name", t.Name)
}

// Grant is what a valid token stands for.
type Grant struct {
	Name   string
	Rights wire.Rights
}

// Grants holds the valid tokens, by the hash that HashToken gives.
type Grants map[string]Grant

// NewGrants indexes the records of tokens, whose hashes may be in either case.
func NewGrants(tokens []shardmap.Token) Grants {
	grants := make(Grants, len(tokens))
	for _, t := range tokens {
		hash := strings.ToLower(t.Hash)
		grants[hash] = Grant{Name: t.Name, Rights: grants[hash].Rights | RightsOf(t)}
	}
	return grants
}

// RightsOf gives the rights that a record names.
func RightsOf(t shardmap.Token) (rights wire.Rights) {
	for _, right := range t.Rights {
		rights |= rightsByName[right]
	}
	return rights
}

// Record gives the grant as a token's record, without the hash.
func (g Grant) Record() shardmap.Token {
	record := shardmap.Token{Name: g.Name}
	for _, name := range slices.Sorted(maps.Keys(rightsByName)) {
		if g.Rights.Has(rightsByName[name]) {
			record.Rights = append(record.Rights, name)
		}
	}
	return record
}

// Require refuses a valid token that lacks some of the rights.
func Require(have, need wire.Rights) *api.Error {
	switch missing := need &^ have; {
	case missing == 0:
		return nil
	case missing.Has(wire.RightAdmin):
		return api.Errorf(api.CodeForbidden, "the token lacks the admin right")
	case missing.Has(wire.RightExtend):
		return api.Errorf(api.CodeForbidden, "the token lacks the admin right, and the extend right")
	case missing.Has(wire.RightWrite):
		return api.Errorf(api.CodeForbidden, "the token lacks the write right")
	}
	return api.Errorf(api.CodeForbidden, "the token lacks the read right")
}

// BearerToken gives the token that a request carries, or nothing.
func BearerToken(r *http.Request) string {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}
