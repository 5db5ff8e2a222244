package pagefile

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
)

// sample returns a file of a narrow range of hashes, in which every tenth key shares its hash with the one before.
func sample(t *testing.T, keys int) (file []byte, x *Index, hashes []uint64) {
	random, w := rand.New(rand.NewPCG(1, 2)), new(Writer)
	w.Reset(7)
	for range keys {
		hashes = append(hashes, random.Uint64()>>10<<6)
	}
	slices.Sort(hashes)
	for i := range hashes {
		if i%10 == 9 {
			hashes[i] = hashes[i-1]
		}
		file = w.Add(file, hashes[i], fmt.Append(nil, i), valueOf(i))
	}
	file, footerAt := w.Finish(file)
	x, err := ParseIndex(7, footerAt, file[footerAt:])
	if err != nil {
		t.Fatal(err)
	}
	return file, x, hashes
}

func valueOf(i int) []byte { return bytes.Repeat([]byte{byte(i)}, i*i%6000) }

func TestOnePageHasEachKey(t *testing.T) {
	for _, keys := range []int{0, 1, 3000} {
		file, x, hashes := sample(t, keys)
		if len(file)%blockBytes != 0 || crc32.Update(ChecksumResidue, castagnoli, file) != ChecksumResidue {
			t.Fatalf("a file of %d bytes has the wrong size or checksum", len(file))
		}
		for i, hash := range hashes {
			number := x.Seek(hash)
			page, err := x.Open(number, file[x.Offset(number):x.Offset(number+1)])
			if value, found := page.Find(fmt.Append(nil, i)); err != nil || !found || !bytes.Equal(value, valueOf(i)) || !x.MayHave(hash) {
				t.Fatalf("key %d: found %v, %v", i, found, err)
			}
		}
	}
}

func TestFewAbsentKeysTakeARead(t *testing.T) {
	_, x, _ := sample(t, 3000)
	random, reads := rand.New(rand.NewPCG(3, 4)), 0
	for range 100_000 {
		if x.MayHave(random.Uint64() >> 10 << 6) {
			reads++
		}
	}
	if reads > 1200 {
		t.Errorf("%d of 100,000 do", reads)
	}
}

func TestAPageThatIsDamagedOrMisplacedIsRefused(t *testing.T) {
	file, x, _ := sample(t, 100)
	first := file[:x.Offset(1)]
	flipped := bytes.Clone(first)
	flipped[20] ^= 4
	for name, data := range map[string][]byte{
		"flipped": flipped, "short": first[:100], "empty": nil, "zeroed": make([]byte, len(first)), "of another place": file[x.Offset(1):x.Offset(2)],
	} {
		if _, err := x.Open(0, data); err == nil {
			t.Errorf("a page that is %s opens", name)
		}
	}
	if _, err := ParseIndex(8, x.Offset(x.Pages()), file[x.Offset(x.Pages()):]); err == nil {
		t.Error("the footer of another file parses")
	}
}
