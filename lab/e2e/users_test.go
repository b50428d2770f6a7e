package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/lab/devtest"
)

// secured is a cluster with credentials.
type secured struct {
	*devcluster.Cluster
	t           *testing.T
	ctx         context.Context
	credentials string
}

func newCredentials(t testing.TB) string {
	dir := t.TempDir()
	devtest.Must(t, errors.Join(auth.Generate(dir, nil, time.Hour), auth.GenerateGateway(dir, nil, time.Hour)))
	return dir
}

func startSecured(t *testing.T, cfg devcluster.Config) secured {
	return secured{devtest.Start(t, cfg), t, devtest.Context(t), cfg.Credentials}
}

// run gives an operator's command, and returns its standard output.
func (s secured) run(line string) string {
	s.t.Helper()
	out, err := s.Admin(s.ctx, strings.Fields(line)...)
	devtest.Must(s.t, err)
	return strings.TrimSpace(out)
}

func (s secured) dial(user, password string) (*client.Client, error) {
	trust, err := auth.ClientTLS(filepath.Join(s.credentials, "ca.crt"))
	devtest.Must(s.t, err)
	cl, err := client.Dial(s.ctx, client.Options{Addrs: s.Address(), TLS: trust, User: user, Password: password})
	if err == nil {
		s.t.Cleanup(func() { cl.Close() })
	}
	return cl, err
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, and not an error with %q", err, text)
	}
}

func TestAUsersLifeFromAddToRestore(t *testing.T) {
	t.Parallel()
	s := startSecured(t, devcluster.Config{Nodes: 3, Ensembles: 4, Credentials: newCredentials(t)})
	ctx, file, saved := s.ctx, filepath.Join(t.TempDir(), "password"), filepath.Join(t.TempDir(), "backup")
	password := s.run("user add shop --role write --prefix cart:*")
	devtest.Must(t, os.WriteFile(file, []byte(password), 0o600))
	var adding errgroup.Group
	for _, name := range []string{"olga", "otto", "otto"} {
		adding.Go(func() error {
			_, err := s.Admin(ctx, "user", "add", name, "--role", "admin", "--new-password-file", file)
			return err
		})
	}
	devtest.Must(t, adding.Wait())
	as := func(user string) string { return " --user " + user + " --password-file " + file }
	for line, cause := range map[string]string{
		"user add shop --role write":                         "other rights",
		"user add olga --role admin":                         "tutti user rotate olga",
		"user add admin --role admin":                        "--credentials",
		"user add a:b --role read":                           "a user's name",
		"user add x --role root":                             "read, write or admin",
		"user add x --role admin --prefix x":                 "cannot have prefixes",
		"user add x --role read --prefix=":                   "a prefix is from 1",
		"user rotate shpo":                                   "there is no user",
		"user revoke shpo":                                   "there is no user",
		"user revoke shop --number 0":                        "nothing was revoked",
		"user add x --role admin" + as("shop"):               "takes the admin",
		"backup " + saved + as("shop"):                       "confined to prefixes",
		"user rotate shop --new-password-file " + os.DevNull: "from 16",
	} {
		_, err := s.Admin(ctx, strings.Fields(line)...)
		wantError(t, err, cause)
	}

	admin, err := s.dial("olga", password)
	devtest.Must(t, err)
	_, err = admin.Do(ctx, "SET", "seat", "sold")
	devtest.Must(t, err)
	admin.Close()
	direct, err := s.dial("shop", password)
	devtest.Must(t, err)
	for event, err := range direct.Watch(ctx, "") {
		if err != nil || event.Kind != client.Progress { // That comes by a timer, and so may be first.
			wantError(t, err, "NOPERM")
			break
		}
	}
	g, err := s.AddGateway(ctx)
	devtest.Must(t, err)
	shop := redis.NewClient(&redis.Options{Addr: g.Addr, Username: "shop", Password: password})
	defer shop.Close()
	devtest.Must(t, shop.Set(ctx, "cart:1", "full", 0).Err())
	wantError(t, shop.Del(ctx, "seat").Err(), "NOPERM")
	wantError(t, shop.Do(ctx, "CAS.WAIT", 50, "cart:2", 0).Err(), redis.Nil.Error())
	found := slices.Collect(shop.Scan(ctx, 0, "*", 100).Iterator().Vals(ctx))
	if fmt.Sprint(found) != "[cart:1]" {
		t.Errorf("a scan through the gateway finds %v", found)
	}
	carts := shop.Subscribe(ctx, "watch:cart:")
	defer carts.Close()
	_, err = carts.ReceiveMessage(ctx)
	devtest.Must(t, err)

	s.run("backup " + saved + as("olga"))
	s.run("user revoke shop" + as("olga"))
	s.run("user revoke olga" + as("olga"))
	_, err = direct.Get(ctx, "cart:1")
	wantError(t, err, "WRONGPASS")
	direct.Close()
	for err = nil; err == nil; {
		_, err = carts.ReceiveMessage(ctx)
	}
	devtest.Must(t, devcluster.Until(ctx, 50*time.Millisecond, func() error {
		if err := shop.Ping(ctx).Err(); !redis.HasErrorPrefix(err, "WRONGPASS") {
			return fmt.Errorf("the gateway answers a revoked user with %v", err)
		}
		return nil
	}))
	var logs string
	for _, n := range s.Nodes() {
		logs += n.LogTail(1000)
	}
	if !strings.Contains(logs, "caller=olga") || !strings.Contains(logs, "revoke-user") || strings.Contains(logs, password) || strings.Contains(logs, "hash") {
		t.Errorf("the logs lack the caller, or have a secret:\n%s", logs)
	}

	// One node of three is no root. Once it has restarted, it cannot tell whether otto has been revoked meanwhile.
	const left = `[{"name":"otto","role":"admin","passwords":[1]}]`
	devcluster.Kill(s.Nodes()[1:]...)
	if list := s.run("user list --json" + as("otto")); list != left {
		t.Errorf("without a root, the users are %s", list)
	}
	s.Nodes()[0].Kill()
	devtest.Must(t, s.Nodes()[0].Start(ctx))
	if list := s.run("user list --json"); list != left {
		t.Errorf("by its disk, the users are %s", list)
	}
	wantError(t, <-s.post(s.Nodes()[0], "otto", "any", "/v1/users", nil), "may have missed a revocation")

	restored := startSecured(t, devcluster.Config{Nodes: 1, Ensembles: 4, Credentials: s.credentials, Backup: saved})
	_, err = restored.dial("shop", password)
	wantError(t, err, "WRONGPASS")
	restored.run("user rotate shop --new-password-file " + file)
	direct, err = restored.dial("shop", password)
	devtest.Must(t, err)
	_, err = direct.Get(ctx, "seat")
	wantError(t, err, "NOPERM")
}

func TestAClaimUnderAUsersPrefixGivesItNoPoolOutside(t *testing.T) {
	t.Parallel()
	s := startSecured(t, devcluster.Config{Nodes: 1, Ensembles: 4, Credentials: newCredentials(t)})
	gateway := devtest.Gateway(t, s.Cluster)
	house, agent := s.seller(gateway, "house", "--prefix agent:"), s.seller(gateway, "agent", "")
	for _, owner := range []string{"house", "agent"} {
		devtest.Must(t, s.do(house, "POOL.SET %s:{gig}floor 1000", owner).Err())
	}
	const script = "return(redis.call('PERSIST',KEYS[1]))"
	for i, form := range []string{
		"CAS.DO agent:{gig}r# IFVER CLAIM VERSION RESIZE CLAIM 1000",
		"CAS.DO agent:{elsewhere}r# IFVER CLAIM VERSION RESIZE CLAIM 5000", // The answer must not tell what is left.
		"CAS.DO agent:{elsewhere}r# IFVER CLAIM VERSION RESIZE CLAIM 1",
		"CAS.DO agent:{elsewhere}r# PERSIST CLAIM",
		"PEXPIRE CLAIM 9000000 XX",
		"CAS.DEL CLAIM VERSION",
		"EVAL " + script + " 1 CLAIM",
	} {
		for _, owner := range []string{"house", "agent"} {
			id := fmt.Sprint(owner, i)
			pool, claim := owner+":{gig}floor", "agent:{gig}claim"+id
			taken, err := s.do(house, "POOL.TAKE %s %s 10 PX 600000", pool, claim).Int64Slice()
			devtest.Must(t, err)
			before := s.do(house, "POOL.GET %s", pool).String()
			line := strings.NewReplacer("#", id, "CLAIM", claim, "VERSION", fmt.Sprint(taken[0])).Replace(form)
			if err := s.do(agent, "%s", line).Err(); owner == "agent" {
				devtest.Must(t, err)
				devtest.Must(t, s.do(house, "POOL.SET %s 2000", pool).Err())
			} else if wantError(t, err, "none of this user's prefixes"); s.do(house, "POOL.GET %s", pool).String() != before {
				t.Errorf("%s has changed the pool", line)
			}
		}
	}
}

func TestAClusterWithoutPasswordsTakesNoUser(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1})
	_, err := c.Admin(devtest.Context(t), "user", "add", "mallory", "--role", "admin")
	wantError(t, err, "checks no passwords")
}

func TestTheLogHasEveryCommandAndBackup(t *testing.T) {
	t.Parallel()
	s := startSecured(t, devcluster.Config{Nodes: 1, Ensembles: 1, Credentials: newCredentials(t)})
	n, password := s.Nodes()[0], s.run("user add olga --role admin")
	want := []string{`a backup has begun" caller=admin`, `rights" caller=rita`}
	wantError(t, <-s.post(n, "rita", s.run("user add rita --role read"), "/v1/command", struct{}{}), "takes the admin")
	for i := range 20 {
		name := fmt.Sprintf("nobody%02d", i)
		wantError(t, <-s.post(n, "olga", password, "/v1/command", map[string]string{"verb": "drain", "node": name}), "no such node")
		want = append(want, name)
	}
	s.run("backup " + filepath.Join(t.TempDir(), "backup"))
	devtest.Must(t, n.Terminate(s.ctx))
	for _, text := range want {
		if !strings.Contains(n.LogTail(1000), text) {
			t.Errorf("the log lacks %q", text)
		}
	}
}
