package e2e

import (
	"bufio"
	"bytes"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// rival is a seller that sends as fast as it is answered, from the same address as the other.
type rival struct {
	name, limits       string
	connections, depth int
	// line is a command whose reply has one line, or is a list of such. Each ? becomes a random number.
	line string
}

var kilobyte = strings.Repeat("x", 1000)

var rivals = []rival{
	{"writes", "", 50, 200, "SET rival:? x"},
	{"kilobytes", "", 8, 200, "SET rival:? " + kilobyte},
	{"baskets", "", 50, 20, "MSET rival:? x rival:? x rival:? x"},
	{"orders", "", 512, 1, "CAS.DO rival:? IFVER rival:? 0 SET rival:? held PX 60000 SET rival:? held PX 60000"},
	{"reads", "", 50, 200, "STRLEN rival:?"},
	{"max-writes", "--max-writes 2000", 50, 200, "SET rival:? x"},
	{"max-writes-baskets", "--max-writes 200", 50, 20, "MSET rival:? x rival:? x rival:? x"},
	{"max-memory", "--max-memory 1MB", 50, 200, "SET rival:? " + kilobyte},
}

// rivalVariable makes the test binary a rival, given its number, the gateway's address and its password.
const rivalVariable = "TUTTI_TEST_RIVAL"

func init() {
	words := strings.Fields(os.Getenv(rivalVariable))
	if len(words) == 0 {
		return
	}
	number, _ := strconv.Atoi(words[0])
	var taken, refused atomic.Int64
	for range rivals[number].connections {
		go rivals[number].send(words[1], words[2], &taken, &refused)
	}
	// Each line of input asks for the replies since the last.
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		fmt.Println(taken.Swap(0), refused.Swap(0))
	}
	os.Exit(0)
}

func logIn(addr, user, password string) (net.Conn, *bufio.Reader) {
	socket, err := net.Dial("tcp", addr)
	if err != nil {
		log.Fatal(err)
	}
	replies := bufio.NewReaderSize(socket, 64<<10)
	socket.Write(request("AUTH", user, password))
	if reply, err := replies.ReadString('\n'); reply != "+OK\r\n" {
		log.Fatal(reply, err)
	}
	return socket, replies
}

func (r rival) send(addr, password string, taken, refused *atomic.Int64) {
	socket, replies := logIn(addr, "rival", password)
	var batch []byte
	for range r.depth {
		line := r.line
		for strings.Contains(line, "?") {
			line = strings.Replace(line, "?", fmt.Sprint(rand.Uint32()), 1)
		}
		batch = append(batch, request(strings.Fields(line)...)...)
	}
	for {
		socket.Write(batch)
		errors := 0
		for range r.depth {
			line, err := replies.ReadSlice('\n')
			if err != nil {
				return
			}
			if line[0] == '-' {
				errors++
			}
			skipList(line, replies)
		}
		taken.Add(int64(r.depth - errors))
		refused.Add(int64(errors))
	}
}

// skipList reads the rest of a reply, if its first line begins a list.
func skipList(first []byte, replies *bufio.Reader) {
	if first, isList := bytes.CutPrefix(first, []byte("*")); isList {
		for n, _ := strconv.Atoi(string(bytes.TrimSpace(first))); n > 0; n-- {
			replies.ReadSlice('\n')
		}
	}
}

// sellOrders holds seats in two rows against a fan's limit, 50 times a second on each connection. It times them as sellPolitely does.
func sellOrders(addr, password string, connections int, lasting time.Duration) (holds []float64, failed int) {
	const every = 20 * time.Millisecond
	var mu sync.Mutex
	var selling sync.WaitGroup
	for range connections {
		socket, replies := logIn(addr, "shop", password)
		defer socket.Close()
		selling.Go(func() {
			time.Sleep(rand.N(every))
			for end := time.Now().Add(lasting); time.Now().Before(end); {
				line := fmt.Sprintf("CAS.DO shop:{%[2]d}r%[1]d IFVER shop:{%[2]d}%[1]d 0 SET shop:{%[2]d}%[1]d held PX 60000 IFVER shop:{%[3]d}%[1]d 0 SET shop:{%[3]d}%[1]d held PX 60000 "+
					"TAKE shop:{%[1]d}limit shop:{%[1]d}claim 2 OF 6 PX 60000", rand.Int(), rand.IntN(100), 100+rand.IntN(100))
				sent := time.Now()
				socket.Write(request(strings.Fields(line)...))
				reply, _ := replies.ReadSlice('\n')
				won := bytes.HasPrefix(reply, []byte("*4"))
				skipList(reply, replies)
				taken := time.Since(sent)
				mu.Lock()
				for late := taken; late > 0; late -= every {
					holds = append(holds, late.Seconds()*1000)
				}
				if !won {
					failed++
				}
				mu.Unlock()
				time.Sleep(every - taken%every)
			}
		})
	}
	selling.Wait()
	return holds, failed
}

// market is a cluster with a gateway, which the users shop and rival share.
type market struct {
	addr, shopPassword string
	// startRival returns a function that gives the rival's writes a second since its last call.
	startRival func() func() (taken, refused float64)
	// connections is how many make a busy sale.
	connections int
}

// inEachMarket runs a benchmark for each rival.
func inEachMarket(b *testing.B, run func(*testing.B, market)) {
	cores := allowedCores(b)
	if len(cores) < 4 {
		b.Skip("this needs 4 cores")
	}
	// The nodes have half of the cores, and the gateway, the rival and the sale share out the rest.
	ofNodes, rest := cores[:len(cores)/2], cores[len(cores)/2:]
	ofGateway, ofRival, ofSale := rest[:len(rest)/2], rest[len(rest)/2:max(len(rest)-1, 2)], rest[len(rest)-1:]
	devtest.Binary(b)
	confine(b, os.Getpid(), ofSale)
	defer confine(b, os.Getpid(), cores)
	for number, r := range rivals {
		b.Run(r.name, func(b *testing.B) {
			c := devtest.Start(b, devcluster.Config{Nodes: min(len(ofNodes)+1, 5), Ensembles: 256, Credentials: newCredentials(b), Attach: func(n *devcluster.Node, cmd *exec.Cmd) error {
				own := ofNodes
				if strings.HasPrefix(n.Name, "gateway") {
					own = ofGateway
				}
				cmd.Env = append(cmd.Environ(), fmt.Sprint("GOMAXPROCS=", min(len(own), 4)))
				return pin(cmd, own)
			}})
			addr := devtest.Gateway(b, c).Addr
			add := func(name, limits string) string {
				password, err := c.Admin(b.Context(), strings.Fields(fmt.Sprintf("user add %s --role write --prefix %[1]s: %s", name, limits))...)
				devtest.Must(b, err)
				return password
			}
			flooder := onCores(ofRival, "nice", os.Args[0])
			flooder.Env = append(os.Environ(), fmt.Sprintf("%s=%d %s %s", rivalVariable, number, addr, add("rival", r.limits)))
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
			run(b, market{addr, add("shop", ""), func() func() (float64, float64) { return startRival(b, flooder) }, 2 * len(cores)})
			b.ReportMetric(0, "ns/op")
		})
	}
}

func startRival(b *testing.B, flooder *exec.Cmd) func() (taken, refused float64) {
	ask, _ := flooder.StdinPipe()
	counts, _ := flooder.StdoutPipe()
	devtest.Must(b, flooder.Start())
	b.Cleanup(func() {
		ask.Close()
		flooder.Wait()
	})
	since := time.Now()
	return func() (taken, refused float64) {
		fmt.Fprintln(ask)
		_, err := fmt.Fscanln(counts, &taken, &refused)
		devtest.Must(b, err)
		seconds := time.Since(since).Seconds()
		since = time.Now()
		return taken / seconds, refused / seconds
	}
}

// sell reports the waits of the shop's orders.
func (m market) sell(b *testing.B, name string, connections int) {
	const lasting = 2 * time.Second
	sellOrders(m.addr, m.shopPassword, connections, lasting/3)
	holds, failed := sellOrders(m.addr, m.shopPassword, connections, lasting)
	b.ReportMetric(quantile(holds, 0.5), name+"-p50-ms")
	b.ReportMetric(quantile(holds, 0.99), name+"-p99-ms")
	b.ReportMetric(float64(failed), name+"-failed")
}

// BenchmarkRivalSeller times one user's whole orders through a gateway, in calm and then beside another user's flood
// through the same one. Run it with -benchtime 1x.
func BenchmarkRivalSeller(b *testing.B) {
	inEachMarket(b, func(b *testing.B, m market) {
		m.sell(b, "calm", m.connections)
		rates := m.startRival()
		m.sell(b, "flood", m.connections)
		taken, refused := rates()
		b.ReportMetric(taken, "rival-taken/s")
		b.ReportMetric(refused, "rival-refused/s")
	})
}

// BenchmarkHardOpening takes the rival for an honest sale that wants more than the cluster can do. It opens beside
// a small one, and then goes on alone.
func BenchmarkHardOpening(b *testing.B) {
	inEachMarket(b, func(b *testing.B, m market) {
		rates := m.startRival()
		m.sell(b, "small", m.connections/8)
		beside, _ := rates()
		time.Sleep(2 * time.Second)
		alone, _ := rates()
		b.ReportMetric(beside, "beside/s")
		b.ReportMetric(alone, "alone/s")
	})
}
