package auth

import (
	"crypto/tls"
	"errors"
	"fmt"
	"path/filepath"
)

// Client is what an application or an operator needs to reach a cluster. The zero Client
// reaches one that runs without security.
type Client struct {
	TLS *tls.Config
	// User is empty with a role's own password.
	User, Password string
}

// ErrPasswordInClear refuses to send a password without TLS. No node would take it: one that has
// passwords has a certificate too.
var ErrPasswordInClear = errors.New("refusing to send a password without TLS: give --ca or, for a cluster without credentials, leave out --password-file and unset TUTTI_PASSWORD")

// LoadClient reads a client's credentials. Without passwordFile the password comes from
// TUTTI_PASSWORD. If there is a password, there must be a caFile.
func LoadClient(caFile, passwordFile string) (Client, error) {
	password, err := loadPassword(passwordFile, "TUTTI_PASSWORD")
	switch {
	case err != nil:
		return Client{}, err
	case caFile == "" && password != "":
		return Client{}, ErrPasswordInClear
	case caFile == "":
		return Client{}, nil
	}
	config, err := ClientTLS(caFile)
	if err != nil {
		return Client{}, err
	}
	return Client{TLS: config, Password: password}, nil
}

// ClientTLS is for connections to a cluster whose certificate authority is in caFile.
func ClientTLS(caFile string) (*tls.Config, error) {
	authority, err := readFiles(caFile).authority(caFile)
	if err != nil {
		return nil, err
	}
	return &tls.Config{RootCAs: authority, MinVersion: tls.VersionTLS13}, nil
}

// ClientFiles returns LoadClient's arguments for a role, in a directory that Generate filled.
func ClientFiles(dir string, role Role) (caFile, passwordFile string) {
	return filepath.Join(dir, authorityFile), role.passwordFile(dir)
}

func loadPassword(file, variable string) (string, error) {
	if file == "" {
		return readVariable(variable)
	}
	return ReadPassword(file)
}

// ReadPassword returns what a file holds, without the space around it.
func ReadPassword(file string) (string, error) {
	text, err := readFiles(file).read(file)
	if err != nil {
		return "", fmt.Errorf("reading a password: %w", err)
	}
	return text, nil
}
