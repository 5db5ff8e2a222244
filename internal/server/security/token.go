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

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
)

// tokenPrefix lets secret scanners recognise a leaked token.
const tokenPrefix = "lately_"

// rightsByName includes everything in "admin", since an admin can make any token.
var rightsByName = map[string]wire.Rights{"read": wire.RightRead, "write": wire.RightWrite, "admin": wire.AllRights}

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
		return errors.New("rights: name at least one of read, write and admin")
	}
	for _, right := range t.Rights {
		if rightsByName[right] == 0 {
			return fmt.Errorf("rights: %.40q is none of read, write and admin", right)
		}
	}
	return shardmap.ValidateName("name", t.Name)
}

// Grants gives the rights of each valid token, by its hash.
type Grants map[string]wire.Rights

// NewGrants indexes the records of tokens.
func NewGrants(tokens []shardmap.Token) Grants {
	grants := make(Grants, len(tokens))
	for _, t := range tokens {
		for _, right := range t.Rights {
			grants[t.Hash] |= rightsByName[right]
		}
	}
	return grants
}
