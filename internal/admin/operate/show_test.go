package operate_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin/backup"
	"github.com/brightgate/tutti/internal/admin/operate"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestAnExportHasOneShowWithItsWholePools(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1})
	for _, command := range []string{
		"SET e1:note <b>\"", "SET e1:\xff \xfe", "SET e1:dated x EXAT 4102444800000", "SET e2:note other",
		"POOL.SET e1:{a} 10", "POOL.TAKE e1:{a} ann:{a} 2", "POOL.SET limit:{b} 0", "POOL.SET pool:{b} 7", "POOL.TAKE pool:{b} bob:{b} 1",
		"CAS.DO other:request TAKE e1:limit:{c} cy:{c} 1 OF 6",
		"CAS.DO e1:request SET e1:seat ann PX 3600000 RESERVE 100 TAKE pool:{b} e1:{b} 3 PX 3600000",
	} {
		_, err := c.dial().Do(devtest.Context(t), strings.Fields(command)...)
		must(t, err)
	}
	var file bytes.Buffer
	must(t, operate.Operator{Out: io.Discard}.Export(t.Context(), &file, c.backup(), "e1:", time.Time{}))

	var got []string
	for text := range bytes.Lines(file.Bytes()) {
		var l backup.Line
		must(t, json.Unmarshal(text, &l))
		if left := time.Duration(*cmp.Or(l.Left, new(int64))) * time.Microsecond; left > 50*time.Minute && left < 61*time.Minute {
			*l.Left = 1
		}
		l.Cluster, l.At = "", time.Time{}
		again, err := json.Marshal(l)
		must(t, err)
		got = append(got, string(again))
	}
	slices.Sort(got[1 : len(got)-1])
	want := []string{
		`{"type":"export","format":1,"prefix":"e1:"}`,
		`{"type":"claim","key":"ann:{a}","pool":"e1:{a}","amount":2,"capacity":10}`,
		`{"type":"claim","key":"bob:{b}","pool":"pool:{b}","amount":1,"capacity":7}`,
		`{"type":"claim","key":"cy:{c}","pool":"e1:limit:{c}","amount":1,"capacity":6,"makes_pool":true}`,
		`{"type":"claim","key":"e1:{b}","pool":"pool:{b}","amount":3,"capacity":7,"left_us":1}`,
		`{"type":"pool","key":"e1:{a}","capacity":10}`,
		`{"type":"pool","key":"pool:{b}","capacity":7}`,
		`{"type":"string","key":"e1:dated","value":"x","expires_us":4102444800000000000}`,
		`{"type":"string","key":"e1:note","value":"\u003cb\u003e\""}`,
		`{"type":"string","key":"e1:seat","value":"ann","guarded":true,"reserve":100,"left_us":1}`,
		`{"type":"string","key_base64":"ZTE6/w==","value_base64":"/g=="}`,
		`{"type":"end","keys":10}`,
	}
	if !slices.Equal(got, want) {
		t.Errorf("the export is:\n%s", strings.Join(got, "\n"))
	}
}
