package main

import (
	"context"
	"database/sql"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
)

// tuttiBinary is built once for all the tests.
var tuttiBinary string

// TestMain lets the test binary stand in for the box office's.
func TestMain(m *testing.M) {
	if os.Getenv("RUN_BOX_OFFICE") != "" {
		main()
		return
	}
	dir, err := os.MkdirTemp("", "tutti-bin-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	if tuttiBinary, err = buildTutti(context.Background(), dir); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

// process is a program that a test can signal, and start again.
type process struct {
	t       *testing.T
	prepare func() *exec.Cmd
	cmd     *exec.Cmd
}

func startProcess(t *testing.T, farewell syscall.Signal, prepare func() *exec.Cmd) *process {
	p := &process{t: t, prepare: prepare}
	p.start()
	t.Cleanup(func() {
		_ = p.cmd.Process.Signal(syscall.SIGCONT)
		_ = p.end(farewell)
	})
	return p
}

func (p *process) start() {
	p.cmd = p.prepare()
	must(p.t, p.cmd.Start())
}

func (p *process) signal(signal syscall.Signal) { must(p.t, p.cmd.Process.Signal(signal)) }

func (p *process) end(signal syscall.Signal) error {
	_ = p.cmd.Process.Signal(signal)
	return p.cmd.Wait()
}

func (p *process) kill() { _ = p.end(syscall.SIGKILL) }

func startBoxOffice(t *testing.T, args ...string) *process {
	return startProcess(t, syscall.SIGTERM, func() *exec.Cmd {
		cmd := exec.Command(os.Args[0], args...)
		cmd.Env = append(os.Environ(), "RUN_BOX_OFFICE=1")
		cmd.Stderr = t.Output()
		return cmd
	})
}

// freeAddress avoids the ports that the kernel gives to outgoing connections, one of which could
// otherwise take a server's port while it is down.
func freeAddress(t *testing.T) string {
	for port := 9100; port < 9900; port++ {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		if err == nil {
			listener.Close()
			return listener.Addr().String()
		}
	}
	t.Fatal("no port is free")
	return ""
}

func awaitListening(t *testing.T, address string) {
	eventually(t, func() error {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			conn.Close()
		}
		return err
	})
}

type postgresServer struct {
	*process
	url string
}

// startPostgres runs Debian's PostgreSQL in a temporary directory, on a Unix socket alone.
func startPostgres(t *testing.T) *postgresServer {
	versions, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if len(versions) == 0 {
		t.Fatal("PostgreSQL is missing: run .ci/install-clients")
	}
	dir, err := os.MkdirTemp("", "postgres-")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })

	var as syscall.SysProcAttr
	if os.Geteuid() == 0 { // PostgreSQL refuses to run as root
		account, err := user.Lookup("postgres")
		must(t, err)
		uid, _ := strconv.Atoi(account.Uid)
		gid, _ := strconv.Atoi(account.Gid)
		must(t, os.Chown(dir, uid, gid))
		as.Credential = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	}
	command := func(name string, args ...string) *exec.Cmd {
		cmd := exec.Command(filepath.Join(filepath.Dir(versions[0]), name), args...)
		cmd.Dir = dir
		cmd.SysProcAttr = &as
		return cmd
	}
	output, err := command("initdb", "-D", "data", "-U", "office", "-A", "trust", "--no-sync").CombinedOutput()
	if err != nil {
		t.Fatalf("initdb: %v\n%s", err, output)
	}
	server := &postgresServer{url: "postgres://office@/postgres?host=" + dir}
	server.process = startProcess(t, syscall.SIGQUIT, func() *exec.Cmd {
		return command("postgres", "-D", "data", "-k", dir, "-h", "")
	})
	db, err := sql.Open("pgx", server.url)
	must(t, err)
	defer db.Close()
	eventually(t, db.Ping)
	return server
}
