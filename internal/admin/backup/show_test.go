package backup

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/bulk"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// described returns a file's prefix and then its keys and values in order, or else its error.
func described(t *testing.T, file string, prefix *string) string {
	const ensembles = 3
	s, err := ReadShow(t.Context(), strings.NewReader(file), prefix, ensembles, func(int64) {})
	if err != nil {
		return err.Error()
	}
	defer s.Close()
	var all []string
	for i := range ensembles {
		for batch, err := range s.Batches(i) {
			for r := codec.NewReader(batch.Items); err == nil && r.More(); {
				item := bulk.ReadItem(&r)
				all = append(all, fmt.Sprintf("%s=%s", item.Key, item.Value))
			}
		}
	}
	slices.Sort(all)
	return fmt.Sprintf("%s* %s", s.Prefix, strings.Join(all, " "))
}

func TestACSVFileIsReadAsSpreadsheetsSaveIt(t *testing.T) {
	const usual = "e1:* e1:a=x e1:b=007"
	for file, want := range map[string]string{
		"key,value\ne1:a,x\ne1:b,007\n":                                      usual,
		"key, value\ne1:a, x\ne1:b, \"007\"\n":                               usual,
		"sep=;\ne1:a;x\ne1:b;007\n":                                          usual,
		"e1:a,x\ne1:b,007":                                                   usual,
		"\ufeffKey;Value\r\ne1:a;x\r\n;\r\n\r\ne1:b;007\r\n":                 usual,
		"key,value\re1:a,x\re1:b,007\r":                                      usual,
		"sep=;\nkey;value\ne1:a;x\ne1:b;007\n":                               usual,
		"Seats of Friday,,\n\nnote, VALUE ,\"key\"\n,x,e1:a\nhm,007,e1:b,\n": usual,
		"\xff\xfee\x001\x00\t\x00\xe9\x00\n\x00":                             "e1* e1=é",
		"{r}:a;1,5\n{r}:b;\n":                                                "{r}:* {r}:a=1,5 {r}:b=",
		"key,value\n\"e1:é\",\"a,\"\"b\"\"\nc\"\ne1:è, y \n":                 "e1:* e1:è= y  e1:é=a,\"b\"\nc",

		"\ufeffe1:a,x\n\ufeffe1:b,007\n":                 usual,
		"Seats of Friday\nkey,value\ne1:a,x\ne1:b,007\n": usual,
		"sep=1,x\nsep=2,y\n":                             "sep=* sep=1=x sep=2=y",
		"e:1a,x\ne:1b,x\ne:2a,x\ne:2b,x\n":               "e:* e:1a",
		"e:é,x\ne:è,x\ne:ê,x\n":                          "e:* e:è",

		"key,value\r\r\ne1:a,x\r\r\ne1:b,\"007\"\r\r\n":                      usual,
		"row,\"fan\nname\",key,value,note\n1,Ann,e1:a,x,\n2,Bob,e1:b,007,\n": usual,
		"key,value,\"fan\r\nname\"\r\ne1:a,x,\r\ne1:b\r\n":                   "line 4: it lacks a column",
		"key,value\re1:a,\"x\r\ny\rz\"\re1:b,\"\r\"":                         "e1:* e1:a=x\r\ny\rz e1:b=\r",
		"key,value,\"note, if any\"\ne1:a,  x,\ne1:b,y,\n":                   "e1:* e1:a=  x e1:b=y",
		"A 5\" stage\r\nkey,value\r\ne1:a,x\r\n":                             "line 2: a quote in the header, or above it",
		"key,value\ne1:a,x\x1a":                                              "line 2: its value ends with Ctrl-Z",
		"\x1f\x8b\x08\x00":                                                   "the file is compressed",
		"PK\x03\x04":                                                         "the file is a workbook",
		"[\n  {\"type\": \"export\"}]":                                       "the file is a JSON array",

		"key,value,width (\")\ne1:a,x,22\"\ne1:b,y,\n": "line 1: a quote in the header",
		"\xff\xfee\x001\x00,\x00\x3d\xd8\n\x00":        "line 1: it has half a UTF-16 character",
		"\xff\xfee\x001\x00,\x00x":                     "line 1: it has half a UTF-16 character",
		"key,value\ne1:a\ufe0f,x\n":                    "line 2: the key \"e1:a\ufe0f\" has a control character, or",

		"e1:a,x\nkey,value\ne1:b,y\n":          "line 1: it may be a row",
		"Seats\ne1:a,\nkey,value\ne1:b,y\n":    "line 2: it may be a row",
		"e1:a;x\nnote,value,key\n,y,e1:b\n":    "line 1: it may be a row",
		"key,value\ne1:a,x\n\ufeffkey,value\n": "line 3: it is a header",
		"key,value\ne1:\u200ba,x\n":            "line 2: the key \"e1:\\u200ba\" has a control character, or",
		"key,value\ne1:a,x\ne1:b,x\nTotal,2\n": `line 4: the key "Total" widens the prefix to ""`,
		"0,1\ne1:a,x\ne1:b,x\nTotal,2\n":       `line 4: the key "Total" widens`,
		"Column1,Column2\ne1:a,x\ne1:b,x\n":    `line 1: the key "Column1" widens`,
		"e1:a,x\ne1:b,x\ne2:c,x\ne1:d,x\n":     `line 3: the key "e2:c" widens the prefix to "e"`,

		"":                                    "the file has no keys",
		"key,value\n":                         "the file has no keys",
		"e1:a, x\n":                           "line 1: a space follows",
		"e1:a\n":                              "line 1: it has one column",
		"Seat,Status\ne1:a,x\n":               `line 1: "Seat" may be a heading`,
		"key,value,value\n":                   "line 1: two columns",
		"key,value\ne1:a,x\ne1:b\n":           "line 3: it lacks a column",
		"key,value\ne1:a,1,5\n":               "line 2: it has more than 2 columns",
		"key,value\ne1:a,\"x\ny\"\n,x\n":      "line 4: its key is empty",
		"key,value\ne1:a ,x\n":                "line 2: the key \"e1:a \" begins or ends",
		"key,value\ne1:a,\xe9\n":              "line 2: it is not UTF-8",
		"key,value\ne1:a,\"x\ne1:b,y\n":       "line 2: extraneous or missing \"",
		"key,value\ne1:a,x\ne1:b,y\ne1:a,x\n": `line 4: the key "e1:a" is on line 2 too`,
		"key,value\ne1:a,x\nkey,value\n":      "line 3: it is a header",

		"key,value\n\x00tutti\x00horizon,x\n":                `line 2: the key "\x00tutti\x00horizon" has a control`,
		"key,value\n" + strings.Repeat("k", 1025) + ",x\n":   "line 2: a key may have at most",
		"key,value\na," + strings.Repeat("v", 1<<20+1):       "line 2: a value may have at most",
		"key,value\na,\"" + strings.Repeat("v,v\n", 2<<20+1): "line 2: it is too long",
	} {
		if got := described(t, file, nil); !strings.HasPrefix(got, want) {
			t.Errorf("%.80q gives %q, not %q", file, got, want)
		}
	}
	for prefix, want := range map[string]string{"e": "e* e1:a=x e1:b=y", "e1:a": "line 2: the key \"e1:b\" does not start"} {
		if got := described(t, "e1:a,x\ne1:b,y\n", &prefix); !strings.HasPrefix(got, want) {
			t.Errorf("the prefix %q gives %q, not %q", prefix, got, want)
		}
	}
}

// The digest is the one that release 0.5.0 gives this file, so a job that it has left can be finished.
func TestACSVFilesKeysAreGuarded(t *testing.T) {
	s, err := ReadShow(t.Context(), strings.NewReader("key,value\ne1:a,x\n"), nil, 1, func(int64) {})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	var item bulk.Item
	for batch := range s.Batches(0) {
		r := codec.NewReader(batch.Items)
		item = bulk.ReadItem(&r)
	}
	if !item.Guarded || s.File != 3759654988380392200 {
		t.Errorf("the item is %+v, and the digest %d", item, s.File)
	}
}

func TestAFileNeedsWhatANodeWillCountForItsKeys(t *testing.T) {
	var file strings.Builder
	var keys table.Table
	for i := range 1000 {
		e := table.Entry{Key: fmt.Appendf(nil, "gig:{row%d}:%d", i/20, i), Value: []byte("sold"), Version: 1, Guarded: true}
		keys.Apply(e)
		fmt.Fprintf(&file, "%s,%s\n", e.Key, e.Value)
	}
	s, err := ReadShow(t.Context(), strings.NewReader(file.String()), nil, 1, func(int64) {})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if counted := int64(keys.Needs() + keys.Reserved()*3/2); s.Needs < counted*99/100 || s.Needs > counted {
		t.Errorf("the file needs %d bytes, and a node counts %d", s.Needs, counted)
	}
}

func TestABadLineOfAnExportGetsItsNumberAndCause(t *testing.T) {
	const first = `{"type":"export","format":1,"prefix":"e1:"}` + "\n"
	const seat = `{"type":"string","key":"e1:{p}","value":"x"}` + "\r\n\n"
	for line, want := range map[string]string{
		`{"type":"string","key":"e1:b","value_base64":"eQ==","left_us":5}`: "e1:* e1:b=y e1:{p}=x",

		`{"type":"string","key":"e1:b"`:                                               "line 4: its JSON object is cut short",
		`{"type":"string","key":"e1:b","value":"y"} {}`:                               "line 4: it goes on after",
		`{"type":"string","key":"e1:b","value":7}`:                                    `line 4: "value" cannot be a JSON number`,
		`{"type":"string","key":"e1:b"}`:                                              `line 4: it must have either "value"`,
		`{"type":"string","key":"e1:b","value":"y","gaurded":true}`:                   `line 4: it is not a JSON object as`,
		`{"type":"string","key":"e1:b","value":"` + "\xff" + `"}`:                     "line 4: it is not UTF-8",
		`{"type":"string","key":"e2:b","value":"y"}`:                                  `line 4: the key "e2:b" does not start`,
		`{"type":"string","key":"e1:b","value":"y","left_us":-1}`:                     `line 4: it may have one of "left_us"`,
		`{"type":"string","key":"e1:b","value":"y","reserve":9}`:                      "line 4: only a guarded string with a timer",
		`{"type":"string","key":"e1:{p}","value":"y"}`:                                `line 4: the key "e1:{p}" is on line 2 too`,
		`{"type":"pool","key":"\u0000tutti\u0000horizon","capacity":1}`:               "line 4: the key is one that Tutti reserves",
		`{"type":"string","key":"e1:b","value":"y","left_us":0}`:                      `line 4: it may have one of "left_us"`,
		`{"type":"string","key":"e1:b","value":"y","expires_us":0}`:                   `line 4: it may have one of "left_us"`,
		`{"type":"string","key":"e1:b","value":"y","Value":"z"}`:                      `line 4: the field "Value" is`,
		`{"type":"string","key":"e1:b","value":"y", "value" :"z"}`:                    `line 4: the field "value" is`,
		`{"type":"string","key":"e1:b","value":"\udce9"}`:                             "line 4: it has half of",
		`{"type":"string","key":"e1:b","value":"\"key\":\\udce9\ud83d\ude00\ufffd"}`:  `e1:* e1:b="key":\udce9😀`,
		`{"type":"list","key":"e1:b"}`:                                                `line 4: its type is "list"`,
		`{"type":"pool","key":"e1:b"}`:                                                `line 4: it has no "capacity"`,
		`{"type":"pool","key":"e1:b","capacity":1,"value":"y"}`:                       "line 4: it has a field that no pool has",
		`{"type":"claim","key":"e1:c","pool":"e1:{q}","amount":1,"capacity":1}`:       "line 4: a claim and its pool are two keys of one slot",
		`{"type":"claim","key":"e1:{q}c","pool":"e1:{q}","capacity":1}`:               "line 4: a claim's amount",
		`{"type":"claim","key":"e1:{p}c","pool":"e1:{p}","amount":1,"capacity":1}`:    `line 4: this and line 2 disagree on whether "e1:{p}" is a pool`,
		`{"type":"claim","key":"e1:{q}c","pool":"e1:{q}","amount":2,"capacity":1}`:    `line 4: the claims of the pool "e1:{q}" come to 2`,
		`{"type":"end","keys":1}`:                                                     `line 5: it follows the line of type "end"`,
		`{"type":"end","keys":2}`:                                                     `line 4: "keys" is not 1`,
		`{"type":"string","key":"e1:b","value":"` + strings.Repeat("v", 8<<20) + `"}`: "line 4: it is too long",
	} {
		if got := described(t, first+seat+line+"\n"+`{"type":"end","keys":2}`, nil); !strings.HasPrefix(got, want) {
			t.Errorf("%.80s gives %q, not %q", line, got, want)
		}
	}
	for file, want := range map[string]string{first + seat: "line 3: the file stops here", seat: "line 1: the first line must", strings.Replace(first, "1", "3", 1): "line 1: the file has format 3"} {
		if got := described(t, file, nil); !strings.HasPrefix(got, want) {
			t.Errorf("%q gives %q, not %q", file, got, want)
		}
	}
}
