package main

import (
	"strings"
	"testing"
)

func TestFlagsComeFromTheEnvironmentUnlessGiven(t *testing.T) {
	t.Setenv("TUTTI_NAME", "ignored")
	t.Setenv("TUTTI_DATA", "/data")
	t.Setenv("TUTTI_MEMORY_LIMIT", "2GiB")
	t.Setenv("TUTTI_HTTP_PORT", "tcp://10.96.0.9:7381") // from a Service named tutti-http
	flags := serveCommand().Flags()
	if err := flags.Parse([]string{"--name", "n1"}); err != nil {
		t.Fatal(err)
	}
	if err := flagsFromEnvironment(flags); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{"name": "n1", "data": "/data", "memory-limit": "2.0 GiB", "http-port": "0"} {
		if got := flags.Lookup(name).Value.String(); got != want {
			t.Errorf("--%s is %q, want %q", name, got, want)
		}
	}
	t.Setenv("TUTTI_PEER_PORT", "many")
	if err := flagsFromEnvironment(flags); err == nil || !strings.Contains(err.Error(), "TUTTI_PEER_PORT") {
		t.Errorf("a bad variable gave %v", err)
	}
}

func TestOKToStopDoesNotTakeTheNodesOwnZone(t *testing.T) {
	t.Setenv("TUTTI_ZONE", "a")
	flags := okToStopCommand().Flags()
	if err := flagsFromEnvironment(flags); err != nil || flags.Changed("zone") {
		t.Errorf("--zone is %v, %v", flags.Lookup("zone").Value, err)
	}
}

func TestSettingsAsPeopleTypeThem(t *testing.T) {
	t.Setenv("TUTTI_LOG_LEVEL", "WARNING\r")
	flags := serveCommand().Flags()
	if err := flagsFromEnvironment(flags); err != nil || flags.Lookup("log-level").Value.String() != "WARN" {
		t.Errorf("the level is %v, %v", flags.Lookup("log-level").Value, err)
	}
	f := serveFlags{listen: "127.0.0.1", advertise: "[::1]", memoryLimit: 1 << 60}
	if err := f.resolve(); err == nil || !strings.Contains(err.Error(), "has only") || f.Advertise.String() != "[::1]:7379" {
		t.Errorf("it advertises %v, and says %v", f.Advertise, err)
	}
	if at, err := f.ownAddress("7000"); err == nil {
		t.Errorf("a port was taken for a host: %v", at)
	}
	environment := strings.Fields(`HOME=/ TUTTI_ZOEN=a TUTTI_ZONE=a TUTTI_PREFIX=a TUTTI_ADMIN_PASSWORD=x
		TUTTI_SERVICE_HOST=x TUTTI_WEB_PORT=tcp://x TUTTI_PORT_7379_TCP_ADDR=x`)
	if names := unknownVariables(environment); strings.Join(names, " ") != "TUTTI_ZOEN" {
		t.Errorf("the unknown variables are %v", names)
	}
}
