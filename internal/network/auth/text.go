package auth

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Every password, key and certificate is read here, so that it does not matter how an editor or a Secret has saved it.

// files is what some paths held at about one moment.
type files map[string]file

type file struct {
	saved   string
	absent  bool
	failure string // why it could not be read, if it could not
}

func readFiles(paths ...string) files {
	all := files{}
	for _, path := range paths {
		saved, err := os.ReadFile(path)
		all[path] = file{saved: string(saved)}
		if err != nil {
			all[path] = file{absent: errors.Is(err, os.ErrNotExist), failure: err.Error()}
		}
	}
	return all
}

func (all files) read(path string) (string, error) {
	if failure := all[path].failure; failure != "" {
		return "", errors.New(failure)
	}
	return textOf(path, all[path].saved)
}

func readVariable(name string) (string, error) { return textOf(name, os.Getenv(name)) }

// textOf returns what has been saved, without byte order marks or the space around it. Files that were joined have a mark each.
func textOf(source, saved string) (string, error) {
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), saved)
	if err != nil || strings.Contains(text, "\x00") {
		return "", fmt.Errorf("%s is not plain text: save it as UTF-8, and a key or certificate as PEM", source)
	}
	return strings.TrimSpace(strings.ReplaceAll(text, "\ufeff", "")), nil
}
