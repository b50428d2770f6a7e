package table

import (
	"bytes"
	"fmt"
	"testing"
)

var testHasher = NewHasher([32]byte([]byte("thirty-two bytes, for tests only")))

func TestEveryFieldCountsInADigest(t *testing.T) {
	long := bytes.Repeat([]byte("a"), shortValueBytes+2)
	words := [][]byte{nil, []byte("a"), []byte("b"), []byte("ab"), long[2:], long[1:], long, append([]byte("b"), long[1:]...)}
	seen := map[Digest]Entry{}
	for n := range 8 * 8 * 16 * 16 {
		e := Entry{Key: words[n%8], Value: words[n/8%8], Version: Seq(n / 64 % 16), Expiry: Timer(n / 1024)}
		digest := testHasher.Digest(e)
		if other, ok := seen[digest]; ok {
			t.Fatalf("%+v and %+v have one digest", e, other)
		}
		seen[digest] = e
	}
}

// Somebody who knows the algorithm, or another cluster's secret, can find names that share a bucket there.
func TestNamesChosenForAnotherSecretSpreadOut(t *testing.T) {
	const depth, names = 8, 1024
	var counts [1 << depth]int
	for n, found := 0, 0; found < names; n++ {
		name := fmt.Append(nil, "{row}", n)
		if (Hasher{}).Bucket(depth, name) == 0 {
			found++
			counts[testHasher.Bucket(depth, name)]++
		}
	}
	for bucket, count := range counts {
		if count > 20 {
			t.Errorf("bucket %d has %d of %d names", bucket, count, names)
		}
	}
}

// These eight bytes zero a multiplication in xxh3, which then ignores the next eight. The table once used xxh3.
func TestInputsThatBlindAFastHashStayApart(t *testing.T) {
	hashes, digests := map[uint64]bool{}, map[Digest]bool{}
	const inputs = 1000
	for n := range inputs {
		input := fmt.Appendf(nil, "{collide}:::::::\xde\xd4\x6d\xe9\x83\x90\x97\xdb%08d", n)
		hashes[testHasher.Hash(input)] = true
		digests[testHasher.Digest(Entry{Value: input, Version: 1})] = true
	}
	if len(hashes) != inputs || len(digests) != inputs {
		t.Errorf("%d inputs have %d hashes and %d digests", inputs, len(hashes), len(digests))
	}
}

func TestEveryPartOfTheSecretCountsInADigest(t *testing.T) {
	for _, size := range []int{1, 2 * shortValueBytes} {
		e := Entry{Key: []byte("seat"), Value: make([]byte, size), Version: 1}
		for i := range 32 {
			var secret [32]byte
			secret[i] = 1
			if NewHasher(secret).Digest(e) == (Hasher{}).Digest(e) {
				t.Errorf("byte %d of the secret does not affect the digest of a value of %d bytes", i, size)
			}
		}
	}
}

func BenchmarkDigest(b *testing.B) {
	for _, size := range []int{16, 64, shortValueBytes, shortValueBytes + 1, 1 << 10, 16 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			e := Entry{Key: []byte("{event1:row1234}:17"), Value: make([]byte, size), Version: 1}
			b.ReportAllocs()
			for b.Loop() {
				testHasher.Digest(e)
			}
		})
	}
}
