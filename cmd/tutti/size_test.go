package main

import (
	"strings"
	"testing"
)

func TestASizeIsReadRightly(t *testing.T) {
	for text, want := range map[string]byteSize{
		"0": 0, "0GiB": 0, "4GiB": 4 << 30, "4 gib": 4 << 30, "4Gi": 4 << 30, "4GB": 4e9, "4G": 4e9, "512M": 512e6, "512MiB\r": 512 << 20,
		"1.5GiB": 3 << 29, "0.125GiB": 1 << 27, "1.5000GiB": 3 << 29, "2147483648": 2 << 30, "1EiB": 1 << 60,
	} {
		var got byteSize
		if err := got.Set(text); err != nil || got != want {
			t.Errorf("%q is %d (%v), want %d", text, got, err, want)
		}
	}
}

func TestASizeThatCouldBeMisreadIsRefused(t *testing.T) {
	for text, cause := range map[string]string{
		"1,5GiB": "comma", "1,500MiB": "comma", "1 500 MiB": "separator", "1'500MiB": "separator", "1.500.000KB": "separator",
		"1.500MiB": "1500MiB", "1288490188800m": "Kubernetes", "512m": "Docker", "4096": "4096 bytes", "0.5": "0 bytes",
		"": "unit", "-1GiB": "unit", "4 gigs": "unit", "1e9": "unit", "50%": "unit", "9999999999TiB": "too large",
	} {
		var got byteSize
		if err := got.Set(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q is %d (%v), and should be refused with %q", text, got, err, cause)
		}
	}
}
