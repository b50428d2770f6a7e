package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/backup"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/bulk"
	"github.com/brightgate/tutti/lab/devtest"
)

// staged is a cluster that has the show "e1:", and its export.
type staged struct {
	fed
	file string
}

const stagedSeats = 3000

// resent has requests whose replies are saved, with the prefix and without it.
var resent = []string{"CAS.DO e1:sale KEEP 900000 IFVER e1:{x}1 0 IFVER e1:{y}1 0 SET elsewhere1 x", "CAS.DO sale KEEP 900000 IFVER e1:{x}1 0 IFVER e1:{y}1 0 SET elsewhere2 x",
	"CAS.DO e1:{x}sale KEEP 900000 IFVER e1:{x}1 0 IFVER e1:{y}1 0 SET elsewhere3 x", "CAS.DO e1:{x}one KEEP 900000 IFVER e1:{x}1 0 SET elsewhere{x} x"}

func startStaged(t *testing.T) staged {
	return startStagedOn(t, devcluster.Config{Nodes: 3, Ensembles: 8})
}

func startStagedOn(t *testing.T, cfg devcluster.Config) staged {
	t.Parallel()
	s := staged{fed: fed{Cluster: devtest.Start(t, cfg), t: t, ctx: devtest.Context(t)}}
	s.connect()
	fill := []string{"SET other free", "SET spare x", "SET e1:plain x", "SET e1:date x PXAT 4000000000000", "SET \"e1:\\xff\" \"\\x00\\xfe\"",
		"CAS.DO req:1 SET e1:{r}reserved x PX 900000 RESERVE 100", "POOL.SET e1:{ga} 400", "POOL.SET e1:{empty} 5",
		// Claims outside the prefix, a pool outside it, a pool that a take has made, and one that is over its capacity.
		"POOL.TAKE e1:{ga} order:{ga}1 3", "POOL.SET shared{s} 10", "POOL.TAKE shared{s} e1:{s}c 4", "POOL.TAKE shared{s} e2:{s}c 5",
		"POOL.TAKE e1:{ann} e1:{ann}1 2 OF 6", "POOL.SET e1:{vip} 9", "POOL.TAKE e1:{vip} e1:{vip}1 9", "POOL.SET e1:{vip} 0"}
	fill = append(fill, resent...)
	for i := range stagedSeats {
		fill = append(fill, fmt.Sprintf("CAS.SET e1:{row%d}:%d 0 fan%d%s", i/50, i, i, []string{"", " PX 900000"}[i%2]))
	}
	for i := range 300 {
		fill = append(fill, fmt.Sprintf("POOL.TAKE e1:{ga} e1:{ga}%d 1%s", i, []string{"", fmt.Sprint(" PX ", 900000+i)}[i%2]))
	}
	s.do(fill...)
	s.file = filepath.Join(t.TempDir(), "e1.jsonl")
	devtest.Must(t, os.WriteFile(s.file, []byte(s.export("e1:")), 0o600))
	return s
}

func (s staged) backUp() string {
	dir := filepath.Join(s.t.TempDir(), "backup")
	s.tutti("backup " + dir)
	return dir
}

func (s staged) export(prefix string) string {
	s.t.Helper()
	out, err := s.Exec(s.ctx, "export", s.backUp(), "--prefix", prefix)
	devtest.Must(s.t, err)
	return out
}

var timeLeft = regexp.MustCompile(`"left_us":[89]\d{8}\b`)

// expectAsExported compares everything but the last digits of the durations.
func (s staged) expectAsExported() {
	s.t.Helper()
	lines := func(text string) []string {
		return slices.Sorted(slices.Values(strings.Split(timeLeft.ReplaceAllString(text, "held"), "\n")[1:]))
	}
	before, err := os.ReadFile(s.file)
	devtest.Must(s.t, err)
	if want, got := lines(string(before)), lines(s.export("e1:")); !slices.Equal(want, got) {
		differs := slices.DeleteFunc(slices.Clone(got), func(line string) bool { return slices.Contains(want, line) })
		s.t.Errorf("the show has %d lines, and its export had %d; these are new: %.500s", len(got), len(want), fmt.Sprint(differs))
	}
}

func (s staged) says(command, text string) {
	s.t.Helper()
	if out := s.tutti(command); !strings.Contains(out, text) {
		s.t.Errorf("tutti %s does not say %q:\n%s", command, text, out)
	}
}

func (s staged) fails(command, text string) {
	s.t.Helper()
	if _, err := s.Admin(s.ctx, strings.Fields(command)...); err == nil || !strings.Contains(err.Error(), text) {
		s.t.Errorf("tutti %s does not fail with %q: %v", command, text, err)
	}
}

// stopping is a command that is killed when it is about to give some order in some ensemble.
type stopping struct {
	ctx context.Context
	*admin.Transfer
	verb     bulk.Verb
	ensemble int
}

var errKilled = errors.New("killed")

func (s stopping) Ensembles() int { return s.Transfer.Ensembles }

func (s stopping) Do(o bulk.Order) (bulk.Answer, error) {
	if o.Verb == s.verb && o.Ensemble == s.ensemble {
		return bulk.Answer{}, errKilled
	}
	return s.Order(s.ctx, o)
}

func (s stopping) Each(_ bulk.Task, do func(int) error) (err error) {
	for ensemble := 0; ensemble < s.Ensembles() && err == nil; ensemble++ {
		err = do(ensemble)
	}
	return err
}

// interrupt runs the import and opens the show, or else runs the delete, until it comes to an order in the sixth ensemble.
func (s staged) interrupt(imports bool, verb bulk.Verb) {
	s.t.Helper()
	c, err := admin.NewClient(s.Address(), auth.Client{})
	devtest.Must(s.t, err)
	defer c.Close()
	cluster, err := c.Transfer(s.ctx)
	devtest.Must(s.t, err)
	command, err := bulk.Start(stopping{s.ctx, cluster, verb, 5}, rand.Uint64()|1)
	devtest.Must(s.t, err)
	command.Prefix = []byte("e1:")
	run := command.Delete
	if imports {
		file, err := os.Open(s.file)
		devtest.Must(s.t, err)
		defer file.Close()
		show, err := backup.ReadShow(s.ctx, file, nil, cluster.Ensembles, func(int64) {})
		devtest.Must(s.t, err)
		defer show.Close()
		command.Job, command.Items = show.Job, show
		run = command.Import
	}
	_, _, err = run()
	if err == nil {
		command, err = bulk.Start(stopping{s.ctx, cluster, verb, 5}, rand.Uint64()|1)
		devtest.Must(s.t, err)
		command.Prefix = []byte("e1:")
		_, err = command.Open(false)
	}
	if !errors.Is(err, errKilled) {
		s.t.Fatalf("the command ends with %v", err)
	}
}

// bringIn imports an export, and opens the show.
func (s staged) bringIn(arguments string) {
	s.t.Helper()
	s.says("import "+arguments, "Imported")
	s.says("open --prefix e1:", "is open to clients")
}

func (s staged) expectClosed() {
	s.t.Helper()
	for _, command := range []string{"GET e1:plain", "GET e1:absent", "MGET other e1:absent", "CAS.SET e1:absent 0 x", "SET e1:absent x", "DEL e1:plain",
		"CAS.DO req:2 IFVER e1:absent 0 SET e1:absent x SET other2 x", "CAS.DO req:3 IFVER e1:absent 0 SET other2 x", "CAS.DO e1:req SET other2 x",
		"POOL.GET e1:{ga}", "POOL.TAKE e1:{ga} order:{ga}2 1 OF 400", "SCAN 0", "SCAN 0 MATCH e1:{row1}*", "CAS.WAIT 10 e1:absent 0",
		`EVAL "return redis.call('GET',KEYS[1])" 1 e1:absent`, `EVAL "return redis.pcall('SET',KEYS[1],'x')" 1 e1:absent`} {
		if reply := s.do(command); !strings.Contains(reply, "PREFIXCLOSED") {
			s.t.Errorf("%s gives %.200s", command, reply)
		}
	}
	if reply := s.do("MULTI", "GET e1:absent", "EXEC"); !strings.Contains(reply, "PREFIXCLOSED") {
		s.t.Errorf("a transaction gives %s", reply)
	}
	for _, request := range resent {
		s.expect(request, "[1 ")
		s.expect("CAS.CANCEL "+strings.Fields(request)[1], "[1 ")
	}
	s.expect("GET other", "free")
	s.expect("GET other2", "<nil>")
	s.expect("SCAN 0 MATCH other*", "[")
	s.says("status", `the prefix "e1:" refuses clients in 8 of 8 ensembles`)
	if out := s.tutti("status"); strings.Contains(out, "until its delete") != strings.Contains(out, "tutti delete --prefix 'e1:' --yes") {
		s.t.Errorf("a delete must be advised just if one is unfinished, and the status is:\n%s", out)
	}
}

func TestAShowThatIsExportedDeletedAndImportedReadsAsItDidAndGoesOnSelling(t *testing.T) {
	s := startStaged(t)
	version := func() int {
		n, _ := strconv.Atoi(regexp.MustCompile(`(\d+)\]`).FindStringSubmatch(s.do("CAS.GET e1:{row0}:0"))[1])
		return n
	}
	old := version()
	s.do("ONCE e1:{q}request KEEP 600000 INCR count{q}")
	s.says("delete --prefix e1:", "has 3,312 keys")
	s.expect("GET e1:plain", "x")
	s.says("import "+s.file, "there already")
	s.tutti("open --prefix e1:")
	s.says("delete --prefix e1: --yes", "Deleted 3,312 keys")
	s.says("delete --prefix e1: --yes", "no keys to delete")
	s.expect("EXISTS e1:plain e1:{row0}:0 e1:{ga} order:{ga}1 e1:{ann} e1:{s}c", "0")
	s.expect("POOL.GET shared{s}", "[10 0 5")
	s.expect("ONCE e1:{q}request KEEP 600000 INCR count{q}", "1")

	s.do("POOL.TAKE shared{s} e2:{s}d 2")
	s.fails("import "+s.file, "its pool has too few left")
	s.do("CAS.SET x 0 y", "CAS.DO req:6 IFEQ x y SET x z DEL e2:{s}d", "SET e1:plain changed")
	s.fails("import "+s.file, `the key "e1:plain" exists already`)
	s.do("DEL e1:plain", "SET e1:stranger x")
	s.fails("import "+s.file, "has other keys than the file's, 1 in all")
	s.expect("EXISTS e1:{row0}:0", "0")
	s.bringIn("--merge " + s.file)
	s.expect("DEL e1:stranger", "1")
	s.expectAsExported()

	if version() <= old {
		t.Errorf("a seat had version %d, and has %d", old, version())
	}
	s.expect("DEL e1:{row0}:0", "GUARDED")
	s.expect("POOL.GET e1:{ga}", "[400 150 153")
	s.expect("CAS.DO req:7 IFVER e1:{row0}:0 0 SET e1:{row0}:0 twice", "[0 1]")
	s.expect("CAS.DO req:8 IFEQ e1:{row0}:1 fan1 SET e1:{row0}:1 sold PERSIST e1:{ga}1 TAKE e1:{ga} e1:{ga}new 97", "[1 ")
	s.expect("POOL.TAKE e1:{ga} e1:{ga}more 1", "<nil>")
}

func TestAnExportsImportStaysClosedForAReplayAndNoCommandIsDoneTwice(t *testing.T) {
	s := startStaged(t)
	sale := " IFVER e1:{a}late 0 IFVER e1:{b}late 0 SET e1:{a}late ann SET e1:{b}late ann TAKE e1:{ga} e1:{ga}late 97"
	s.expect("CAS.DO ann"+sale, "[1 ")
	s.tutti("delete --prefix e1: --yes")
	if out := s.tutti("import " + s.file); !strings.Contains(out, "as they were at 20") || !strings.Contains(out, "First ask EXISTS of each request key") || !strings.Contains(out, "Choose only once") {
		t.Errorf("the import says %s", out)
	}
	s.expect("CAS.DO bob"+sale, "PREFIXCLOSED")
	s.says("status", "put back: tutti open --prefix 'e1:'")

	replay, err := client.Dial(s.ctx, client.Options{Addrs: s.Address(), Replay: true})
	devtest.Must(t, err)
	defer replay.Close()
	for name, want := range map[string]string{"ann": "1", "bob": "0"} {
		if got, err := replay.Do(s.ctx, "EXISTS", name); fmt.Sprint(got) != want {
			t.Errorf("EXISTS of the request key %s gets %v and %v", name, got, err)
		}
	}
	for _, request := range []string{"CAS.DO replay:ann" + sale, "EVAL redis.call('SET',KEYS[1],'y') 1 e1:plain", "DELIFEQ e1:{row0}:0 fan0",
		"CAS.DO replay:refund IFEQ e1:{a}late ann SET e1:{a}late ann DEL order:{ga}1"} {
		_, err := replay.Do(s.ctx, strings.Fields(request)...)
		devtest.Must(t, err)
	}
	if out := s.tutti("import " + s.file); !strings.Contains(out, "keep the request keys that you chose") || strings.Contains(out, "First ask EXISTS") || strings.Contains(out, "as they were") {
		t.Errorf("once the replay has begun, the import says %s", out)
	}
	s.says("open --prefix e1:", "is open to clients")
	s.expect("CAS.DO bob"+sale, "[0 1]")
	s.expect("GET e1:plain", "y")
	s.expect("EXISTS order:{ga}1", "0")

	// A backup remembers the jobs too.
	restored := staged{fed{Cluster: devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 3, Backup: s.backUp()}), t: t, ctx: s.ctx}, s.file}
	restored.connect()
	for _, s := range []staged{s, restored} {
		s.do("SET e1:plain x")
		s.fails("import --merge "+s.file, "1 of its keys have gone")
		s.expect("EXISTS e1:{row0}:0", "0")
	}
	s.tutti("delete --prefix e1: --yes")
	s.do("CAS.SET e1:new 0 cy")
	s.fails("delete --prefix e1: --yes", "may be new sales")
	s.says("delete --prefix e1: --yes --again", "Deleted 1 key")
}

func TestNoExportHasAPartOfAPoolThatAJobHasHalfDone(t *testing.T) {
	s := startStaged(t)
	s.tutti("delete --prefix e1: --yes")
	s.tutti("delete --prefix shared --yes")
	s.tutti("import --other-claims write " + s.file)
	s.expect("POOL.TAKE shared{s} e2:{s}new 1", "PREFIXCLOSED")
	dir := s.backUp()
	for _, prefix := range []string{"order:", "e2:", "shared"} {
		if _, err := s.Exec(s.ctx, "export", dir, "--prefix", prefix); err == nil || !strings.Contains(err.Error(), "taken during the import") {
			t.Errorf("the export of %s ends with %v", prefix, err)
		}
	}
	s.export("other")
	restored := staged{fed{Cluster: devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 3, Backup: dir}), t: t, ctx: s.ctx}, s.file}
	restored.connect()
	restored.expect("POOL.GET shared{s}", "PREFIXCLOSED")
	restored.bringIn(s.file)
	restored.expect("POOL.GET shared{s}", "[10 0 9")
}

func TestAPrefixStaysClosedUntilItsDeleteOrImportHasFinished(t *testing.T) {
	s := startStaged(t)
	s.interrupt(false, bulk.Delete)
	s.expectClosed()
	s.fails("import "+s.file, "closed for another delete")
	s.fails("delete --prefix e1 --yes", "closed for another delete")
	s.says("delete --prefix spare --yes", "Deleted 1 key")
	s.says("delete --prefix e1: --yes", "Deleted 3,312 keys")

	s.interrupt(true, bulk.Write)
	s.expectClosed()
	s.says("delete --prefix e1: --yes", "is open to clients")
	s.interrupt(true, bulk.Write)
	devcluster.Kill(s.Nodes()...)
	devtest.Must(t, devcluster.StartAll(s.ctx, s.Nodes()...))
	devtest.Must(t, s.WaitHealthy(s.ctx))
	s.expectClosed()

	// A backup has half the show, so it keeps the prefix closed too.
	dir := s.backUp()
	if _, err := s.Exec(s.ctx, "export", dir, "--prefix", "e"); err == nil || !strings.Contains(err.Error(), "taken during the import") {
		t.Errorf("the export of half a show ends with %v", err)
	}
	restored := staged{fed{Cluster: devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 3, Backup: dir}), t: t, ctx: s.ctx}, s.file}
	restored.connect()
	restored.says("status", "refuses clients in 3 of 3 ensembles")
	restored.bringIn(s.file)
	restored.expectAsExported()

	// Once clients have been let in anywhere, no run writes again.
	s.interrupt(true, bulk.Open)
	released := 0
	for i := 0; i < stagedSeats; i += 50 {
		if s.do(fmt.Sprintf("DELIFEQ e1:{row%d}:%d fan%d", i/50, i, i)) == "1" {
			released++
		}
	}
	s.says("import "+s.file, "Imported")
	s.says("delete --prefix e1:{row", fmt.Sprintf("has 2,%d keys", stagedSeats-2000-released))
	if out := s.tutti("status"); released == 0 || strings.Contains(out, "CLOSED") {
		t.Errorf("%d seats were released, and the status is:\n%s", released, out)
	}
}

func TestAHalfImportedShowStaysClosedThroughALossOfData(t *testing.T) {
	for _, losesHome := range []bool{true, false} {
		t.Run(fmt.Sprint("home=", losesHome), func(t *testing.T) {
			s := startStagedOn(t, devcluster.Config{Nodes: 3, Peers: 1, Ensembles: 8})
			s.tutti("delete --prefix e1: --yes")
			s.interrupt(true, bulk.Write)
			routes := dialWith(t, client.Options{Addrs: s.Address()})
			home := routes.Leader("") // The empty key is in slot 0.
			lost := s.Nodes()[slices.IndexFunc(s.Nodes(), func(n *devcluster.Node) bool { return (n.Addr == home) == losesHome })]
			lostSharedPool := routes.Leader("shared{s}") == lost.Addr
			lost.Kill()
			s.tutti("recover --lost " + lost.Name + " --yes")
			s.says("recover --accept-data-loss --yes", `The prefix "e1:" stays closed`)
			s.tutti("open")
			s.connect()
			for row := range stagedSeats / 50 {
				s.expect(fmt.Sprintf("GET e1:{row%d}:%d", row, row*50), "PREFIXCLOSED")
			}
			if _, err := s.Exec(s.ctx, "export", s.backUp(), "--prefix", "e1:"); err == nil || !strings.Contains(err.Error(), "taken during the import") {
				t.Errorf("the export of half a show ends with %v", err)
			}
			s.fails("open --prefix e1:", "has not finished")
			arguments := s.file
			if lostSharedPool {
				s.fails("import "+arguments, "is another show's claim")
				arguments = "--other-claims write " + arguments
			}
			s.bringIn(arguments)
			s.expect("POOL.GET shared{s}", "[10 0 9")
			s.says("delete --prefix e1:{row", "has 3,000 keys")
		})
	}
}

func TestASubscriberSeesNoHalfShowAndAFeedSeesEveryChange(t *testing.T) {
	s := startStaged(t)
	s.tutti("feed add seats --prefix e1:{row --max-memory 16MB")
	s.do("XGROUP CREATE feed:seats g $ MKSTREAM")
	c, err := client.Dial(s.ctx, client.Options{Addrs: s.Address()})
	devtest.Must(t, err)
	defer c.Close()
	sizes, whole, current := map[int]int{}, map[int]int{}, time.Time{}
	var step int
	for event, err := range c.Watch(s.ctx, "e1:{row") {
		devtest.Must(t, err)
		if event.Kind == client.Changes {
			t.Fatalf("a subscriber gets changes of a closed prefix: %v", event.Items[0])
		} else if event.Kind == client.Snapshot {
			if sizes[event.Ensemble] = len(event.Items); step == 0 {
				whole[event.Ensemble] = len(event.Items)
			} else if n := len(event.Items); n != 0 && n != whole[event.Ensemble] {
				t.Fatalf("a snapshot has %d seats of %d", n, whole[event.Ensemble])
			}
		}
		if !event.AsOf.After(current) {
			continue
		}
		seats := 0
		for _, n := range sizes {
			seats += n
		}
		if want := []int{stagedSeats, 0, stagedSeats}[step]; seats != want {
			t.Fatalf("at step %d the subscriber has %d seats", step, seats)
		} else if step == 2 {
			break
		}
		if step == 0 {
			s.tutti("delete --prefix e1: --yes")
		} else {
			s.bringIn(s.file)
		}
		step, current = step+1, time.Now()
	}
	causes := map[any]int{}
	for causes["deleted"]+causes["set"] < 2*stagedSeats && s.ctx.Err() == nil {
		ids := []string{"XACK feed:seats g 0-0"}
		for _, m := range s.read("ann", ">", 1000) {
			causes[m.Values["cause"]]++
			ids = append(ids, m.ID)
		}
		s.do(strings.Join(ids, " "))
	}
	if causes["deleted"] != stagedSeats || causes["set"] != stagedSeats {
		t.Errorf("the feed has %v", causes)
	}
}

func TestAnImportTakesNoHoldForItsSaleAndRevivesNoOtherShowsClaim(t *testing.T) {
	s := startStaged(t)
	s.do("PERSIST e1:{ga}1", "POOL.TAKE limit{bob} e1:{bob} 1 OF 6", "POOL.TAKE limit{bob} e2:{bob} 5 OF 6")
	held := s.file
	s.file = filepath.Join(t.TempDir(), "later.jsonl")
	devtest.Must(t, os.WriteFile(s.file, []byte(s.export("e1:")), 0o600))
	s.tutti("delete --prefix e1: --yes")
	s.bringIn(held)
	s.fails("import "+s.file, `the key "e1:{ga}1" exists already, with another value or timer`)

	s.tutti("delete --prefix e1: --yes")
	s.tutti("delete --prefix e2: --yes")
	s.do("POOL.SET shared{s} 7")
	s.fails("import "+s.file, "is another show's claim")
	s.bringIn("--other-claims skip " + s.file)
	s.expect("POOL.GET shared{s}", "[7 0 4")
	s.expect("POOL.GET limit{bob}", "[6 0 1")

	// Its claims would fit batch by batch, but not together.
	s.tutti("delete --prefix e1:{ga} --yes")
	s.do("POOL.SET e1:{ga} 400", "POOL.TAKE e1:{ga} e1:{ga}others 100")
	s.fails("import --merge --again "+s.file, "nothing was changed: line")
	s.expect("POOL.GET e1:{ga}", "[400 0 100")

	// A pool that has gone comes back whole.
	s.tutti("delete --prefix e1: --yes")
	s.tutti("delete --prefix shared --yes")
	s.bringIn("--other-claims write " + s.file)
	s.expect("POOL.GET shared{s}", "[10 0 9")
}

func TestAnImportThatFillsTheClusterStaysClosedAndCanBeGivenUp(t *testing.T) {
	t.Parallel()
	s := staged{fed: fed{Cluster: devtest.Start(t, devcluster.Config{Nodes: 3, Peers: 1, Ensembles: 9, ServeArgs: []string{"--memory-limit=16MiB"}}), t: t, ctx: devtest.Context(t)}}
	s.connect()
	s.do("CAS.SET other{r} 0 held PX 900000")
	// One row lies on one node, and so fills that sooner than the estimate says.
	importRow := func(seats int, failure string) {
		var rows strings.Builder
		for i := range seats {
			fmt.Fprintf(&rows, "e1:{r}%d,%01000d\n", i, i)
		}
		file := filepath.Join(t.TempDir(), "large.csv")
		devtest.Must(t, os.WriteFile(file, []byte(rows.String()), 0o600))
		s.fails("import --prefix e1: "+file, failure)
	}
	importRow(50_000, "nothing was changed: the keys do not fit")
	importRow(20_000, "out of memory")
	s.expect("GET e1:0", "PREFIXCLOSED")
	s.expect("SET other{r} sold IFEQ held", "OK")
	s.fails("open --prefix e1:", "give --yes")
	s.fails("open --prefix e1 --yes", "no import or delete has closed")
	s.says("open --prefix e1: --yes", "is open to clients")
	s.expect("STRLEN e1:{r}0", "1000")
	s.says("delete --prefix e1: --yes", "is open to clients")
	s.expect("DBSIZE", "1")
}

func TestAnExportStopsAtTheFirstSignalThoughNobodyReadsIt(t *testing.T) {
	s := startStaged(t)
	export := exec.CommandContext(s.ctx, devtest.Binary(t), "export", s.backUp(), "--prefix", "e1:")
	out, err := export.StdoutPipe()
	devtest.Must(t, err)
	devtest.Must(t, export.Start())
	_, err = out.Read(make([]byte, 1))
	devtest.Must(t, err)
	devtest.Must(t, export.Process.Signal(syscall.SIGTERM))
	if export.Wait(); export.ProcessState.ExitCode() != 1 {
		t.Errorf("the export ends with %v", export.ProcessState)
	}
}

func TestOnlyAnAdminImportsOrDeletes(t *testing.T) {
	t.Parallel()
	credentials, file := newCredentials(t), filepath.Join(t.TempDir(), "seats.csv")
	s := staged{fed: fed{Cluster: devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 2, Credentials: credentials}), t: t, ctx: devtest.Context(t)}}
	devtest.Must(t, os.WriteFile(file, []byte("key,value\ne1:a,x\ne1:b,y\n"), 0o600))
	asWriter := " --password-file " + filepath.Join(credentials, "write.password")
	s.fails("import "+file+asWriter, "admin")
	s.fails("import --merge "+file, "say which with --prefix")
	s.says("import "+file, "Imported 2 keys")
	s.fails("delete --prefix e1: --yes"+asWriter, "admin")
	s.fails("delete --prefix= --yes", "the prefix is empty")
	s.says("delete --prefix e1: --yes", "Deleted 2 keys")
}

func TestNobodySeesHalfAShowWhileCommandsAndNodesAreKilled(t *testing.T) {
	s := startStaged(t)
	c, err := client.Dial(s.ctx, client.Options{Addrs: s.Address()})
	devtest.Must(t, err)
	defer c.Close()
	exists := []string{"EXISTS"}
	for i := 0; i < stagedSeats; i += 99 {
		exists = append(exists, fmt.Sprintf("e1:{row%d}:%d", i/50, i))
	}
	reading, stop := context.WithCancel(s.ctx)
	var reader sync.WaitGroup
	defer reader.Wait()
	defer stop()
	reader.Go(func() {
		for wait.For(reading, time.Millisecond) {
			if n, err := c.Do(reading, exists...); err == nil && n != int64(0) && n != int64(len(exists)-1) {
				t.Errorf("%v of %d seats exist", n, len(exists)-1)
			}
		}
	})
	for round := range 9 {
		command := strings.Fields([]string{"delete --prefix e1: --yes", "import " + s.file, "open --prefix e1:"}[round%3])
		victim := s.Nodes()[(round+round/3)%3]
		var fault sync.WaitGroup
		fault.Go(func() {
			time.Sleep(rand.N(100 * time.Millisecond))
			victim.Kill()
		})
		// Each run has longer than the last, until one finishes.
		for life, done := 20*time.Millisecond, false; !done; life += life / 4 {
			ctx, cancel := context.WithTimeout(s.ctx, life)
			_, err := s.Admin(ctx, command...)
			if done = err == nil; !done && (ctx.Err() == nil || s.ctx.Err() != nil) {
				t.Fatal(err)
			}
			cancel()
		}
		fault.Wait()
		devtest.Must(t, victim.Start(s.ctx))
		devtest.Must(t, s.WaitHealthy(s.ctx))
	}
	s.expectAsExported()
}
