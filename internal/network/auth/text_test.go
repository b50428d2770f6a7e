package auth

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

func inUTF16(order unicode.Endianness, mark unicode.BOMPolicy) func(string) string {
	return func(text string) string {
		saved, _ := unicode.UTF16(order, mark).NewEncoder().String(text)
		return saved
	}
}

var waysToSave = map[string]func(string) string{
	"with a mark":       func(text string) string { return "\ufeff" + text },
	"with CRLF":         func(text string) string { return strings.ReplaceAll(text+"\n", "\n", "\r\n") },
	"with blank lines":  func(text string) string { return "\n " + text + " \n\n" },
	"by PowerShell":     inUTF16(unicode.LittleEndian, unicode.UseBOM),
	"big-endian UTF-16": inUTF16(unicode.BigEndian, unicode.UseBOM),
}

func contents(t *testing.T, dir, name string) string {
	saved, err := os.ReadFile(filepath.Join(dir, name))
	if err != nil {
		t.Fatal(err)
	}
	return string(saved)
}

func TestCredentialsReadAlikeHoweverTheyWereSaved(t *testing.T) {
	for way, save := range waysToSave {
		t.Run(way, func(t *testing.T) {
			dir := t.TempDir()
			original := generate(t, dir)
			// An application may be given the bytes of this file as its password.
			password := contents(t, dir, "write.password")
			for _, name := range []string{authorityFile, authorityKeyFile, nodeFile, nodeKeyFile, "write.password"} {
				put(t, filepath.Join(dir, name), save(contents(t, dir, name)), 0)
			}
			put(t, Admin.nextPasswordFile(dir), save(""), 0)
			n, err := LoadNode(dir)
			if err != nil {
				t.Fatal(err)
			}
			if n.roleOf("", password) != Write || n.roleOf("", strings.TrimSpace(save(""))) != None || n.accepts(original) != nil {
				t.Error("the node lets in others than it did")
			}
			if c, err := LoadClient(ClientFiles(dir, Write)); err != nil || c.Password != password {
				t.Errorf("a client has the password %q: %v", c.Password, err)
			}
			if err := Generate(dir, nil, time.Hour); err != nil {
				t.Errorf("the certificate cannot be renewed: %v", err)
			}
		})
	}
}

func TestAPasswordInAVariableReadsAsInAFile(t *testing.T) {
	dir := t.TempDir()
	generate(t, dir)
	os.Remove(Write.passwordFile(dir))
	t.Setenv("TUTTI_WRITE_PASSWORD", "\r")
	if _, err := LoadNode(""); err != nil {
		t.Errorf("a line end is taken for a password: %v", err)
	}
	t.Setenv("TUTTI_WRITE_PASSWORD", "\ufeffsecret\r\n")
	t.Setenv("TUTTI_PASSWORD", "secret\r")
	if n, err := LoadNode(dir); err != nil || n.roleOf("", "secret") != Write {
		t.Errorf("the node does not take the password: %v", err)
	}
	if c, err := LoadClient(filepath.Join(dir, authorityFile), ""); c.Password != "secret" {
		t.Errorf("a client has the password %q: %v", c.Password, err)
	}
}

func TestAuthoritiesAreReadWholeOrNotAtAll(t *testing.T) {
	var each [2]string
	for i := range each {
		dir := t.TempDir()
		generate(t, dir)
		each[i] = contents(t, dir, authorityFile)
	}
	old, next, path := each[0], each[1], filepath.Join(t.TempDir(), authorityFile)
	for text, cause := range map[string]string{
		"\ufeff" + old + "\ufeff" + next:                       "",
		"# the old one\n" + old + "# the next\n" + next:        "",
		old + next[:len(next)/2]:                               "only 1 of the 2",
		old + " " + next:                                       "only 1 of the 2",
		strings.TrimSpace(old) + next:                          "of the 2",
		old + strings.Replace(next, "\nMI", "\nAA", 1):         "certificate 2 of",
		inUTF16(unicode.LittleEndian, unicode.IgnoreBOM)(next): "not plain text",
	} {
		put(t, path, text, 0)
		found, err := readFiles(path).certificates(path)
		if cause == "" && len(found) != 2 || cause != "" && (err == nil || !strings.Contains(err.Error(), cause)) {
			t.Errorf("%d certificates and %v, from:\n%s", len(found), err, text)
		}
		if _, err := WatchAuthority(path); (err == nil) != (cause == "") {
			t.Errorf("a gateway says %v of:\n%s", err, text)
		}
	}
}

func TestAPasswordFileThatIsBeingWrittenRevokesNothing(t *testing.T) {
	following(t, func(t *testing.T, dir string, n Node) {
		password := strings.TrimSpace(contents(t, dir, "write.password"))
		if put(t, Write.passwordFile(dir), "", 6); n.roleOf("", password) != Write {
			t.Error("an empty file has turned the role off")
		}
		os.Remove(Write.passwordFile(dir))
		if time.Sleep(3 * lookEvery); n.roleOf("", password) != None {
			t.Error("the role outlasts its file")
		}
	})
}

// A Secret keeps the line end of the file from which it was made, and an application sends what it is given.
func TestAPasswordMayBePresentedWithItsLineEnd(t *testing.T) {
	dir := t.TempDir()
	n := generate(t, dir)
	for end, want := range map[string]Role{"\n": Write, "\r\n": Write, "\r": Write, "\n\n": None, "x\n": None} {
		if got := n.roleOf("", contents(t, dir, "write.password")+end); got != want {
			t.Errorf("followed by %q, it gives the role %v", end, got)
		}
	}
}
