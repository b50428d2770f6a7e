package e2e

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/demo/onsale"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/workload"
)

// These benchmarks put five nodes under more pressure than they can take. They need five cores:
//
//	go test ./lab/e2e -run '^$' -bench 'Storm|Overload' -benchtime 1x

// confine keeps a process to some cores.
func confine(t testing.TB, pid int, cores []int) {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	devtest.Must(t, err)
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.SchedSetaffinity(id, &set) // It may have ended.
	}
}

func allowedCores(t testing.TB) (cores []int) {
	var allowed unix.CPUSet
	devtest.Must(t, unix.SchedGetaffinity(0, &allowed))
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// storm is a cluster whose nodes share cores[0], but for n0, which may have the next ones. The load has the rest.
type storm struct {
	*devcluster.Cluster
	cores []int
	// login is empty without TLS. The flags say the same to a command.
	login       auth.Client
	flags       []string
	credentials string
}

func newStorm(b *testing.B, secure bool, firstNodesCores int) *storm {
	s := &storm{cores: allowedCores(b)}
	if len(s.cores) < 5 {
		b.Skip("this needs five cores")
	}
	if secure {
		s.credentials, s.login = credentialsToWrite(b)
		ca, password := auth.ClientFiles(s.credentials, auth.Write)
		s.flags = []string{"--ca", ca, "--password-file", password}
	}
	s.Cluster = devtest.Start(b, devcluster.Config{Nodes: 5, Ensembles: 256, Credentials: s.credentials, Attach: func(n *devcluster.Node, cmd *exec.Cmd) error {
		cores := s.cores[:1]
		if n.Index == 0 && firstNodesCores > 0 {
			cores = s.cores[1 : 1+firstNodesCores]
		}
		return pin(cmd, cores)
	}})
	confine(b, os.Getpid(), s.cores[1+firstNodesCores:])
	b.Cleanup(func() { confine(b, os.Getpid(), s.cores) })
	time.Sleep(2 * time.Second) // for the leaders to take their places
	b.ReportMetric(0, "ns/op")
	return s
}

func onCores(cores []int, argv ...string) *exec.Cmd {
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
	return exec.Command("taskset", append([]string{"-c", list}, argv...)...)
}

func (s *storm) elections(b *testing.B) (sum float64) {
	var views devcluster.Views
	devtest.Must(b, devcluster.Until(devtest.Context(b), 100*time.Millisecond, func() (err error) {
		views, err = s.Views(b.Context())
		return err
	}))
	for _, v := range views.Ensembles {
		sum += float64(v.Epoch)
	}
	return sum
}

// sell runs `tutti bench`, which checks every answer, in a process of its own.
func (s *storm) sell(b *testing.B, args ...string) (report onsale.Report) {
	args = append([]string{"bench", "--json", "--seats", "90000", "--addr", s.Address()[0]}, args...)
	out, err := s.Exec(b.Context(), append(args, s.flags...)...)
	if err == nil {
		err = json.Unmarshal([]byte(out), &report)
	}
	if err != nil {
		b.Errorf("the sale: %.500v", err)
	}
	return report
}

// BenchmarkStormOfHandshakes has 10,000 clients log in at once, at a node or gateway with two cores, during a light sale.
func BenchmarkStormOfHandshakes(b *testing.B) {
	const crowd = 10_000
	for _, at := range []string{"node", "gateway"} {
		b.Run(at, func(b *testing.B) {
			s := newStorm(b, true, 2)
			target := s.Nodes()[0]
			addr, pid := s.AddressOf(target), target.PID()
			if at == "gateway" {
				addr, pid = s.secureGateway(b)
			}
			before := s.elections(b)
			var sale sync.WaitGroup
			var report onsale.Report
			sale.Go(func() { report = s.sell(b, "--reads", "1000", "--writes", "200", "--duration", "9s") })
			time.Sleep(time.Second)

			ctx, cancel := context.WithTimeout(b.Context(), 25*time.Second)
			defer cancel()
			var in, failed atomic.Int64
			var clients sync.WaitGroup
			began := time.Now()
			for i := range crowd {
				clients.Go(func() {
					for try := 1; ctx.Err() == nil; try++ {
						if s.logIn(b, addr, net.IPv4(127, 0, 9, byte(1+i%100))) {
							in.Add(1)
							return
						}
						failed.Add(1)
						wait.For(ctx, min(time.Duration(try)*50*time.Millisecond, 2*time.Second)) // as ioredis does
					}
				})
			}
			clients.Wait()
			b.ReportMetric(time.Since(began).Seconds(), "s")
			sale.Wait()
			b.ReportMetric(float64(in.Load()), "in")
			b.ReportMetric(float64(failed.Load()), "cut-off")
			b.ReportMetric(peakMegabytes(b, pid), "peak-MB")
			b.ReportMetric(s.elections(b)-before, "elections")
			b.ReportMetric(report.Summary.Holds.P99, "hold-p99-ms")
			b.ReportMetric(float64(report.Summary.Failed.Count+report.Summary.Unknown.Count), "unanswered")
		})
	}
}

// secureGateway starts a gateway that takes TLS, on the first node's cores.
func (s *storm) secureGateway(b *testing.B) (addr string, pid int) {
	addr, pid = startGatewayOn(b, s.cores[1:3], s.Cluster, gatewayTLSFlags(b, s.credentials))
	for ctx := devtest.Context(b); !s.logIn(b, addr, net.IPv4(127, 0, 0, 1)) && wait.For(ctx, 50*time.Millisecond); {
	}
	return addr, pid
}

// logIn reports whether a new connection got in within 10 s. If so, it stays open.
func (s *storm) logIn(b *testing.B, addr string, from net.IP) bool {
	deadline := time.Now().Add(10 * time.Second)
	socket, err := (&net.Dialer{Deadline: deadline, LocalAddr: &net.TCPAddr{IP: from}}).Dial("tcp", workload.Host(addr))
	if err != nil {
		return false
	}
	socket.SetDeadline(deadline)
	// The crowd has only two cores, and checking the certificate would make it slower than its target.
	secure := tls.Client(socket, &tls.Config{InsecureSkipVerify: true})
	if workload.Greet(secure, addr) != nil {
		socket.Close()
		return false
	}
	secure.Write(request("AUTH", s.login.Password))
	if reply, _ := bufio.NewReaderSize(secure, 64).ReadString('\n'); reply != "+OK\r\n" {
		socket.Close()
		return false
	}
	b.Cleanup(func() { socket.Close() })
	return true
}

// BenchmarkStormOfGateways hurts the nodes under many Go clients with TLS, which is what gateways are to them. Together
// those send 2,000 requests a second. It reports when the last request began that then failed or took over half a second.
func BenchmarkStormOfGateways(b *testing.B) {
	for _, fault := range []string{"freeze", "restart"} {
		for _, gateways := range []int{1, 100, 500} {
			b.Run(fmt.Sprint(fault, "/", gateways), func(b *testing.B) {
				s := newStorm(b, true, 0)
				var dials atomic.Int64
				options := client.Options{Addrs: s.Address(), TLS: s.login.TLS, Password: s.login.Password}
				options.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
					socket, err := new(net.Dialer).DialContext(ctx, network, addr)
					if err == nil {
						dials.Add(1)
					}
					return socket, err
				}
				clients := make([]*client.Client, gateways)
				var starting errgroup.Group
				starting.SetLimit(8) // or else the start would be a storm too
				for i := range clients {
					starting.Go(func() error {
						c, err := client.Dial(devtest.Context(b), options)
						if err != nil {
							return err
						}
						b.Cleanup(func() { c.Close() })
						for key := range 20 {
							c.Do(b.Context(), "GET", fmt.Sprint(key))
							c.Do(b.Context(), "INCR", fmt.Sprint(key))
						}
						clients[i] = c
						return nil
					})
				}
				devtest.Must(b, starting.Wait())

				var mu sync.Mutex
				var failed int
				var lastTrouble time.Time
				var load sync.WaitGroup
				ctx, stop := context.WithCancel(b.Context())
				defer stop()
				load.Go(func() {
					for began, sent := time.Now(), 0; wait.For(ctx, time.Millisecond); {
						for ; sent < int(time.Since(began).Seconds()*2000); sent++ {
							command, asked := []string{"INCR", "GET", "GET", "GET"}[sent%4], time.Now()
							load.Go(func() {
								_, err := clients[rand.N(gateways)].Do(b.Context(), command, fmt.Sprint(rand.N(100_000)))
								mu.Lock()
								defer mu.Unlock()
								if err != nil {
									failed++
								}
								if (err != nil || time.Since(asked) > 500*time.Millisecond) && asked.After(lastTrouble) {
									lastTrouble = asked
								}
							})
						}
					}
				})
				time.Sleep(2 * time.Second)
				before := s.elections(b)
				dials.Store(0)
				if fault == "freeze" {
					s.Nodes()[1].Freeze()
					time.Sleep(2 * time.Second)
					s.Nodes()[1].Thaw()
				} else {
					devcluster.Kill(s.Nodes()...)
					devtest.Must(b, devcluster.StartAll(devtest.Context(b), s.Nodes()...))
				}
				mended := time.Now()
				time.Sleep(15 * time.Second)
				stop()
				load.Wait()
				b.ReportMetric(max(lastTrouble.Sub(mended).Seconds(), 0), "s-of-trouble-after")
				b.ReportMetric(float64(failed), "failed")
				b.ReportMetric(float64(dials.Load())/float64(gateways), "dials/gateway")
				b.ReportMetric(s.elections(b)-before, "elections")
			})
		}
	}
}

// BenchmarkOverload offers the Go client a multiple of what the nodes can answer.
func BenchmarkOverload(b *testing.B) {
	answered := func(s onsale.Summary) float64 {
		return s.Reads.PerSecond + s.Holds.PerSecond + s.FollowUps.PerSecond + s.Refusals.PerSecond
	}
	for _, mix := range []struct {
		name          string
		reads, writes float64
	}{{"reads", 0.96, 0.04}, {"writes", 0.5, 0.5}} {
		for _, times := range []float64{2, 4} {
			b.Run(fmt.Sprint(mix.name, "/", times), func(b *testing.B) {
				s := newStorm(b, false, 0)
				rates := func(total float64, more ...string) []string {
					return append(more, "--workers", "4", "--reads", fmt.Sprint(int(total*mix.reads)), "--writes", fmt.Sprint(int(total*mix.writes)))
				}
				peak := answered(s.sell(b, rates(1000, "--concurrency", "8192", "--duration", "3s")...).Summary)
				before := s.elections(b)
				flood := s.sell(b, rates(times*peak, "--timeout", "500ms", "--duration", "6s")...).Summary
				b.ReportMetric(peak, "peak/s")
				b.ReportMetric(100*answered(flood)/peak, "%-of-peak")
				b.ReportMetric(flood.Reads.P99, "read-p99-ms")
				b.ReportMetric(flood.Failed.P50, "refusal-p50-ms")
				b.ReportMetric(flood.Failed.P99, "refusal-p99-ms")
				b.ReportMetric(1000*(flood.Seconds-6), "backlog-ms")
				b.ReportMetric(flood.Lag.P99, "own-lag-p99-ms")
				b.ReportMetric(float64(flood.Unknown.Count), "unknown")
				b.ReportMetric(s.elections(b)-before, "elections")
			})
		}
	}
}

// BenchmarkOverloadOfWriters has many connections each repeat a pipeline of small writes, straight at their leaders.
func BenchmarkOverloadOfWriters(b *testing.B) {
	for _, depth := range []int{1, 50} {
		b.Run(fmt.Sprint("pipeline-", depth), func(b *testing.B) {
			const connections, lasting = 320, 8 * time.Second
			s := newStorm(b, false, 0)
			views, err := s.Views(b.Context())
			devtest.Must(b, err)
			before := s.elections(b)
			var written atomic.Int64
			var writers sync.WaitGroup
			for i := range connections {
				leader := s.Nodes()[i%5]
				tags := keyOfEachEnsemble(views, leader)
				pipeline := bytes.Repeat(request("SET", tags[i%len(tags)], megabyte[:200]), depth)
				socket, err := workload.Dial(b.Context(), "tcp", s.AddressOf(leader))
				devtest.Must(b, err)
				defer socket.Close()
				socket.SetDeadline(time.Now().Add(lasting))
				writers.Go(func() {
					for replies := bufio.NewScanner(socket); ; {
						socket.Write(pipeline)
						for range depth {
							if !replies.Scan() {
								return
							} else if replies.Text() == "+OK" {
								written.Add(1)
							}
						}
					}
				})
			}
			writers.Wait()
			time.Sleep(time.Second)
			b.ReportMetric(float64(written.Load())/lasting.Seconds(), "writes/s")
			b.ReportMetric(s.elections(b)-before, "elections")
		})
	}
}

// BenchmarkOverloadOfAHotKey offers the Go client four times as many scripts on one key as its leader can run.
func BenchmarkOverloadOfAHotKey(b *testing.B) {
	s := newStorm(b, false, 1)
	c, err := client.Dial(b.Context(), client.Options{Addrs: s.Address()})
	devtest.Must(b, err)
	defer c.Close()
	var mu sync.Mutex
	var answers, failures []float64 // how long each took, in milliseconds
	var unknown float64
	var calls sync.WaitGroup
	// start runs the script, and again after each result until the given time.
	start := func(until time.Time) {
		began := time.Now()
		call := &client.Call{Done: func(call *client.Call) {
			mu.Lock()
			if took := time.Since(began).Seconds() * 1000; call.Err == nil {
				answers = append(answers, took)
			} else if failures = append(failures, took); errors.Is(call.Err, client.ErrUnknown) {
				unknown++
			}
			mu.Unlock()
			if began = time.Now(); began.Before(until) && call.Err == nil {
				c.Start(call)
			} else {
				calls.Done()
			}
		}}
		call.Do("EVAL", "for i = 1, 20 do redis.call('get', KEYS[1]) end return redis.call('incr', KEYS[1])", "1", "hot")
		calls.Add(1)
		c.Start(call)
	}
	for range 512 {
		start(time.Now().Add(2 * time.Second))
	}
	calls.Wait()
	peak, began := float64(len(answers))/2, time.Now()
	answers, failures = nil, nil
	for sent := 0.0; time.Since(began) < 6*time.Second; time.Sleep(time.Millisecond) {
		for due := 4 * peak * time.Since(began).Seconds(); sent < due; sent++ {
			start(time.Time{})
		}
	}
	ended := time.Now()
	calls.Wait()
	b.ReportMetric(peak, "peak/s")
	b.ReportMetric(100*float64(len(answers))/time.Since(began).Seconds()/peak, "%-of-peak")
	b.ReportMetric(time.Since(ended).Seconds()*1000, "backlog-ms")
	b.ReportMetric(quantile(answers, 0.99), "answer-p99-ms")
	b.ReportMetric(quantile(failures, 0.99), "refusal-p99-ms")
	b.ReportMetric(unknown, "unknown")
}
