package e2e

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// seller adds a user whose prefix is its name and a colon, and logs a stock client in.
func (s secured) seller(gateway *devcluster.Node, name, limits string) *redis.Client {
	password := s.run(fmt.Sprintf("user add %s --role write --prefix %[1]s: %s", name, limits))
	c := redis.NewClient(&redis.Options{Addr: gateway.Addr, Username: name, Password: password})
	s.t.Cleanup(func() { c.Close() })
	return c
}

func (s secured) do(c *redis.Client, format string, args ...any) *redis.Cmd {
	var words []any
	for _, word := range strings.Fields(fmt.Sprintf(format, args...)) {
		words = append(words, word)
	}
	return c.Do(s.ctx, words...)
}

// undecided reports whether an error is that of an outage, which says nothing of a user's limits.
func undecided(err error) bool {
	return redis.HasErrorPrefix(err, "NOTAPPLIED") || redis.HasErrorPrefix(err, "TIMEOUT")
}

// insist is do for a command that is safe to send again, as the manual tells a client to after such an error.
func (s secured) insist(c *redis.Client, format string, args ...any) *redis.Cmd {
	for {
		if reply := s.do(c, format, args...); !undecided(reply.Err()) || !wait.For(s.ctx, 50*time.Millisecond) {
			return reply
		}
	}
}

func (s secured) mustApply(c *redis.Client, format string, args ...any) {
	s.t.Helper()
	if reply, err := s.do(c, "CAS.DO "+format, args...).Int64Slice(); err != nil || reply[0] != 1 {
		s.t.Fatalf("%.80s gets %v, %v", format, reply, err)
	}
}

// fill stores values of 1,000 bytes until one is refused.
func (s secured) fill(c *redis.Client, prefix string) (stored int, refusal error) {
	for at := 0; refusal == nil; at += 100 {
		pipe := c.Pipeline()
		for i := range 100 {
			pipe.Set(s.ctx, fmt.Sprint(prefix, at+i), strings.Repeat("x", 1000), 0)
		}
		replies, _ := pipe.Exec(s.ctx)
		for _, reply := range replies {
			err := reply.Err()
			if undecided(err) {
				err = s.insist(c, "SET %s %s", reply.Args()[1:]...).Err()
			}
			if err == nil {
				stored++
			} else {
				refusal = err
			}
		}
	}
	return stored, refusal
}

func (s secured) user(name string) admin.User {
	var list admin.Users
	devtest.Must(s.t, json.Unmarshal([]byte(s.run("user list --json")), &list.Users))
	user, err := list.Named(name)
	devtest.Must(s.t, err)
	return user
}

func (s secured) await(what string, done func() bool) {
	s.t.Helper()
	for !done() {
		if !wait.For(s.ctx, 50*time.Millisecond) {
			s.t.Fatalf("waited in vain until %s", what)
		}
	}
}

func TestASellerAtItsMemoryLimitStillEndsItsOrders(t *testing.T) {
	t.Parallel()
	const limit = 4 << 20
	s := startSecured(t, devcluster.Config{Nodes: 3, Ensembles: 16, Credentials: newCredentials(t)})
	gateway := devtest.Gateway(t, s.Cluster)
	big, small := s.seller(gateway, "big", "--max-memory 4MiB"), s.seller(gateway, "small", "")
	for _, order := range []string{"paid", "dropped"} {
		s.mustApply(big, "big:hold:%s SET big:{7}%[1]s held PX 600000 RESERVE 2048 SET big:{9}%[1]s held PX 600000", order)
	}
	stored, refusal := s.fill(big, "big:")
	wantError(t, refusal, "OOM user big has reached its --max-memory of 4 MiB")
	if stored < limit/1600 || stored > limit/1300 {
		t.Errorf("%d values were stored, of about 1,440 bytes each", stored)
	}
	// That leaves it over the limit whatever the payments free.
	s.run("user set big --max-memory 3MiB")
	wantError(t, s.insist(big, "CAS.DO big:r SET big:{7}new held PX 600000 SET big:{9}new held PX 600000").Err(), "--max-memory of 3 MiB")
	wantError(t, s.insist(big, "EVAL return(redis.call('SET',KEYS[1],1)) 1 big:script").Err(), "--max-memory of 3 MiB")
	wantError(t, s.insist(big, "MSET big:{7}new 1 big:{9}new 1").Err(), "--max-memory of 3 MiB")
	if n, err := big.Exists(s.ctx, "big:{7}new", "big:{9}new", "big:r").Result(); n != 0 || err != nil {
		t.Errorf("refused requests have left %d keys, %v", n, err)
	}
	s.mustApply(big, "big:pay IFEQ big:{7}paid held SET big:{7}paid sold IFEQ big:{9}paid held SET big:{9}paid sold SET big:outbox %s", strings.Repeat("x", 1500))
	s.mustApply(big, "big:drop IFEQ big:{7}dropped held DEL big:{7}dropped IFEQ big:{9}dropped held DEL big:{9}dropped")
	devtest.Must(t, big.Del(s.ctx, "big:0").Err())
	devtest.Must(t, big.PExpire(s.ctx, "big:1", time.Hour).Err())
	s.mustApply(small, "small:r SET small:{7}a held PX 600000 SET small:{9}a held PX 600000")

	s.await("the list shows the use", func() bool { return s.user("big").Use.Memory > limit*9/10 && s.user("small").Use.Memory > 0 })
	_, metrics, err := s.Nodes()[0].Get(s.ctx, "/metrics")
	if want := `tutti_user_max_memory_bytes{user="big"} 3.145728e+06`; !strings.Contains(string(metrics), want) {
		t.Errorf("the metrics lack %s: %v", want, err)
	}
	saved := filepath.Join(t.TempDir(), "backup")
	s.run("backup " + saved)
	s.run("user set big --max-memory 0")
	devtest.Must(t, big.Set(s.ctx, "big:more", 1, 0).Err())

	restored := startSecured(t, devcluster.Config{Nodes: 3, Backup: saved, Credentials: s.credentials})
	restored.await("the restored user has its limit and its use", func() bool {
		u := restored.user("big")
		return u.MaxMemory == 3<<20 && u.Use.Memory > limit*9/10
	})
}

func TestASellerCannotTakeTheRoomThatAnothersHoldsNeed(t *testing.T) {
	t.Parallel()
	s := startSecured(t, devcluster.Config{Nodes: 3, Ensembles: 16, Credentials: newCredentials(t), ServeArgs: []string{"--memory-limit=32MiB"}})
	gateway := devtest.Gateway(t, s.Cluster)
	big, small := s.seller(gateway, "big", ""), s.seller(gateway, "small", "")
	stored, refusal := s.fill(big, "big:")
	if wantError(t, refusal, "OOM user big has its share of a node"); stored*1440 < 26<<20 {
		t.Errorf("only %d values were stored", stored)
	}
	for i := range 200 {
		s.mustApply(small, "small:r%d SET small:{7}%[1]d held PX 600000 SET small:{9}%[1]d held PX 600000", i)
	}
}

func TestASellerAtItsLimitOfWritesStillEndsItsOrders(t *testing.T) {
	t.Parallel()
	const orders = 20
	s := startSecured(t, devcluster.Config{Nodes: 3, Ensembles: 16, Credentials: newCredentials(t)})
	seller := s.seller(devtest.Gateway(t, s.Cluster), "a", "")
	for i := range orders {
		s.mustApply(seller, "a:hold%d SET a:{7}%[1]d held PX 600000 SET a:{9}%[1]d held PX 600000", i)
	}
	s.run("user set a --max-writes 1")
	refused := 0
	for i := range orders {
		if err := s.do(seller, "CAS.DO a:more%d SET a:{7}m%[1]d held PX 600000 SET a:{9}m%[1]d held PX 600000", i).Err(); err != nil {
			refused++
			wantError(t, err, "OOM user a has reached its --max-writes of 1 a second")
			if n, err := seller.Exists(s.ctx, fmt.Sprint("a:{7}m", i), fmt.Sprint("a:{9}m", i)).Result(); n != 0 || err != nil {
				t.Errorf("a refused hold has left %d keys, %v", n, err)
			}
		}
		if i%2 == 0 {
			s.mustApply(seller, "a:pay%d IFEQ a:{7}%[1]d held SET a:{7}%[1]d sold IFEQ a:{9}%[1]d held SET a:{9}%[1]d sold SET a:receipt%[1]d x PX 600000", i)
		} else {
			s.mustApply(seller, "a:drop%d IFEQ a:{7}%[1]d held DEL a:{7}%[1]d IFEQ a:{9}%[1]d held DEL a:{9}%[1]d", i)
		}
	}
	if refused == 0 {
		t.Error("no hold was refused")
	}
}

func TestOnlyTheEndOfAHoldLetsOtherWritesPassTheirLimit(t *testing.T) {
	t.Parallel()
	const each = 10
	s := startSecured(t, devcluster.Config{Nodes: 1, Ensembles: 4, Credentials: newCredentials(t)})
	seller := s.seller(devtest.Gateway(t, s.Cluster), "a", "")
	forms := []struct {
		line   string
		passes bool
	}{
		{"CAS.DO a:{#}r IFEQ a:{#}seat held SET a:{#}seat sold SET a:{#}receipt x PX 600000", true},
		{"CAS.DO a:r# PERSIST a:{#}claim SET a:receipt# x PX 600000", true},
		{"DEL a:{#}old a:absent#", true},
		{"CAS.DO a:r# DEL a:{#}old SET a:new# held PX 600000", false},
		{"CAS.DO a:{#}r DEL a:{#}old SET a:{#}new x", false},
	}
	for i := range each * len(forms) {
		s.mustApply(seller, "a:{%d}h SET a:{%[1]d}seat held PX 600000 TAKE a:{%[1]d}pool a:{%[1]d}claim 1 OF 6 PX 600000", i)
		devtest.Must(t, s.do(seller, "SET a:{%d}old x", i).Err())
	}
	s.run("user set a --max-writes 1")
	for f, form := range forms {
		refused := 0
		for i := range each {
			if err := s.do(seller, "%s", strings.ReplaceAll(form.line, "#", fmt.Sprint(f*each+i))).Err(); err != nil {
				refused++
				wantError(t, err, "--max-writes")
			}
		}
		if (refused == 0) != form.passes {
			t.Errorf("%d of %d are refused: %s", refused, each, form.line)
		}
	}
}

func TestACancelLetsNoOtherWritePassItsLimit(t *testing.T) {
	t.Parallel()
	const each = 20
	s := startSecured(t, devcluster.Config{Nodes: 1, Ensembles: 1, Credentials: newCredentials(t)})
	seller := s.seller(devtest.Gateway(t, s.Cluster), "a", "--max-writes 1")
	for f, form := range []struct {
		beside string
		passes bool
	}{
		{"CAS.CANCEL a:{x}other#", true},
		{"EXISTS a:{x}seat#", true},
		{"SET a:{x}seat# held PX 600000", false},
		{"CAS.DO a:{x}refused# IFVER a:{x}absent 7", false},
	} {
		refused := 0
		for i := range each {
			pipe := seller.TxPipeline()
			for _, line := range []string{"CAS.CANCEL a:{x}r#", form.beside} {
				var words []any
				for word := range strings.FieldsSeq(strings.ReplaceAll(line, "#", fmt.Sprint(f*each+i))) {
					words = append(words, word)
				}
				pipe.Do(s.ctx, words...)
			}
			if _, err := pipe.Exec(s.ctx); err != redis.Nil {
				refused++
				wantError(t, err, "--max-writes")
			}
		}
		if (refused == 0) != form.passes {
			t.Errorf("%d of %d cancels are refused beside %s", refused, each, form.beside)
		}
	}
}

func TestALimitThatWouldBoundNothingIsRefused(t *testing.T) {
	t.Parallel()
	s := startSecured(t, devcluster.Config{Nodes: 1, Ensembles: 1, Credentials: newCredentials(t)})
	s.run("user add all --role write --max-writes 5")
	for line, cause := range map[string]string{
		"user add x --role write --max-memory 1GiB":          "--prefix",
		"user add x --role read --prefix x --max-writes 1":   "may only read",
		"user add x --role write --max-writes -1":            "negative",
		"user add x --role write --prefix x --max-memory 12": "give a unit",
		"user set all --max-memory 1GiB":                     "--prefix",
		"user set all":                                       "max-memory",
		"user set nobody --max-writes 1":                     "there is no user",
	} {
		_, err := s.Admin(s.ctx, strings.Fields(line)...)
		wantError(t, err, cause)
	}
	if u := s.user("all"); u.MaxWrites != 5 || u.MaxMemory != 0 {
		t.Errorf("the user is now %+v", u)
	}
}
