package formats

import (
	"bytes"
	"encoding/json"
	"flag"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/compat"
)

var release = flag.String("record", "", "the release under whose name to save examples of today's formats")

func TestMain(m *testing.M) {
	if flag.Parse(); *release != "" {
		if err := record(filepath.Join("testdata", *release+".jsonl")); err != nil {
			log.Fatal(err)
		}
		if err := os.WriteFile(marksPath(compat.Release.Oldest), storedMarks(), 0o644); err != nil {
			log.Fatal(err)
		}
	}
	m.Run()
}

// record saves a full example of each kind of each type, and a few sparse ones. It leaves out those that the encoder refuses.
func record(path string) error {
	const sparse = 4
	var out bytes.Buffer
	random := rand.New(rand.NewPCG(1, 2))
	for _, zero := range types {
		of, kinds := reflect.TypeOf(zero), 1
		if _, ok := of.FieldByName("Kind"); ok {
			kinds = 32
		}
		for i := range kinds + sparse {
			v := reflect.New(of)
			if fill(v.Elem(), random, i >= kinds); kinds > 1 {
				v.Elem().FieldByName("Kind").SetUint(uint64(i % kinds))
			}
			value, err := json.Marshal(v.Interface())
			if err != nil {
				return err
			}
			e := example{Type: of.String(), Value: value}
			if e.Bytes, err = e.encode(); err != nil {
				log.Printf("leaving out example %d of %s: %v", i, e.Type, err)
			} else if err := json.NewEncoder(&out).Encode(e); err != nil {
				return err
			}
		}
	}
	return os.WriteFile(path, out.Bytes(), 0o644)
}

// fill sets the exported fields, or half of them if it is sparse.
func fill(v reflect.Value, random *rand.Rand, sparse bool) {
	number := 1 + random.IntN(300)
	if v.Type().Size() == 1 {
		number = 1 + number%2 // Most of these are enumerations.
	}
	switch kind := v.Kind(); {
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if v.Field(i).CanSet() && (!sparse || random.IntN(2) == 0) {
				fill(v.Field(i), random, sparse)
			}
		}
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), random, sparse)
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fallthrough
	case kind == reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), random, sparse)
		}
	case kind == reflect.Bool:
		v.SetBool(true)
	case kind == reflect.String:
		v.SetString(string(rune('a' + number%26)))
	case v.CanInt():
		v.SetInt(int64(number))
	case v.CanUint():
		v.SetUint(uint64(number))
	}
}
