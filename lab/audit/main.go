//go:build audit

// Command audit runs Tutti's binary under load and faults, records what clients see, and checks that against promises.md.
package main

import (
	"cmp"
	_ "embed"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var (
	bin    = flag.String("bin", "", "the tutti binary; ./run builds it, unless TUTTI names one")
	office = flag.String("office", "", "the box office's binary; ./run builds it, unless BOXOFFICE names one")
	root   = flag.String("root", ".", "the project's root; ./run sets it")
	which  = flag.String("scenario", "", "the scenarios to run, comma-separated (default all; see -list)")
	seed   = flag.Uint64("seed", 1, "picks the order of the faults, their victims and their lengths")
	seeds  = flag.Int("seeds", 1, "run this many seeds, from -seed on")
	rounds = flag.Int("rounds", 1, "go through each scenario's episodes this many times")
	only   = flag.String("episodes", "", "run these episodes or stories, comma-separated, in place of the scenario's own")
	lanes  = flag.Int("lanes", 0, "scenarios at once, each on four cores of its own (default: as many as fit, up to 6)")
	// -tls and -plain put TLS everywhere or nowhere. They are off so that a run covers both; use each once before
	// a release. -record keeps evidence that is otherwise thrown away, and is off because that is large; use it to look
	// into a run that passed. -strict excuses nothing, and is off because no server can close those gaps; use it to see
	// them. None has a gain to measure. See journal/audit-of-47501fc.md.
	secure    = flag.Bool("tls", false, "give every scenario credentials, and not just some")
	insecure  = flag.Bool("plain", false, "give no scenario credentials, but for the checks that are about them")
	narrow    = flag.Int("cores", 0, "run each scenario on this many cores, up to 4, in place of its own number")
	busyLoops = flag.Int("busy", 0, "run this many busy loops beside each scenario, in place of its own number")
	out       = flag.String("out", "", "where to keep logs and evidence (default: a new temporary directory)")
	record    = flag.Bool("record", false, "keep the whole record, even if nothing is broken")
	strict    = flag.Bool("strict", false, "count it as broken if a stock client meets the gap that the documents except")
	list      = flag.Bool("list", false, "list the scenarios")
	released  = flag.String("released", "", "the absolute paths of earlier releases' binaries, with spaces between; ./run takes them from RELEASED")
	next      = flag.String("next", "", "the absolute path of lab/nextrelease's binary; ./run builds it, unless NEXT names one")
	child     = flag.String("child", "", "internal: run one scenario, with its data in this directory")
)

// finish ends a scenario's process. That is the first of its namespace, so all the others end with it.
func finish() {
	resultMu.Lock()
	b, _ := json.Marshal(result)
	os.WriteFile(outPath("result.json"), b, 0o644)
	os.Exit(0)
}

func giveUp(f string, a ...any) {
	fmt.Fprintf(os.Stderr, f+"\n", a...)
	os.Exit(2)
}

func main() {
	flag.Parse()
	chosen := slices.DeleteFunc(slices.Clone(scenarios), func(s scenario) bool {
		return *which != "" && !slices.Contains(strings.Split(*which, ","), s.name)
	})
	switch {
	case *list:
		for _, s := range scenarios {
			if s.stories != "" {
				fmt.Printf("%-9s stories: %s\n", s.name, s.stories)
			} else {
				fmt.Printf("%-9s %2d nodes, %4d ensembles: %s\n", s.name, s.nodes, s.ens, s.episodes)
			}
		}
	case len(chosen) == 0 || *which != "" && len(chosen) != len(strings.Split(*which, ",")):
		giveUp("no such scenario; see -list")
	case *secure && *insecure:
		giveUp("give -tls or -plain, not both")
	case *child != "":
		if os.Getpid() != 1 {
			giveUp("-child must have namespaces of its own")
		}
		result.Scenario, result.Seed = chosen[0].name, *seed
		time.AfterFunc(time.Duration(*rounds)*15*time.Minute, func() { must(fmt.Errorf("gave up, in %s", episodeAt(now()))) })
		sh("ip link set lo up")
		chosen[0].play(*child)
		finish()
	case os.Getuid() != 0:
		giveUp("this needs root, for namespaces and nftables")
	default:
		os.Exit(report(runAll(chosen)))
	}
}

func myCores() (cores []string) {
	var set unix.CPUSet
	unix.SchedGetaffinity(0, &set)
	for i := range 1024 {
		if set.IsSet(i) {
			cores = append(cores, itoa(i))
		}
	}
	return cores
}

func runAll(chosen []scenario) (results []Result) {
	cores := myCores()
	if *lanes == 0 {
		*lanes = min(6, max(1, len(cores)/4))
	}
	if *out == "" {
		*out, _ = os.MkdirTemp("", "tutti-audit-")
	}
	*out, _ = filepath.Abs(*out)
	if path, err := exec.LookPath(*bin); err != nil {
		giveUp("%v", err)
	} else {
		*bin, _ = filepath.Abs(path)
	}
	if *office != "" {
		*office, _ = filepath.Abs(*office)
	}
	*root, _ = filepath.Abs(*root)
	self, _ := os.Executable()
	data, err := os.MkdirTemp("", "tutti-audit-data-")
	if err != nil {
		giveUp("%v", err)
	}
	defer os.RemoveAll(data)
	os.Setenv("XDG_STATE_HOME", filepath.Join(data, "state"))
	var mu sync.Mutex
	running := map[*exec.Cmd]bool{}
	interrupts := make(chan os.Signal, 1)
	signal.Notify(interrupts, syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	go func() {
		<-interrupts
		mu.Lock()
		for cmd := range running {
			cmd.Process.Kill()
		}
		time.Sleep(time.Second)
		os.RemoveAll(data)
		os.Exit(2)
	}()

	fmt.Printf("Logs and evidence go to %s\n", *out)
	free := make(chan []string, *lanes)
	for i := range *lanes {
		from := i * 4 % len(cores)
		free <- cores[from:min(from+4, len(cores))]
	}
	parallel(len(chosen)**seeds, *lanes, func(i int) {
		s, lane, began := chosen[i%len(chosen)], <-free, time.Now()
		defer func() { free <- lane }()
		r := Result{Scenario: s.name, Seed: *seed + uint64(i/len(chosen))}
		name := fmt.Sprint(s.name, "-", r.Seed)
		dir, work := outPath(name), filepath.Join(data, name)
		os.RemoveAll(dir)
		os.MkdirAll(dir, 0o755)
		os.MkdirAll(work, 0o755)
		defer os.RemoveAll(work)
		log, _ := os.Create(filepath.Join(dir, "audit.log"))
		defer log.Close()
		cmd := exec.Command("taskset", "-c", strings.Join(lane[:min(len(lane), cmp.Or(*narrow, s.cores, 4))], ","), "unshare", "--net", "--ipc", "--pid", "--fork", "--mount-proc", "--kill-child",
			self, "-child", work, "-bin", *bin, "-office", *office, "-root", *root, "-out", dir, "-scenario", s.name, "-seed", fmt.Sprint(r.Seed), "-rounds", itoa(*rounds), "-episodes", *only, fmt.Sprint("-record=", *record),
			fmt.Sprint("-tls=", *secure), fmt.Sprint("-plain=", *insecure), "-released", *released, "-next", *next, "-busy", itoa(*busyLoops))
		cmd.Stdout, cmd.Stderr = log, log
		cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "TUTTI_") })
		mu.Lock()
		err := cmd.Start()
		running[cmd] = true
		mu.Unlock()
		if err == nil {
			err = cmd.Wait()
		}
		b, _ := os.ReadFile(filepath.Join(dir, "result.json"))
		if json.Unmarshal(b, &r) != nil {
			r.Problems = append(r.Problems, fmt.Sprintf("no result (%v); see %s", err, log.Name()))
		}
		mu.Lock()
		defer mu.Unlock()
		delete(running, cmd)
		results = append(results, r)
		fmt.Printf("%-9s seed %d: %3.0f s, %8d requests, %3d faults; broken: %v; problems of the harness: %d\n", s.name, r.Seed,
			time.Since(began).Seconds(), sum(r.Answers), sum(r.Faults), sortedIDs(r.Broken), len(r.Problems))
	})
	return results
}

func sum(m map[string]int64) (n int64) {
	for _, v := range m {
		n += v
	}
	return n
}

func sortedIDs[V any](m map[string]V) []string {
	return slices.SortedFunc(maps.Keys(m), func(a, b string) int { return cmp.Or(int(a[0])-int(b[0]), int(atoi(a[1:])-atoi(b[1:]))) })
}

//go:embed promises.md
var promises string

// promiseIDs returns the ids in the first column of promises.md.
func promiseIDs() map[string]bool {
	ids := map[string]bool{}
	for _, row := range regexp.MustCompile(`(?m)^\| ([BP]\d+) \|`).FindAllStringSubmatch(promises, -1) {
		ids[row[1]] = true
	}
	return ids
}

// report prints a line for each promise, and returns the exit status.
func report(results []Result) int {
	evidence, failures, exceptions := map[string]map[string]int64{}, map[string][]string{}, map[string][]string{}
	answers, faults, unknown := map[string]int64{}, int64(0), int64(0)
	var problems, unchecked []string
	for _, r := range results {
		where := fmt.Sprintf("[-scenario %s -seed %d] ", r.Scenario, r.Seed)
		for id, m := range r.Checked {
			if evidence[id] == nil {
				evidence[id] = map[string]int64{}
			}
			for what, n := range m {
				merge(evidence[id], what, n)
			}
		}
		for id, texts := range r.Broken {
			for _, t := range texts[:min(len(texts), 3)] {
				failures[id] = append(failures[id], where+t)
			}
			if len(texts) > 3 {
				failures[id] = append(failures[id], fmt.Sprintf("%sand %d more", where, len(texts)-3))
			}
		}
		for id, texts := range r.Excepted {
			exceptions[id] = append(exceptions[id], where+texts[0])
		}
		for _, p := range r.Problems {
			problems = append(problems, where+p)
		}
		for who, n := range r.Answers {
			answers[who] += n
		}
		faults, unknown = faults+sum(r.Faults), unknown+r.Unknown
	}
	promised := promiseIDs()
	for _, id := range slices.Concat(sortedIDs(evidence), sortedIDs(failures), sortedIDs(exceptions)) {
		if !promised[id] {
			promised[id] = true
			problems = append(problems, id+" is checked, but promises.md does not list it")
		}
	}
	fmt.Println()
	for _, id := range sortedIDs(promised) {
		var parts []string
		for _, what := range slices.Sorted(maps.Keys(evidence[id])) {
			parts = append(parts, fmt.Sprintf("%s: %d", what, evidence[id][what]))
		}
		if parts == nil && failures[id] == nil && exceptions[id] == nil {
			unchecked = append(unchecked, id)
			continue
		}
		verdict := "held"
		if e := exceptions[id]; e != nil && *strict {
			failures[id] = append(failures[id], e[0])
		} else if e != nil {
			verdict = "held*"
		}
		if failures[id] != nil {
			verdict = "BROKEN"
		}
		fmt.Printf("%-3s %-6s %s\n", id, verdict, strings.Join(parts, "; "))
		for _, f := range failures[id] {
			fmt.Println("           !", f)
		}
		if e := exceptions[id]; e != nil && !*strict {
			fmt.Printf("           * only because the documents except what %d runs saw: %s\n", len(e), e[0])
		}
	}
	fmt.Printf("\nNot checked by this run: %s\n", strings.Join(unchecked, " "))
	fmt.Printf("%d requests %v, of which %d were writes with an unknown outcome; %d faults in %d runs.\n", sum(answers), answers, unknown, faults, len(results))
	for _, p := range problems {
		fmt.Println("PROBLEM OF THE HARNESS OR ITS MACHINE, not a verdict:", p)
	}
	switch {
	case len(failures) > 0:
		fmt.Println("BROKEN:", strings.Join(sortedIDs(failures), " "))
		return 1
	case len(problems) > 0:
		fmt.Println("No promise was seen to break, but the harness had problems.")
		return 2
	}
	fmt.Println("Every promise that was checked held.")
	return 0
}
